package partition

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

// maxCopyCount bounds the switches of a node that copy at the same time, and so
// how long their chunks delay its other work. Each loop has at least one.
const maxCopyCount = 4

// uncopiedStepDivisor divides Settings.StepBytes into a node's budget for the handoffs that
// skip the copy phase. Their partitions are paused until all of them have been sent.
const uncopiedStepDivisor = 4

// switchScheduler is what the switchers of one loop share. It orders their copies.
type switchScheduler struct {
	nodeID    uint64
	loopCount int
	settings  *Settings
	loop      *eventloop.Loop
	metrics   *metrics.Counters

	queued, running []*switcher
	// uncopiedBytes is the size of the handoffs in progress that have skipped the copy phase.
	uncopiedBytes int
	// buffer holds the chunk being exported.
	buffer           []byte
	commandBuffer    chunkBuffer
	isChunkScheduled bool
	// switchCount rotates the targets of a drain.
	switchCount int
	// leaderCounts is the result of countLeaders at leaderCountTime, plus the successors chosen since.
	leaderCounts    map[uint64]int
	leaderCountTime time.Duration
}

// canSkipCopy reports whether a handoff of byteCount bytes fits one chunk, and the loop's
// part of the budget. That part is at least one chunk.
func (s *switchScheduler) canSkipCopy(byteCount int) bool {
	chunkBytes := s.settings.BulkBytes
	return byteCount <= chunkBytes && s.uncopiedBytes+byteCount <= max(chunkBytes, s.settings.StepBytes/uncopiedStepDivisor/s.loopCount)
}

// scheduleChunk gives the copies the loop's share for bulk work, and all its idle time. The oldest
// goes first: only a finished copy relieves this node, and a short one exports few contexts twice.
func (s *switchScheduler) scheduleChunk() {
	if s.isChunkScheduled {
		return
	}
	s.isChunkScheduled = true
	s.loop.Schedule(eventloop.ClassBulk, func() {
		s.isChunkScheduled = false
		if index := slices.IndexFunc(s.running, (*switcher).canCopyChunk); index >= 0 {
			s.running[index].copyChunk()
			s.scheduleChunk()
		}
	})
}

// requestCopySlot calls startCopy of requester, now or once another copy has ended.
func (s *switchScheduler) requestCopySlot(requester *switcher) {
	s.queued = append(s.queued, requester)
	s.startQueuedCopies()
}

// releaseCopySlot ends the request or the slot of holder, if any.
func (s *switchScheduler) releaseCopySlot(holder *switcher) {
	isHolder := func(other *switcher) bool { return other == holder }
	s.queued, s.running = slices.DeleteFunc(s.queued, isHolder), slices.DeleteFunc(s.running, isHolder)
	s.startQueuedCopies()
}

// startQueuedCopies prefers a target that receives no copy yet, since targets build
// their contexts in parallel.
func (s *switchScheduler) startQueuedCopies() {
	hasFreeTarget := func(waiting *switcher) bool {
		return !slices.ContainsFunc(s.running, func(other *switcher) bool { return other.isTarget(waiting.attempt.targetID) })
	}
	for len(s.running) < max(1, maxCopyCount/s.loopCount) && len(s.queued) > 0 {
		index := max(0, slices.IndexFunc(s.queued, hasFreeTarget))
		next := s.queued[index]
		s.queued, s.running = slices.Delete(s.queued, index, index+1), append(s.running, next)
		next.startCopy()
	}
}
