package tasks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestStallTimeoutDoublesUntilTaskCompletesObject(t *testing.T) {
	var detector stallDetector
	var now time.Duration
	// measureTimeout returns 0 if a task that stays in state is not ended within a minute.
	measureTimeout := func(state *api.BackupTaskState) time.Duration {
		detector.startAttempt(now)
		for end := now + time.Minute; now < end; now += time.Second {
			if idleTime, isStalled := detector.observeState(state, 2*time.Second, now); isStalled {
				return idleTime
			}
		}
		return 0
	}
	for _, expected := range []time.Duration{2 * time.Second, 4 * time.Second, 8 * time.Second} {
		require.Equal(t, expected, measureTimeout(&api.BackupTaskState{StepCount: 1}))
	}
	require.Equal(t, 2*time.Second, measureTimeout(&api.BackupTaskState{StepCount: 1, Log: &api.ShardProgress{Timestamp: 1}}))
	require.Zero(t, measureTimeout(&api.BackupTaskState{}), "a node of format version 4 counts no steps")
}

func TestSlowDestinationStallsTaskOnlyOnce(t *testing.T) {
	var detector stallDetector
	state, stallCount := &api.BackupTaskState{StepCount: 1}, 0
	for now, uploadTime := time.Duration(0), time.Duration(0); now < time.Minute; now += time.Second {
		if now-uploadTime == 3*time.Second {
			state, uploadTime = &api.BackupTaskState{StepCount: state.StepCount + 1, Log: &api.ShardProgress{Timestamp: int64(now)}}, now
		}
		if _, isStalled := detector.observeState(state, 2*time.Second, now); isStalled {
			stallCount, uploadTime = stallCount+1, now
			detector.startAttempt(now)
		}
	}
	require.Equal(t, 1, stallCount)
}
