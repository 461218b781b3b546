package eventloop

import (
	"testing"
	"time"
)

func TestDueTimersAreDividedIntoTurns(t *testing.T) {
	const timerCount = 100
	var now time.Duration
	loop, firedCount := New(func() time.Duration { return now }, func() {}), 0
	for range timerCount {
		loop.After(0, func() { now, firedCount = now+time.Millisecond, firedCount+1 })
	}
	for deadline := now; deadline <= now; {
		startTime := now
		if deadline = loop.RunTurn(); now-startTime > maxTurnDuration {
			t.Fatalf("a turn took %v, expected at most %v", now-startTime, maxTurnDuration)
		}
	}
	if firedCount != timerCount {
		t.Errorf("%d timers have fired, expected %d", firedCount, timerCount)
	}
}
