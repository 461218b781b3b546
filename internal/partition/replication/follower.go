package replication

import (
	"slices"
	"sort"
	"time"

	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
)

// commitDelayTicks is how long a follower that has all entries waits for the
// commit index, which otherwise travels with the next entry.
const commitDelayTicks = 5

// creditTimeout is how long an append may hold credit. Its follower then gets no entries
// until it answers a probe, so a replica that ignores appends cannot block its node's window.
const creditTimeout = time.Second

// Follower sends a leader's log to one other replica, within the window of that node.
//
// A probe is an empty append after nextIndex-1. It travels behind all that was sent, so
// only its rejection shows a loss, and no other reply causes an entry to be sent twice.
//
// Invariant: the window is charged for exactly the ticket and inFlight.
type Follower struct {
	NodeID uint64
	source Source
	reader LogReader
	window *sendWindow
	ticket windowTicket

	// matchIndex, appliedIndex and hasLostData are the follower's last reports.
	matchIndex, appliedIndex uint64
	hasLostData              bool
	responseCount            int
	// hasApplyBacklog is set from PostponeApply until the follower reports what it could have applied.
	hasApplyBacklog bool
	// dueApplyIndex is that of the last acknowledged append. The follower's applied index has
	// been below it since overdueTime, if it is now.
	dueApplyIndex uint64
	overdueTime   time.Duration
	// quietTickCount counts the ticks since the follower's log last advanced.
	quietTickCount int
	// stalledTickCount counts those of them in which it lacked entries.
	stalledTickCount int
	// needsHeartbeat is set until the follower answers a heartbeat.
	needsHeartbeat bool
	// isRecovering is set from a recovery probe until the next answer. The follower acknowledges nothing meanwhile.
	isRecovering bool
	poll         followerPoll

	// nextIndex is the first entry to send. Invariant: matchIndex < nextIndex.
	nextIndex uint64
	// sentCommitIndex is the highest commit index that an append has conveyed.
	sentCommitIndex uint64
	// announcedIndex is the last ReplicatedIndex sent. The follower retains the entries above it.
	announcedIndex uint64
	inFlight       []sentAppend
	// isProbing holds back entries until the follower has acknowledged nextIndex-1.
	isProbing, isProbeDue bool
	// hasResponded is set from a response until the next SendAppends.
	hasResponded       bool
	isAwaitingSnapshot bool
}

// sentAppend holds credit until lastIndex is acknowledged and applyIndex is applied. An
// acknowledgement precedes the apply, so applyIndex is that of the previous catch-up append.
type sentAppend struct {
	lastIndex, applyIndex uint64
	class                 appendClass
	byteCount             int
	sendTime              time.Duration
	// dueApplyIndex is the last committed entry that the follower had synced at sendTime. It can
	// apply that entry before it acknowledges this append.
	dueApplyIndex uint64
}

// Response is a follower's answer to an append or a heartbeat.
type Response struct {
	IsHeartbeat, IsRejected bool
	// Index is the last entry of an accepted append, or the one before a rejected append.
	Index uint64
	// HintIndex and HintTerm are the newest entry at which a rejecting follower may match.
	HintIndex, HintTerm uint64
	AppliedIndex        uint64
	HasLostData         bool
}

// RestartProbing returns all credit, and finds the end of the follower's log again.
func (f *Follower) RestartProbing() {
	f.window.cancelTicket(&f.ticket)
	f.releaseAppends(len(f.inFlight))
	f.isProbing, f.isProbeDue, f.isAwaitingSnapshot = true, true, false
}

func (f *Follower) releaseAppends(count int) {
	for _, sent := range f.inFlight[:count] {
		f.window.releaseBytes(sent.class, sent.byteCount)
	}
	f.inFlight = slices.Delete(f.inFlight, 0, count)
}

// releaseCredit returns the credit of the acknowledged appends up to maxApplyIndex.
func (f *Follower) releaseCredit(maxApplyIndex uint64) {
	count := 0
	for count < len(f.inFlight) && f.inFlight[count].lastIndex <= f.matchIndex && f.inFlight[count].applyIndex <= maxApplyIndex {
		count++
	}
	f.releaseAppends(count)
}

