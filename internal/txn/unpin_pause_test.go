package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullUnpinBatchPausesOnlyPartitionsWithFewUnpins(t *testing.T) {
	f := newFixture(t)
	var queue unpinQueue
	var completions []func()
	startedCount := 0
	countJob := func(func()) { startedCount++ }
	advanceTime := func(duration time.Duration) {
		f.now += duration
		f.resources.Loop.RunTurn()
	}
	for range unpinBatchCount {
		queue.addJob(f.manager, func(done func()) { completions = append(completions, done) })
	}
	queue.addJob(f.manager, countJob)
	advanceTime(10 * time.Millisecond)
	for _, done := range completions {
		done()
	}
	advanceTime(0)
	advanceTime(29 * time.Millisecond)
	require.Zero(t, startedCount)

	const waitingCount = maxPinCount / 4
	for range waitingCount {
		queue.addJob(f.manager, countJob)
	}
	require.Equal(t, waitingCount, startedCount)
	advanceTime(time.Millisecond)
	require.Equal(t, waitingCount+1, startedCount)
}
