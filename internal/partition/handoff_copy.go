package partition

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
	// hasParkedStatement is set if a statement waits for the next chunk.
	hasParkedStatement bool
}

func (s *switcher) queueCopy() {
	s.enterPhase(phaseQueued)
	s.requestCopySlot(s)
}

func (s *switcher) startCopy() {
	byteCount, settings := s.source.getManager().GetUncopiedBytes(), s.settings
	s.attempt.copy = handoffCopy{
		remainingChunks: 3 * (byteCount/settings.BulkBytes + 1),
		// The third voter must stay within the log that the target keeps in memory.
		isTargetOnly: s.hasPurpose(purposeTransfer) && byteCount <= settings.ReplicaLogBytes/4,
	}
	if s.hasPurpose(purposeTransfer) {
		s.source.getFollower(s.attempt.targetID).ResetQuietTickCount()
	}
	s.source.getManager().StartPacing()
	s.enterPhase(phaseCopying)
}

// advanceCopy schedules one chunk whenever the window has room, and ends the phase when
// the target has applied the last. A copy without another target follows the commit index.
func (s *switcher) advanceCopy() {
	attempt, progress, commitIndex := s.attempt, &s.attempt.copy, s.source.getLog().Commit
	matchIndex, appliedIndex := commitIndex, commitIndex
	var target *replication.Follower
	if attempt.purpose == purposeTransfer {
		target = s.source.getFollower(attempt.targetID)
		matchIndex, appliedIndex = target.GetMatchIndex(), target.GetAppliedIndex()
	}
	progress.pendingIndexes = slices.DeleteFunc(progress.pendingIndexes, func(index uint64) bool { return index <= matchIndex })
	switch {
	case s.canCopyChunk():
		s.scheduleChunk()
	case progress.remainingChunks == 0 && appliedIndex >= progress.lastIndex:
		if attempt.purpose != purposeSplit {
			s.finishCopy()
		}
	case s.loop.Now()-attempt.probeTime > catchUpTimeout:
		s.handleCopyTimeout()
	case target != nil && len(progress.pendingIndexes) == 0 && commitIndex >= progress.lastIndex && !target.NeedsHeartbeat():
		// The heartbeat carries the commit index, and its answer the applied index.
		target.RequestHeartbeat()
		s.source.SendHeartbeats()
	}
}

func (s *switcher) handleCopyTimeout() {
	switch s.attempt.purpose {
	case purposeTransfer:
		s.abandonSwitch()
	case purposeNewTerm:
		s.sealHandoff()
	case purposeSplit:
		s.source.cancelSplit()
	}
}

// startSplitCopy logs the open transactions ahead of a split.
func (s *switcher) startSplitCopy() {
	s.attempt = &switchAttempt{purpose: purposeSplit, targetID: s.nodeID}
	s.queueCopy()
}

// isCopyPending reports whether a copy is queued, or has yet to visit some contexts.
func (s *switcher) isCopyPending() bool {
	return s.isInPhase(phaseQueued) || s.isInPhase(phaseCopying) && s.attempt.copy.remainingChunks > 0
}

// canCopyChunk lets a split, which may wait for seconds, go on copying the contexts that change.
func (s *switcher) canCopyChunk() bool {
	progress := &s.attempt.copy
	return s.isInPhase(phaseCopying) && len(progress.pendingIndexes) < copyWindowChunks &&
		(progress.remainingChunks > 0 || s.hasPurpose(purposeSplit) && s.source.getManager().HasManyChanges())
}

// admitStatement reports whether request may execute. Otherwise it waits for a later chunk or the
// next leader, so that the pause stays short even if contexts change faster than they can be copied.
func (s *switcher) admitStatement(request *api.Request) bool {
	if s.attempt == nil || request.GetStatement() == nil || s.source.getManager().CanStartStatement(request.GetStatement()) {
		return true
	}
	s.attempt.copy.hasParkedStatement = true
	s.source.markDirty()
	return false
}

func (s *switcher) copyChunk() {
	progress := &s.attempt.copy
	chunk, isComplete := s.source.getManager().ExportChunk(s.buffer[:0])
	if progress.remainingChunks--; isComplete || progress.remainingChunks < 0 {
		progress.remainingChunks = 0
	}
	s.proposeChunk(chunk)
	s.buffer = chunk.Contexts
	progress.lastIndex = s.source.getLastProposedIndex()
	progress.pendingIndexes = append(progress.pendingIndexes, progress.lastIndex)
	s.attempt.probeTime = s.loop.Now()
	s.dispatchParkedStatements()
}

func (s *switcher) dispatchParkedStatements() {
	if progress := &s.attempt.copy; progress.hasParkedStatement {
		progress.hasParkedStatement = false
		s.source.dispatchParked()
	}
}

// tickCopy keeps commits from depending on a target that has stopped acknowledging, and gives
// parked statements the room of the transactions that have ended.
func (s *switcher) tickCopy() {
	if s.attempt.copy.isTargetOnly && s.source.getFollower(s.attempt.targetID).GetQuietTickCount() >= maxQuietTickCount {
		s.attempt.copy.isTargetOnly = false
	}
	s.dispatchParkedStatements()
}

// isWithheldFrom reports whether nodeID gets no entries for now. The target and the
// leader must be a majority, which they are not while the leader's log is slow.
func (s *switcher) isWithheldFrom(nodeID uint64) bool {
	if s.attempt == nil || !s.attempt.copy.isTargetOnly || nodeID == s.attempt.targetID {
		return false
	}
	partition, self := s.source.getDescriptor(), s.source.getView()[s.nodeID]
	return len(partition.Voters) == 3 && partition.HasVoter(nodeID) && !s.source.hasMembershipChange() && self.IsHealthy() && !self.IsDegraded
}