// ReleaseAcknowledged returns the credit of the acknowledged appends without waiting for their apply.
func (f *Follower) ReleaseAcknowledged() { f.releaseCredit(f.matchIndex) }

// IsCreditAwaitingApply reports whether an acknowledged append still holds credit.
func (f *Follower) IsCreditAwaitingApply() bool {
	return len(f.inFlight) > 0 && f.inFlight[0].lastIndex <= f.matchIndex
}

// PostponeApply is ReleaseAcknowledged for a follower that applies its catch-up later.
func (f *Follower) PostponeApply() {
	f.ReleaseAcknowledged()
	f.hasApplyBacklog = true
}

// HandleResponse processes an answer of the current term to an append or a heartbeat.
func (f *Follower) HandleResponse(response Response, now time.Duration) {
	appliedIndex := response.AppliedIndex
	previousMatchIndex, previousAppliedIndex := f.matchIndex, f.appliedIndex
	if !f.IsApplyOverdue() {
		f.overdueTime = now
	}
	f.appliedIndex, f.hasLostData, f.hasResponded, f.isRecovering = appliedIndex, response.HasLostData, true, false
	f.responseCount++
	switch {
	case response.IsHeartbeat:
		f.needsHeartbeat = false
	case response.IsRejected:
		f.handleRejection(response)
	default:
		f.handleAcknowledgement(response.Index, now)
	}
	f.releaseCredit(appliedIndex)
	f.hasApplyBacklog = f.hasApplyBacklog && f.IsApplyOverdue()
	// Without progress the next tick asks, so that duplicate answers cannot multiply.
	if f.isApplying() && (f.matchIndex > previousMatchIndex || appliedIndex > previousAppliedIndex) {
		f.needsHeartbeat = true
		f.source.SendHeartbeats()
	}
}

// isApplying reports whether credit waits for an applied index that no acknowledgement will report.
func (f *Follower) isApplying() bool { return len(f.inFlight) > 0 && f.matchIndex == f.nextIndex-1 }

func (f *Follower) handleAcknowledgement(index uint64, now time.Duration) {
	if index > f.matchIndex {
		for _, sent := range f.inFlight {
			if sent.lastIndex > index {
				break
			} else if sent.lastIndex > f.matchIndex {
				f.window.observeAcknowledgement(sent, now)
				f.dueApplyIndex = sent.dueApplyIndex
			}
		}
		f.matchIndex, f.quietTickCount, f.stalledTickCount = index, 0, 0
	}
	if index >= f.nextIndex-1 {
		if f.isProbing {
			f.isProbing, f.isProbeDue, f.isAwaitingSnapshot = false, false, false
		}
		f.nextIndex = index + 1
	}
}

func (f *Follower) handleRejection(response Response) {
	rejectedIndex := response.Index
	if rejectedIndex <= f.matchIndex || rejectedIndex >= f.nextIndex || f.isProbing && rejectedIndex != f.nextIndex-1 {
		return
	}
	commonIndex := f.findCommonIndex(min(response.HintIndex, rejectedIndex-1), response.HintTerm)
	f.nextIndex = max(commonIndex, f.matchIndex) + 1
	f.RestartProbing()
}

// findCommonIndex returns the highest index at which the follower's log can match, given
// that it has hintTerm at hintIndex.
func (f *Follower) findCommonIndex(hintIndex, hintTerm uint64) uint64 {
	baseIndex := f.reader.GetRetainedBase()
	if hintTerm == 0 || hintIndex < baseIndex || f.reader.GetRetainedTerm(hintIndex) <= hintTerm {
		return hintIndex
	}
	count := sort.Search(int(hintIndex-baseIndex), func(offset int) bool { return f.reader.GetRetainedTerm(baseIndex+uint64(offset)) > hintTerm })
	return baseIndex + uint64(count) - 1
}

// IsLive reports whether the follower has been sent all committed entries.
func (f *Follower) IsLive(commitIndex uint64) bool { return !f.isProbing && f.nextIndex > commitIndex }

