package txn

import "time"

// holdBatcher starts the holds of one partition's cuts together. Their ranges overlap, so a
// hold that followed another would find overdue commits, and wait for them.
type holdBatcher struct {
	// allowances are the samples of the latest probes for cutCoordinator.holdAllowance.
	allowances []time.Duration

	// waiters each start a hold of the next batch, and report whether they did.
	waiters []func() (isStarted bool)
	// activeCount counts the current batch's holds that have not ended.
	activeCount int
	// The batch began at startTime, and at wallTime on the wall clock.
	startTime time.Duration
	wallTime  int64
	// isBusy lasts from the start of a batch to the end of its pause.
	isBusy bool
}

// addHold requires a call of endHold if start returns true.
func (b *holdBatcher) addHold(r *Resources, start func() (isStarted bool)) {
	if b.waiters = append(b.waiters, start); !b.isBusy {
		b.startBatch(r)
	}
}

func (b *holdBatcher) startBatch(r *Resources) {
	b.wallTime = r.Runtime.GetWallTime()
	for _, start := range b.waiters {
		if start() {
			b.activeCount++
		}
	}
	b.waiters, b.startTime, b.isBusy = nil, r.Loop.Now(), b.activeCount > 0
}

// endHold leaves the commits as much time as the batch took from them.
func (b *holdBatcher) endHold(r *Resources) {
	if b.activeCount--; b.activeCount == 0 {
		r.Loop.After(r.Loop.Now()-b.startTime, func() { b.startBatch(r) })
	}
}
