package handoff

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/replication"
)

const (
	// copyWindowChunks is how far copying runs ahead of the target's acknowledgements.
	copyWindowChunks = 2
	// maxQuietTickCount is the number of ticks without an acknowledgement from the
	// target after which the leader replicates to the third voter again.
	maxQuietTickCount = 3
)

// handoffCopy is the progress of phaseCopying.
type handoffCopy struct {
	// remainingChunks bounds the phase, in case contexts are renewed as fast as they are
	// copied. It is 0 once the last chunk is proposed.
	remainingChunks int
	// pendingIndexes are the chunks that the target has not acknowledged.
	pendingIndexes []uint64
	lastIndex      uint64
	// isTargetOnly withholds the log from the third voter, which then gets the chunks
	// from the new leader. That halves what a drained node sends.
	isTargetOnly bool
	// hasParkedStatement is set if a request waits for the next chunk, or for the end of a preemption.
	hasParkedStatement bool
}

func (s *Switcher) queueCopy() {
	s.attempt.loadPerByte = s.load.getRequestCount(s.config.Loop.Now()) / float64(s.attempt.uncopiedBytes+1)
	s.enterPhase(phaseQueued)
	s.scheduler.requestCopySlot(s)
}

func (s *Switcher) startCopy() {
	byteCount, config := s.transactions.GetUncopiedBytes(), s.config
	s.attempt.copy = handoffCopy{
		remainingChunks: 3 * (byteCount/config.ChunkBytes + 1),
		// The third voter must stay within the log that the target keeps in memory.
		isTargetOnly:       s.hasPurpose(purposeTransfer) && byteCount <= config.ReplicaLogBytes/4,
		hasParkedStatement: s.attempt.copy.hasParkedStatement,
	}
	if s.hasPurpose(purposeTransfer) {
		s.getFollower(s.attempt.targetID).ResetQuietTickCount()
	}
	s.transactions.StartPacing()
	s.enterPhase(phaseCopying)
}

// advanceCopy schedules one chunk whenever the window has room, and ends the phase when
// the target has applied the last. A copy without another target follows the commit index.
func (s *Switcher) advanceCopy() {
	attempt, progress, commitIndex := s.attempt, &s.attempt.copy, s.replica.Log.Commit
	matchIndex, appliedIndex := commitIndex, commitIndex
	var target *replication.Follower
	if attempt.purpose == purposeTransfer {
		target = s.getFollower(attempt.targetID)
		matchIndex, appliedIndex = target.GetMatchIndex(), target.GetAppliedIndex()
	}
	progress.pendingIndexes = slices.DeleteFunc(progress.pendingIndexes, func(index uint64) bool { return index <= matchIndex })
	switch {
	case s.canCopyChunk():
		s.scheduler.scheduleChunk()
	// A partition whose requests are preempted gains nothing from waiting for its target.
	case progress.remainingChunks == 0 && (appliedIndex >= progress.lastIndex || s.preemptsRequests()):
		if attempt.purpose != purposeSplit {
			s.finishCopy()
		}
	case s.config.Loop.Now()-attempt.probeTime > catchUpTimeout+2*s.getTimings().GetLastingRoundTrip(attempt.targetID):
		s.handleCopyTimeout()
	case target != nil && len(progress.pendingIndexes) == 0 && commitIndex >= progress.lastIndex && !target.NeedsHeartbeat():
		// The heartbeat carries the commit index, and its answer the applied index.
		target.RequestHeartbeat()
		s.source.SendHeartbeats()
	}
}

func (s *Switcher) handleCopyTimeout() {
	switch s.attempt.purpose {
	case purposeTransfer:
		s.abandonSwitch()
	case purposeNewTerm:
		s.sealHandoff()
	case purposeSplit:
		s.source.CancelSplit()
	}
}

// StartSplitCopy logs the open transactions ahead of a split.
func (s *Switcher) StartSplitCopy() {
	s.attempt = &switchAttempt{purpose: purposeSplit, targetID: s.config.NodeID}
	s.queueCopy()
}

// SealForSplit freezes the transactions, and proposes the handoff that a split consumes. It
// must follow EndSwitch.
func (s *Switcher) SealForSplit() {
	for _, chunk := range s.transactions.Freeze() {
		s.proposeChunk(chunk)
	}
}

// IsCopyPending reports whether a copy is queued, or has yet to visit some contexts.
func (s *Switcher) IsCopyPending() bool {
	return s.isInPhase(phaseQueued) || s.isInPhase(phaseCopying) && s.attempt.copy.remainingChunks > 0
}

// canCopyChunk lets a split, which may wait for seconds, go on copying the contexts that change.
func (s *Switcher) canCopyChunk() bool {
	progress := &s.attempt.copy
	if s.preemptsRequests() {
		return s.isInPhase(phaseCopying) && progress.remainingChunks > 0 && s.hasPreemptionWindow()
	}
	return s.isInPhase(phaseCopying) && len(progress.pendingIndexes) < copyWindowChunks &&
		(progress.remainingChunks > 0 || s.hasPurpose(purposeSplit) && s.transactions.HasManyChanges())
}

// admitStatement reports whether statement, if any, may execute. Otherwise it waits for a later chunk
// or the next leader, so that the pause stays short even if contexts change faster than they are copied.
func (s *Switcher) admitStatement(statement *api.Statement) bool {
	if statement == nil || s.transactions.CanStartStatement(statement) {
		return true
	}
	s.attempt.copy.hasParkedStatement = true
	s.replica.Wake()
	return false
}

func (s *Switcher) copyChunk() {
	progress := &s.attempt.copy
	chunk, isComplete := s.transactions.ExportChunk(s.scheduler.buffer[:0])
	if progress.remainingChunks--; isComplete || progress.remainingChunks < 0 {
		progress.remainingChunks = 0
	}
	s.proposeChunk(chunk)
	s.scheduler.buffer = chunk.Contexts
	progress.lastIndex = s.source.GetLeaderStatus().LastProposedIndex
	progress.pendingIndexes = append(progress.pendingIndexes, progress.lastIndex)
	s.attempt.probeTime = s.config.Loop.Now()
	s.dispatchParkedStatements()
}

func (s *Switcher) dispatchParkedStatements() {
	if progress := &s.attempt.copy; progress.hasParkedStatement {
		progress.hasParkedStatement = false
		s.replica.DispatchParked()
	}
}

// tickCopy keeps commits from depending on a target that has stopped acknowledging, and gives
// parked statements the room of the transactions that have ended.
func (s *Switcher) tickCopy() {
	if s.attempt.copy.isTargetOnly && s.getFollower(s.attempt.targetID).GetQuietTickCount() >= maxQuietTickCount {
		s.attempt.copy.isTargetOnly = false
	}
	s.dispatchParkedStatements()
}

// IsWithheldFrom reports whether nodeID gets no entries for now. The target and the
// leader must be a majority, which they are not while the leader's log is slow.
func (s *Switcher) IsWithheldFrom(nodeID uint64) bool {
	if s.attempt == nil || !s.attempt.copy.isTargetOnly || nodeID == s.attempt.targetID {
		return false
	}
	partition, self := s.getDescriptor(), s.scheduler.view[s.config.NodeID]
	return len(partition.Voters) == 3 && partition.HasVoter(nodeID) && !s.source.GetLeaderStatus().IsChangingMembership && self.IsHealthy() && (!self.IsDegraded || s.preemptsRequests())
}
