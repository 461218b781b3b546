package handoff

import (
	"slices"
	"time"
)

// A node that gives up its leaders and cannot keep up with their requests serves those soonest by
// moving them. Its copies then preempt the requests. See journal/drain-preemption.md.

// A node that has its CPU time counts as unable to keep up once it has had minOverloadBacklog callbacks
// queued for minOverloadDuration. Its first handoffs end a shorter overload with less delay than preemption.
const minOverloadBacklog, minOverloadDuration = 2048, 700 * time.Millisecond

// maxParkDuration is the part of a preemption in which a partition with an incomplete copy parks first requests.
const maxParkDuration = time.Second

// preemptionWindowChunks is how far preempting copies run ahead of the acknowledgements of one
// target. The kernel's buffers take that much, so the transport need not copy it again.
const preemptionWindowChunks = 16

// preemptionTurnChunks share the system calls of a turn, and stay in the CPU's cache until it has sent them.
const preemptionTurnChunks = 4

// IsPreempting reports whether the copies of the loop preempt its requests. It is safe for concurrent use.
func (s *Scheduler) IsPreempting() bool { return s.isPreempting.Load() }

// updatePreemption precedes each chunk, and follows the end of each copy.
func (s *Scheduler) updatePreemption() {
	self, loop := s.view[s.config.NodeID], s.config.Loop
	if self.IsPreferredLeader() || len(s.running) == 0 {
		s.overloadTime = 0
		s.isPreempting.Store(false)
		return
	}
	if s.config.LoopCount*loop.GetBacklog() < minOverloadBacklog {
		s.overloadTime = 0
	} else if s.overloadTime == 0 {
		s.overloadTime = loop.Now()
	}
	isOverloaded := s.overloadTime != 0 && loop.Now()-s.overloadTime >= minOverloadDuration
	if !s.IsPreempting() {
		s.preemptionTime = loop.Now()
	}
	s.isPreempting.Store(isOverloaded || self.IsStarved && (s.IsPreempting() || s.isShedding()))
}

// preemptsRequests reports whether the copy of s does. Only a transfer relieves the node.
func (s *Switcher) preemptsRequests() bool { return s.scheduler.IsPreempting() && s.IsTransferring() }

// parksFirstRequests reports whether they wait for the next leader. The wait for copies, which can take seconds, is bounded.
func (s *Switcher) parksFirstRequests() bool {
	return s.preemptsRequests() && (s.attempt.phase > phaseCopying || s.config.Loop.Now()-s.scheduler.preemptionTime < maxParkDuration)
}

// hasPreemptionWindow reports whether the target of s has room for another chunk.
func (s *Switcher) hasPreemptionWindow() bool {
	targetID, byteCount := s.attempt.targetID, 0
	for _, other := range s.scheduler.running {
		if other.IsTransferring() && other.IsTarget(targetID) {
			byteCount += other.replica.Log.GetBytesAfter(other.getFollower(targetID).GetMatchIndex())
		}
	}
	return byteCount < preemptionWindowChunks*s.config.ChunkBytes
}

// findPreemptingCopy returns the oldest copy that can export a chunk, or nil. It starts a queued
// one if the others only wait for their targets.
func (s *Scheduler) findPreemptingCopy() *Switcher {
	if index := slices.IndexFunc(s.running, (*Switcher).canCopyChunk); index >= 0 {
		return s.running[index]
	}
	if index := slices.IndexFunc(s.queued, func(waiting *Switcher) bool { return waiting.IsTransferring() && waiting.hasPreemptionWindow() }); index >= 0 {
		return s.startQueuedCopy(index)
	}
	return nil
}

// copyBeforeRequests exports the chunks of one turn. The requests get the turns in which no target has room.
func (s *Scheduler) copyBeforeRequests() {
	s.isChunkScheduled = false
	next := s.findPreemptingCopy()
	if next == nil {
		return
	}
	s.config.Loop.PreemptRequests()
	for count := 0; count < preemptionTurnChunks && next.canCopyChunk(); count++ {
		next.copyChunk()
	}
	s.scheduleChunk()
}
