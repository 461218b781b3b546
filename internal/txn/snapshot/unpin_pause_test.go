package snapshot

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

func TestFullUnpinBatchPausesOnlyPartitionsWithFewUnpins(t *testing.T) {
	replica := servicetest.NewReplica(t)
	pins := NewService(replica.NewLeadership(), Dependencies{})
	var queue UnpinQueue
	var completions []func()
	startedCount := 0
	countJob := func(func()) { startedCount++ }
	advanceTime := func(duration time.Duration) {
		replica.Now += duration
		replica.Environment.Loop.RunTurn()
	}
	for range unpinBatchCount {
		queue.addJob(pins, func(done func()) { completions = append(completions, done) })
	}
	queue.addJob(pins, countJob)
	advanceTime(10 * time.Millisecond)
	for _, done := range completions {
		done()
	}
	advanceTime(0)
	advanceTime(29 * time.Millisecond)
	require.Zero(t, startedCount)

	const waitingCount = MaxPinCount / 4
	for range waitingCount {
		queue.addJob(pins, countJob)
	}
	require.Equal(t, waitingCount, startedCount)
	advanceTime(time.Millisecond)
	require.Equal(t, waitingCount+1, startedCount)
}
