package main

import (
	"testing"
	"time"
)

func TestGapRecorderCoversOnlyTheEvent(t *testing.T) {
	getTime := func(milliseconds int64) time.Time { return time.UnixMilli(milliseconds) }
	var recorder gapRecorder
	recorder.recordCommit(getTime(0), getTime(1))
	recorder.recordCommit(getTime(1), getTime(900)) // This gap precedes the event.
	recorder.recordEventStart(getTime(910))
	recorder.recordEventEnd(getTime(920))

	// A response that was in flight during the event does not prove a recovery.
	recorder.recordCommit(getTime(905), getTime(925))
	if gap, err := recorder.getLongestGap(); err == nil {
		t.Fatalf("gap before the recovery is %v, expected an error", gap)
	}
	recorder.recordCommit(getTime(925), getTime(1125))
	recorder.recordCommit(getTime(1125), getTime(5000)) // This gap follows the recovery.
	if gap, err := recorder.getLongestGap(); err != nil || gap != 200*time.Millisecond {
		t.Errorf("gap is %v with error %v, expected 200ms", gap, err)
	}
}
