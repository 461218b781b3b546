package storage

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// A split leaves the outcomes in the parent, although the child has some of their rows. The child
// gets a copy of the latest ones, from which ListIncomplete names the commits that the parent has
// lost. Nothing else reads the copy, so a replica on an earlier build may lack it.
//
// The copy is a sequence of entries in ID order, each an ID and the body that a block has for it.
// A split runs on the event loop, so it decodes no body.

const (
	// maxInheritedBytes bounds the copy, and the outcomes that one scan for it visits, to about 20,000.
	maxInheritedBytes = 768 << 10
	// minInheritedStep, 67 ms, is the least period of start times that the copy takes or omits whole.
	minInheritedStep = 1 << 26
	// CompleteInheritance is the PartitionState.InheritedFrom of a copy that omits no retained commit.
	CompleteInheritance = 1
)

// splitEntries yields the entries of encoded.
func splitEntries(encoded []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := encoded; len(rest) > 0; {
			header, headerBytes := binary.Uvarint(rest[api.TransactionIDBytes:])
			entryBytes := api.TransactionIDBytes + headerBytes + int(header>>1)
			if !yield(rest[:entryBytes]) {
				return
			}
			rest = rest[entryBytes:]
		}
	}
}

// getInheritedFrom is PartitionState.InheritedFrom, also before a founding partition's first split.
func (o *Outcomes) getInheritedFrom() int64 {
	if o.state.Partition.RangeGeneration == 1 {
		return CompleteInheritance
	}
	return o.state.InheritedFrom
}

// listEntriesForChild returns, in ID order, the latest of the partition's own and inherited
// outcomes, and the child's PartitionState.InheritedFrom.
func (o *Outcomes) listEntriesForChild() (entries [][]byte, inheritedFrom int64) {
	own, lastOmittedTime := o.encodeLatestOutcomes()
	entries, remainingBytes := slices.Collect(splitEntries(own)), maxInheritedBytes-len(own)
	for _, entry := range slices.Backward(slices.Collect(splitEntries(o.getInheritedEntries()))) {
		if remainingBytes -= len(entry); remainingBytes < 0 {
			lastOmittedTime = max(lastOmittedTime, api.TransactionID(entry).StartTime())
			break
		}
		entries = append(entries, entry)
	}
	slices.SortFunc(entries, bytes.Compare)
	if inheritedFrom = o.getInheritedFrom(); inheritedFrom == 0 || lastOmittedTime == math.MaxInt64 {
		return entries, 0
	}
	return entries, max(inheritedFrom, lastOmittedTime+1)
}

func (o *Outcomes) saveInheritedEntries(entries [][]byte) {
	if len(entries) == 0 {
		return
	}
	o.state.InheritedStartTime = api.TransactionID(entries[len(entries)-1]).StartTime()
	o.store.set(o.makeKey(kindInheritedCommits, nil), bytes.Join(entries, nil))
}

// encodeLatestOutcomes goes back in whole periods of start times, so that its set of entries does not
// depend on a replica's blocks. The step doubles until a period exceeds maxInheritedBytes, and then halves.
// lastOmittedTime is at or after the start of every retained outcome that it omits, or 0 without any.
func (o *Outcomes) encodeLatestOutcomes() (encoded []byte, lastOmittedTime int64) {
	o.store.Flush()
	endTime, maxTime, isGrowing := min(o.state.Clock, o.state.LatestStartTime)|blockWindowMask, int64(math.MaxInt64), true
	for step := int64(blockWindowMask + 1); maxTime >= o.state.PurgedBefore; {
		if step < minInheritedStep {
			return encoded, min(maxTime, o.state.LatestStartTime)
		}
		minTime, acceptedBytes := max(endTime-step+1, o.state.PurgedBefore), len(encoded)
		if encoded = o.appendOutcomes(encoded, minTime, maxTime); len(encoded) <= maxInheritedBytes {
			endTime, maxTime = minTime-1, minTime-1
		} else {
			encoded, isGrowing = encoded[:acceptedBytes], false
		}
		if isGrowing {
			step *= 2
		} else {
			step /= 2
		}
	}
	return encoded, 0
}

// appendOutcomes appends the entries with start times in [minTime, maxTime]. It is incomplete if
// the result exceeds maxInheritedBytes.
func (o *Outcomes) appendOutcomes(encoded []byte, minTime, maxTime int64) []byte {
	for _, span := range o.listOutcomeSpans(minTime, maxTime) {
		iterator := o.store.engine.NewIterator(span)
		for len(encoded) <= maxInheritedBytes && iterator.Next() {
			switch key := iterator.Key(); {
			case getKind(key) != kindOutcomeBlock:
				id := getOutcomeKeyID(key)
				encoded = appendOutcomeBody(append(encoded, id[:]...), id, api.MustUnmarshal(iterator.Value(), &api.Outcome{}))
			case getBlockMinStartTime(key) <= maxTime:
				for id, body := range listBlockBodies(key, iterator.Value()) {
					if minTime <= id.StartTime() && id.StartTime() <= maxTime {
						encoded = append(append(encoded, id[:]...), body...)
					}
				}
			}
		}
		iterator.Close()
	}
	return encoded
}

func (o *Outcomes) getInheritedEntries() []byte {
	encoded, _ := o.store.get(o.makeKey(kindInheritedCommits, nil))
	return encoded
}

// listInheritedCommits returns the commits of the copy, in ID order.
func (o *Outcomes) listInheritedCommits() (commits []*api.Finish) {
	for entry := range splitEntries(o.getInheritedEntries()) {
		id := api.TransactionID(entry)
		if outcome := decodeOutcomeBody(id, entry[api.TransactionIDBytes:]); outcome.IsCommitted() {
			commits = append(commits, &api.Finish{TransactionId: id[:], Outcome: outcome})
		}
	}
	return commits
}

// purgeInheritedCommits deletes the copy once all of it has expired.
func (o *Outcomes) purgeInheritedCommits() {
	if o.state.InheritedStartTime != 0 && o.state.InheritedStartTime < o.state.PurgedBefore {
		o.store.delete(o.makeKey(kindInheritedCommits, nil))
		o.state.InheritedStartTime = 0
	}
}
