package cut

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// barrierBatcher starts the barriers of one partition's cuts together. Their ranges overlap, so a
// barrier that followed another would find overdue commits, and wait for them.
type barrierBatcher struct {
	// allowances are the samples of the latest probes for cutCoordinator.barrierAllowance.
	allowances []time.Duration
	// sampleEndTime is when the probe of the last sample ended.
	sampleEndTime time.Duration

	// waiters each start a barrier of the next batch, and report whether they did.
	waiters []func() (isStarted bool)
	// activeCount counts the current batch's barriers that have not ended.
	activeCount int
	// The batch began at startTime, and at wallTime on the wall clock.
	startTime time.Duration
	wallTime  int64
	// isBusy lasts from the start of a batch to the end of its pause.
	isBusy bool
}

// addBarrier requires a call of endBarrier if start returns true.
func (b *barrierBatcher) addBarrier(r *service.Environment, start func() (isStarted bool)) {
	if b.waiters = append(b.waiters, start); !b.isBusy {
		b.startBatch(r)
	}
}

func (b *barrierBatcher) startBatch(r *service.Environment) {
	b.wallTime = r.Runtime.GetWallTime()
	for _, start := range b.waiters {
		if start() {
			b.activeCount++
		}
	}
	b.waiters, b.startTime, b.isBusy = nil, r.Loop.Now(), b.activeCount > 0
}

// endBarrier leaves the commits as much time as the batch took from them.
func (b *barrierBatcher) endBarrier(r *service.Environment) {
	if b.activeCount--; b.activeCount == 0 {
		r.Loop.After(r.Loop.Now()-b.startTime, func() { b.startBatch(r) })
	}
}

// recordAllowance returns the barrier allowance after a probe from startTime to endTime. It keeps no
// sample that overlaps the previous one, since both may have measured the same pause.
func (b *barrierBatcher) recordAllowance(sample, startTime, endTime time.Duration) time.Duration {
	if startTime >= b.sampleEndTime {
		b.allowances = append(b.allowances[max(len(b.allowances)+1-allowanceSampleCount, 0):], sample)
		b.sampleEndTime = endTime
	}
	return min(sample, slices.Min(b.allowances))
}
