package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

const (
	// retryCost is the number of commits that pay for one retry after an overload,
	// so retries add at most a tenth to the load of an overloaded cluster.
	retryCost = 10
	// maxRetryDebt permits a burst of 100 retries.
	maxRetryDebt = 100 * retryCost

	// A retry beyond the budget is deferred: it sends nothing until the overload has
	// ended. That carries a client through the burst after a failover, while a lasting
	// overload exceeds these limits and reaches the caller. See journal/overload.md.
	maxDeferredCount    = 4096
	maxDeferralDuration = 10 * time.Second
	// maxOverflowCount ends a deferral once that many later retries have exceeded
	// maxDeferredCount. After such an overload, old retries would delay the recovery.
	maxOverflowCount = maxDeferredCount / 4
	// recoveryInterval is the time without a refusal after which an overload has ended.
	recoveryInterval = 200 * time.Millisecond
	// maxDeferralInterval bounds the time between a deferred retry's checks, before
	// jitter. The retries resume spread over that time.
	maxDeferralInterval = 4 * recoveryInterval
)

var errRetryDenied = errors.New("the retry budget is exhausted")

// retryBudget is a token bucket that commits refill. Its zero value is full. It has no
// mutex, since every commit and every refused transaction would queue for it.
type retryBudget struct {
	deferredCount atomic.Int32
	// overflowCount counts the retries that exceeded maxDeferredCount.
	overflowCount atomic.Int64

	debt atomic.Int32
	// refusalTime is the monotonic time of the last overload error.
	refusalTime atomic.Int64
}

func (b *retryBudget) recordCommit() { b.addDebt(-1, maxRetryDebt) }

// reserveRetry records an overload error. It reports whether a retry is permitted,
// and charges for it.
func (b *retryBudget) reserveRetry(now time.Duration) bool {
	b.refusalTime.Store(int64(now))
	return b.addDebt(retryCost, maxRetryDebt)
}

// reserveDeferredRetry reports whether a deferred retry may start. During an overload
// it leaves half of the budget to recent transactions, which can still commit in time.
func (b *retryBudget) reserveDeferredRetry(now time.Duration) bool {
	return now-time.Duration(b.refusalTime.Load()) >= recoveryInterval || b.addDebt(retryCost, maxRetryDebt/2)
}

// addDebt adds delta to the debt, unless the sum is negative or exceeds maxDebt.
func (b *retryBudget) addDebt(delta, maxDebt int32) (isAdded bool) {
	for {
		debt := b.debt.Load()
		if debt+delta < 0 || debt+delta > maxDebt {
			return false
		}
		if b.debt.CompareAndSwap(debt, debt+delta) {
			return true
		}
	}
}

// deferRetry waits for at least minDelay, until a retry beyond the budget may start.
// It subtracts the wait from *timeout. It returns errRetryDenied if that is used up or
// too many retries are waiting, and otherwise the error of ctx.
func (c *Client) deferRetry(ctx context.Context, minDelay time.Duration, timeout *time.Duration) error {
	budget := &c.retryBudget
	defer budget.deferredCount.Add(-1)
	if budget.deferredCount.Add(1) > maxDeferredCount {
		budget.overflowCount.Add(1)
		return errRetryDenied
	}
	overflowLimit := budget.overflowCount.Load() + maxOverflowCount
	for interval := recoveryInterval; ; interval = min(2*interval, maxDeferralInterval) {
		delay := max(minDelay, c.router.AddJitter(interval))
		if *timeout -= delay; *timeout < 0 {
			return errRetryDenied
		}
		if err := c.platform.Sleep(ctx, delay); err != nil {
			return err
		}
		if budget.overflowCount.Load() >= overflowLimit {
			return errRetryDenied
		}
		if budget.reserveDeferredRetry(c.platform.GetMonotonicTime()) {
			return nil
		}
	}
}
