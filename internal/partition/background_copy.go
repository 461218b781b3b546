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
	// byteCount is the copy's share of copyScheduler.backgroundBytes.
	byteCount int
	// checkTime is when the contexts are examined next.
	checkTime   time.Duration
	isScheduled bool
}

func (l *leader) canCopyInBackground() bool {
	return l.isServing() && l.change == nil && l.split == nil && !l.host.set.Settings.DisableHandoff
}

func (h *host) hasBackgroundCapacity() bool {
	return h.getLoad() == txn.LoadNormal && h.copies.backgroundBytes < h.Settings.BufferBytes/backgroundMemoryDivisor
}

// tickBackgroundCopy starts, extends or discards the copy, and reports whether one exists.
func (l *leader) tickBackgroundCopy() (isBusy bool) {
	h, state := l.host, &l.background
	if now := h.Loop.Now(); now >= state.checkTime && !state.isScheduled && l.canCopyInBackground() {
		state.checkTime = now + h.Settings.BackgroundCopyDelay/2
		pendingBytes, validBytes := l.manager.MeasureBackgroundCopy()
		switch {
		case state.targetID != 0 && (!l.canSucceed(state.targetID) || state.byteCount >= maxGarbageFactor*validBytes):
			l.discardHandoff()
		case (state.targetID != 0 && pendingBytes > 0 || pendingBytes > h.Settings.BulkBytes/4) && h.hasBackgroundCapacity():
			l.scheduleBackgroundChunk(min(pendingBytes, h.Settings.BulkBytes))
		}
	}
	return state.targetID != 0
}

// scheduleBackgroundChunk waits outside the bulk queue, where it would delay spills.
func (l *leader) scheduleBackgroundChunk(byteCount int) {
	h, session := l.host, l.session
	startTime := max(h.copies.backgroundTime, h.Loop.Now())
	bytesPerSecond := h.set.Settings.BulkBytesPerSecond / backgroundRateDivisor / len(h.set.hosts)
	h.copies.backgroundTime = startTime + time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond)
	l.background.isScheduled = true
	h.Loop.After(startTime-h.Loop.Now(), func() {
		if l.session == session {
			l.ScheduleBulk(byteCount, l.copyBackgroundChunk)
		}
	})
}

func (l *leader) copyBackgroundChunk() {
	h, state := l.host, &l.background
	state.isScheduled = false
	if !l.canCopyInBackground() || !h.hasBackgroundCapacity() {
		return
	}
	if state.targetID == 0 {
		if state.targetID = l.chooseSuccessor(); state.targetID == 0 {
			return
		}
	}
	chunk, isComplete := l.manager.ExportBackgroundChunk(h.copies.buffer[:0])
	chunk.TargetId, h.copies.buffer = state.targetID, chunk.Contexts
	l.proposeChunk(chunk)
	h.Metrics.Add(metrics.BackgroundCopyBytes, int64(len(chunk.Contexts)))
	h.copies.backgroundBytes += l.manager.GetExportedBytes() - state.byteCount
	state.byteCount = l.manager.GetExportedBytes()
	if !isComplete {
		l.scheduleBackgroundChunk(h.Settings.BulkBytes)
	}
}

func (l *leader) endBackgroundCopy() {
	l.host.copies.backgroundBytes -= l.background.byteCount
	l.background = backgroundCopy{checkTime: l.background.checkTime}
}
