package storage

import (
	"bytes"
	"math"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// A split leaves the outcomes in the parent, although the child has some of their rows. The child
// gets a copy of the latest commits, from which ListIncomplete names those that the parent has
// lost. Nothing else reads the copy, so a replica on an earlier build may lack it.

// maxInheritedBytes bounds the copy, and the outcomes that one scan for it visits, to about 20,000.
const maxInheritedBytes = 768 << 10

func getInheritedSize(outcome *api.Outcome) int { return api.TransactionIDBytes + outcome.SizeVT() }

// listCommitsForChild returns, in ID order, the latest of the partition's own and inherited commits.
func (p *Partition) listCommitsForChild() []*api.Finish {
	commits, remainingBytes := p.listLatestCommits(maxInheritedBytes)
	for _, commit := range slices.Backward(p.listInheritedCommits()) {
		if remainingBytes -= getInheritedSize(commit.Outcome); remainingBytes >= 0 {
			commits = append(commits, commit)
		}
	}
	slices.SortFunc(commits, func(a, b *api.Finish) int { return bytes.Compare(a.TransactionId, b.TransactionId) })
	return commits
}

func (p *Partition) saveInheritedCommits(commits []*api.Finish) {
	if len(commits) == 0 {
		return
	}
	p.State.InheritedStartTime = api.TransactionID(commits[len(commits)-1].TransactionId).StartTime()
	p.store.set(p.makeKey(kindInheritedCommits, nil), api.MustMarshal(&api.KeptOutcomes{Added: commits}))
}

// listLatestCommits goes back in whole windows of start times, so that its result does not depend
// on a replica's blocks. The step doubles until a range exceeds maxBytes, and then halves.
func (p *Partition) listLatestCommits(maxBytes int) (commits []*api.Finish, remainingBytes int) {
	p.store.Flush()
	endTime, maxTime, isGrowing := min(p.State.Clock, p.State.LatestStartTime)|blockWindowMask, int64(math.MaxInt64), true
	for step := int64(blockWindowMask + 1); step > blockWindowMask && maxTime >= p.State.PurgedBefore; {
		minTime := max(endTime-step+1, p.State.PurgedBefore)
		if found, byteCount := p.listCommits(minTime, maxTime, maxBytes); byteCount <= maxBytes {
			commits, maxBytes, endTime, maxTime = append(commits, found...), maxBytes-byteCount, minTime-1, minTime-1
		} else {
			isGrowing = false
		}
		if isGrowing {
			step *= 2
		} else {
			step /= 2
		}
	}
	return commits, maxBytes
}

// listCommits covers the start times [minTime, maxTime]. It is incomplete if byteCount, the size
// of all visited outcomes in that range, exceeds maxBytes.
func (p *Partition) listCommits(minTime, maxTime int64, maxBytes int) (commits []*api.Finish, byteCount int) {
	scan := outcomeScan{p.store.engine, p.listOutcomeSpans(minTime, maxTime)}
	for isDone := false; !isDone && byteCount <= maxBytes; {
		isDone = scan.visitPage(incompletePageCount, maxVisitedBytes, func(id api.TransactionID, outcome *api.Outcome, _ bool) {
			if id.StartTime() < minTime || id.StartTime() > maxTime {
				return
			}
			if byteCount += getInheritedSize(outcome); outcome.IsCommitted() {
				commits = append(commits, &api.Finish{TransactionId: id[:], Outcome: outcome})
			}
		})
	}
	return commits, byteCount
}

// listInheritedCommits returns the copy, in ID order.
func (p *Partition) listInheritedCommits() []*api.Finish {
	encoded, _ := p.store.get(p.makeKey(kindInheritedCommits, nil))
	return api.MustUnmarshal(encoded, &api.KeptOutcomes{}).Added
}

// purgeInheritedCommits deletes the copy once all of it has expired.
func (p *Partition) purgeInheritedCommits() {
	if p.State.InheritedStartTime != 0 && p.State.InheritedStartTime < p.State.PurgedBefore {
		p.store.delete(p.makeKey(kindInheritedCommits, nil))
		p.State.InheritedStartTime = 0
	}
}
