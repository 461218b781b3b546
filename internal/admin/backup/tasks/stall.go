package tasks

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// stallDetector applies Task.StallTimeout to the attempts of one task.
type stallDetector struct {
	// stallCount is the number of stalls since the task last completed an object.
	stallCount int
	stepCount  uint64
	stepTime   time.Duration
	result     *api.BackupTaskState
}

func (d *stallDetector) startAttempt(now time.Duration) { d.stepCount, d.stepTime = 0, now }

// observeState takes the result of a poll. A node of format version 4 counts no steps, and never stalls.
func (d *stallDetector) observeState(state *api.BackupTaskState, timeout, now time.Duration) (idleTime time.Duration, isStalled bool) {
	if state.Log.GetTimestamp() > d.result.GetLog().GetTimestamp() || len(state.Base.GetPieces()) > len(d.result.GetBase().GetPieces()) {
		d.stallCount, d.result = 0, state
	}
	if state.StepCount != d.stepCount || state.StepCount == 0 || timeout == 0 {
		d.stepCount, d.stepTime = state.StepCount, now
	} else if now-d.stepTime >= timeout<<d.stallCount {
		d.stallCount++
		return now - d.stepTime, true
	}
	return 0, false
}
