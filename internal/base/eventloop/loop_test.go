package eventloop

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTurnRunsCallbacksThenDueTimersThenEndTurn(t *testing.T) {
	var now time.Duration
	var events []string
	record := func(event string) func() { return func() { events = append(events, event) } }
	loop := New(func() time.Duration { return now }, record("wake"))
	loop.SetEndTurn(record("end"))
	loop.After(9, record("not due"))
	loop.After(2, record("timer 2"))
	loop.After(2, record("timer 3"))
	loop.After(1, record("timer 1"))
	loop.Post(record("callback 1"))
	loop.Post(record("callback 2"))
	now = 5
	deadline := loop.RunTurn()
	expected := []string{"wake", "callback 1", "callback 2", "timer 1", "timer 2", "timer 3", "end"}
	if !slices.Equal(events, expected) || deadline != 9 || loop.GetQueueDelay() != 5 {
		t.Errorf("events are %q, deadline %d and queue delay %d, expected %q, 9 and 5", events, deadline, loop.GetQueueDelay(), expected)
	}
}

func TestBacklogIsDividedIntoTurns(t *testing.T) {
	loop := New(func() time.Duration { return 1 }, func() {})
	for range maxTurnCallbacks + 1 {
		loop.Post(func() {})
	}
	for expectedBacklog, expectedDeadline := range slices.Backward([]time.Duration{NoDeadline, 1}) {
		if deadline := loop.RunTurn(); deadline != expectedDeadline || loop.GetBacklog() != expectedBacklog {
			t.Errorf("deadline is %d and backlog %d, expected %d and %d", deadline, loop.GetBacklog(), expectedDeadline, expectedBacklog)
		}
	}
}

func TestDeferredOutputLeavesInNextTurnAheadOfBulkWork(t *testing.T) {
	loop := New(func() time.Duration { return 0 }, func() {})
	loop.SetSharingCheck(func() bool { return true })
	var events []string
	loop.SetEndTurn(func() { events = append(events, fmt.Sprint("deferred: ", loop.DeferOutput())) })
	require.Zero(t, loop.RunTurn())
	loop.Schedule(ClassBulk, func() { events = append(events, "bulk") })
	require.Zero(t, loop.RunTurn())
	require.Equal(t, []string{"deferred: true", "deferred: false"}, events)
}
