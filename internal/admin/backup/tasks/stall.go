package tasks

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// stallDetector applies Task.StallTimeout to the attempts of one task.
type stallDetector struct {
	// stallCount is how often the timeout is doubled.
	stallCount int
	stepCount  uint64
	stepTime   time.Duration
	// longestStep is that of this attempt since result, the last state with a further object.
	longestStep time.Duration
	result      *api.BackupTaskState
}

func (d *stallDetector) startAttempt(now time.Duration) {
	d.stepCount, d.stepTime, d.longestStep = 0, now, 0
}

// observeState takes the result of a poll. A node of format version 4 counts no steps, and never stalls.
func (d *stallDetector) observeState(state *api.BackupTaskState, timeout, now time.Duration) (idleTime time.Duration, isStalled bool) {
	idleTime = now - d.stepTime
	d.longestStep = max(d.longestStep, idleTime)
	if state.Log.GetTimestamp() > d.result.GetLog().GetTimestamp() || len(state.Base.GetPieces()) > len(d.result.GetBase().GetPieces()) {
		// A destination that is slow for all nodes keeps the timeout that it needs.
		for d.stallCount > 0 && d.longestStep < timeout<<(d.stallCount-1) {
			d.stallCount--
		}
		d.result, d.longestStep = state, 0
	}
	if state.StepCount != d.stepCount || state.StepCount == 0 || timeout == 0 {
		d.stepCount, d.stepTime = state.StepCount, now
	} else if isStalled = idleTime >= timeout<<d.stallCount; isStalled {
		d.stallCount++
	}
	return idleTime, isStalled
}
