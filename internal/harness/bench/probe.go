package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// probeFunc sends one cheap request to a partition and waits for its response.
type probeFunc func(ctx context.Context, target partition) error

// probeWithStatement locks an absent private key in a new transaction, so it is
// delayed both by a closed admission and by a missing leader.
func (h *Harness) probeWithStatement(ctx context.Context, target partition) error {
	txn := h.probeClient.Begin()
	defer txn.Rollback()
	_, _, err := txn.GetForUpdate(ctx, fmt.Appendf(target.formatPrefix(h.name), "probe/%x", rand.Uint64()))
	return err
}

// probeWithCommit commits the deletion of an absent private key, which a leader
// without a majority cannot answer.
func (h *Harness) probeWithCommit(ctx context.Context, target partition) error {
	return h.probeClient.Delete(ctx, append(target.formatPrefix(h.name), "probe"...))
}

// measureGaps runs action while one prober per partition sends probes, with
// delay between a response and the next probe. It returns each partition's
// longest time between successful responses, from one before action starts to
// one for a probe sent after action returns.
func measureGaps(ctx context.Context, partitions []partition, probe probeFunc, delay time.Duration, action func() error) ([]time.Duration, error) {
	gaps, errs := make([]time.Duration, len(partitions)), make([]error, len(partitions))
	var started, finished sync.WaitGroup
	var isActionDone atomic.Bool
	started.Add(len(partitions))
	for index, target := range partitions {
		finished.Go(func() {
			errs[index] = probeUntilAnswered(ctx, probe, target)
			previousTime := time.Now()
			started.Done()
			for isLast := false; errs[index] == nil && !isLast; {
				time.Sleep(delay)
				isLast = isActionDone.Load()
				errs[index] = probeUntilAnswered(ctx, probe, target)
				now := time.Now()
				gaps[index], previousTime = max(gaps[index], now.Sub(previousTime)), now
			}
		})
	}
	started.Wait()
	err := action()
	isActionDone.Store(true)
	finished.Wait()
	return gaps, cmp.Or(err, cmp.Or(errs...))
}

func probeUntilAnswered(ctx context.Context, probe probeFunc, target partition) error {
	if err := retryWhileRetryable(ctx, func(ctx context.Context) error { return probe(ctx, target) }); err != nil {
		return fmt.Errorf("probe partition %d: %w", target.id, err)
	}
	return nil
}