// Tick repairs lost messages. It reports false once the follower is unreachable or has
// applied the whole log; a partition whose followers all do so is silent.
func (f *Follower) Tick(log LogBounds) (isBusy bool) {
	if f.source.GetSendPolicy(f.NodeID) == PolicyUnreachable {
		f.needsHeartbeat = false
		return false
	}
	if f.matchIndex < log.LastIndex {
		f.stalledTickCount++
	}
	if f.quietTickCount++; len(f.inFlight) > 0 && log.Now-f.inFlight[0].sendTime >= creditTimeout {
		f.RestartProbing()
	}
	lacksProgress := f.appliedIndex < log.LastIndex || f.announcedIndex < log.ReplicatedIndex
	if f.isProbing || f.matchIndex < log.LastIndex && f.quietTickCount > 1 || lacksProgress && f.quietTickCount > commitDelayTicks {
		f.needsHeartbeat, f.isProbeDue = true, true
	}
	f.needsHeartbeat = f.needsHeartbeat || f.hasLostData || f.isApplying()
	return f.needsHeartbeat || lacksProgress
}

// SendAppends sends the entries for which the window has credit, and any probe or
// commit index that is due.
func (f *Follower) SendAppends(log LogBounds, announcesCommit bool) {
	policy, hasResponded := f.source.GetSendPolicy(f.NodeID), f.hasResponded
	f.hasResponded = false
	switch {
	case policy == PolicyUnreachable:
		f.RestartProbing()
		return
	case policy == PolicyWithheld:
		f.window.cancelTicket(&f.ticket)
		return
	case f.nextIndex <= f.reader.GetRetainedBase():
		if !f.isProbing {
			f.RestartProbing()
		}
		if !hasResponded {
			return
		}
		// The follower may have installed a snapshot from an earlier leader.
		if f.reader.GetRetainedTerm(f.appliedIndex) == 0 {
			f.isAwaitingSnapshot = f.isAwaitingSnapshot || f.source.OfferSnapshot(f.NodeID)
			return
		}
		f.nextIndex = f.appliedIndex + 1
		f.RestartProbing()
	}
	// Only live entries are sent on the assumption that the follower has the log.
	if !f.isProbing && f.responseCount == 0 && len(f.inFlight) == 0 && f.nextIndex <= log.CommitIndex {
		f.RestartProbing()
	}
	if !f.isProbing {
		f.sendEntries(log)
	}
	if f.isProbeDue || announcesCommit && !f.isProbing && f.sentCommitIndex < min(log.CommitIndex, f.nextIndex-1) {
		f.sendAppend(log, nil)
	}
}

func (f *Follower) sendEntries(log LogBounds) {
	for f.nextIndex <= log.LastIndex {
		sent := sentAppend{class: classLive, dueApplyIndex: min(log.CommitIndex, f.matchIndex)}
		if f.nextIndex <= log.CommitIndex {
			if sent.class, sent.applyIndex = classBackground, f.sentCommitIndex; f.source.IsAwaited(f.NodeID) {
				sent.class = classUrgent
			}
		}
		maxBytes := f.window.acquireGrant(&f.ticket, sent.class)
		if maxBytes == 0 {
			return
		}
		entries := f.reader.ReadEntries(f.nextIndex, maxBytes)
		if len(entries) == 0 {
			return // The grant stays reserved until the read has ended.
		}
		f.sendAppend(log, entries)
		sent.lastIndex, sent.sendTime = f.nextIndex-1, log.Now
		for _, entry := range entries {
			sent.byteCount += len(entry.Data) + raftlog.EntryOverheadBytes
		}
		f.inFlight = append(f.inFlight, sent)
		f.window.consumeGrant(&f.ticket, sent.byteCount)
	}
	f.window.cancelTicket(&f.ticket)
}

func (f *Follower) sendAppend(log LogBounds, entries []raftlog.Entry) {
	f.source.SendAppend(f.NodeID, f.nextIndex-1, entries)
	f.nextIndex += uint64(len(entries))
	f.sentCommitIndex, f.isProbeDue = min(log.CommitIndex, f.nextIndex-1), false
}
