package partition

import (
	"time"

	"github.com/handoffdb/handoffdb/internal/metrics"
	"github.com/handoffdb/handoffdb/internal/txn"
)

const (
	// backgroundRateDivisor limits background copies to a part of the bulk rate, since
	// no client waits for them.
	backgroundRateDivisor = 5
	// backgroundMemoryDivisor limits a loop's background copies to a part of the memory
	// for its contexts. Each replica keeps their chunks.
	backgroundMemoryDivisor = 16
	// maxGarbageFactor is the ratio of all copies to the valid ones at which a
	// background copy starts again.
	maxGarbageFactor = 4
)

// backgroundCopy logs the handoff of idle transactions before any switch is requested.
// A drain then exports only what has changed, which even a saturated node does quickly.
// See journal/handoff.md.
type backgroundCopy struct {
	// targetID is the voter that builds the contexts, or 0 without a copy.
	targetID uint64
	// byteCount is the copy's share of switchScheduler.backgroundBytes.
	byteCount int
	// checkTime is when the contexts are examined next.
	checkTime   time.Duration
	isScheduled bool
}

func (s *switcher) canCopyInBackground() bool {
	return s.source.isServing() && s.attempt == nil && !s.source.isSplitting() && !s.settings.DisableHandoff
}

func (s *switcher) hasBackgroundCapacity() bool {
	return s.source.GetLoad() == txn.LoadNormal && s.backgroundBytes < s.settings.BufferBytes/backgroundMemoryDivisor
}

// tickBackgroundCopy starts, extends or discards the copy, and reports whether one exists.
func (s *switcher) tickBackgroundCopy() (isBusy bool) {
	state := &s.background
	if now := s.loop.Now(); now >= state.checkTime && !state.isScheduled && s.canCopyInBackground() {
		state.checkTime = now + s.settings.BackgroundCopyDelay/2
		pendingBytes, validBytes := s.source.getManager().MeasureBackgroundCopy()
		switch {
		case state.targetID != 0 && (!s.canSucceed(state.targetID) || state.byteCount >= maxGarbageFactor*validBytes):
			s.discardHandoff()
		case (state.targetID != 0 && pendingBytes > 0 || pendingBytes > s.settings.BulkBytes/4) && s.hasBackgroundCapacity():
			s.scheduleBackgroundChunk(min(pendingBytes, s.settings.BulkBytes))
		}
	}
	return state.targetID != 0
}

// scheduleBackgroundChunk waits outside the bulk queue, where it would delay spills.
func (s *switcher) scheduleBackgroundChunk(byteCount int) {
	session := s.session
	startTime := max(s.backgroundTime, s.loop.Now())
	bytesPerSecond := s.settings.BulkBytesPerSecond / backgroundRateDivisor / s.loopCount
	s.backgroundTime = startTime + time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond)
	s.background.isScheduled = true
	s.loop.After(startTime-s.loop.Now(), func() {
		if s.session == session {
			s.source.ScheduleBulk(byteCount, s.copyBackgroundChunk)
		}
	})
}

func (s *switcher) copyBackgroundChunk() {
	state := &s.background
	state.isScheduled = false
	if !s.canCopyInBackground() || !s.hasBackgroundCapacity() {
		return
	}
	if state.targetID == 0 {
		if state.targetID = s.chooseSuccessor(); state.targetID == 0 {
			return
		}
	}
	chunk, isComplete := s.source.getManager().ExportBackgroundChunk(s.buffer[:0])
	chunk.TargetId, s.buffer = state.targetID, chunk.Contexts
	s.proposeChunk(chunk)
	s.metrics.Add(metrics.BackgroundCopyBytes, int64(len(chunk.Contexts)))
	s.backgroundBytes += s.source.getManager().GetExportedBytes() - state.byteCount
	state.byteCount = s.source.getManager().GetExportedBytes()
	if !isComplete {
		s.scheduleBackgroundChunk(s.settings.BulkBytes)
	}
}

func (s *switcher) endBackgroundCopy() {
	s.backgroundBytes -= s.background.byteCount
	s.background = backgroundCopy{checkTime: s.background.checkTime}
}
