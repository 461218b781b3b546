package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// commitLatencyPeriod is how long a commit's latency counts as recent.
const commitLatencyPeriod = time.Second

// lateCommitError is the cause of an abort in place of a commit that would probably have ended with an unknown outcome.
type lateCommitError struct{ remaining, margin time.Duration }

func (e *lateCommitError) Error() string {
	return fmt.Sprintf("%v remain until the deadline, expected at least %v for the commit", e.remaining, e.margin)
}

func (e *lateCommitError) Unwrap() error { return context.DeadlineExceeded }

// commitLatency holds the slowest recent commit of a client. It is a hint, so its fields need not change together.
type commitLatency struct{ duration, expiryTime atomic.Int64 }

func (l *commitLatency) getSlowest(now time.Duration) time.Duration {
	if int64(now) >= l.expiryTime.Load() {
		return 0
	}
	return time.Duration(l.duration.Load())
}

// recordCommit rarely writes. A commit of half the latency renews the slowest, so a lasting load has no gaps.
func (l *commitLatency) recordCommit(duration, now time.Duration) {
	isAging := time.Duration(l.expiryTime.Load())-now < commitLatencyPeriod/2
	if slowest := l.getSlowest(now); duration > slowest || isAging && duration > slowest/2 {
		l.duration.Store(int64(duration))
		l.expiryTime.Store(int64(now + commitLatencyPeriod))
	}
}

// callerTimeout describes the first context with a deadline that Run or a call of a transaction has got. It is zero before.
type callerTimeout struct {
	deadline time.Time
	// duration is the time that was then left.
	duration time.Duration
}

func (c *Client) measureTimeout(ctx context.Context) (timeout callerTimeout) {
	timeout.deadline, _ = ctx.Deadline()
	timeout.duration, _ = c.platform.GetRemainingTime(ctx)
	return timeout
}

// checkCommitTime refuses to send a commit with less time left than twice the slowest recent one. That margin
// is at most what a leader leaves after a lock wait, so only a transaction that has used up its time is affected.
func (t *Txn) checkCommitTime(ctx context.Context) error {
	current, timeout := t.client.measureTimeout(ctx), t.callerTimeout.duration
	remaining := current.duration
	// A context with another deadline may have begun with this call.
	if current.deadline.IsZero() || !current.deadline.Equal(t.callerTimeout.deadline) || remaining >= api.MaxDeadlineMargin || !t.hasWrites || t.isDetached() {
		return nil
	}
	now := t.client.platform.GetMonotonicTime()
	if margin := min(2*t.client.commitLatency.getSlowest(now), timeout-api.GetLockWaitTimeout(timeout)); remaining < margin {
		return &AbortedError{t.id, &lateCommitError{remaining, margin}}
	}
	return nil
}

// avoidLateRerun extends delay beyond the deadline of ctx if a rerun after it would have less than twice the time
// that the refused t took. The deadline could otherwise turn a definite refusal into an unknown outcome.
// checkCommitTime does not cover that, since it measures only commits that were executed.
func (t *Txn) avoidLateRerun(ctx context.Context, delay time.Duration) time.Duration {
	remaining, hasDeadline := t.client.platform.GetRemainingTime(ctx)
	if margin := min(2*(t.client.platform.GetMonotonicTime()-t.beginTime), api.MaxDeadlineMargin); hasDeadline && remaining-delay < margin {
		return delay + margin
	}
	return delay
}
