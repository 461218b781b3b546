package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/internal/router"
)

const (
	// peakLifetime is how long the slowest commit of an overload predicts the next ones.
	peakLifetime = 2 * time.Second
	// commitMarginFactor is how many times longer than that commit the next one may take.
	commitMarginFactor = 3
)

// peakLatency is the highest latency within peakLifetime. It takes no mutex, for which the calls
// of an overload would queue, so one of two concurrent samples may be lost.
type peakLatency struct {
	// periods holds the current and the previous half of peakLifetime, indexed by parity.
	periods [2]struct{ number, latency atomic.Int64 }
}

func (p *peakLatency) recordLatency(now, latency time.Duration) {
	number := int64(now / (peakLifetime / 2))
	if period := &p.periods[number%2]; period.number.Load() != number || period.latency.Load() < int64(latency) {
		period.latency.Store(int64(latency))
		period.number.Store(number)
	}
}

func (p *peakLatency) getLatency(now time.Duration) (latency time.Duration) {
	for index := range p.periods {
		if period := &p.periods[index]; period.number.Load() >= int64(now/(peakLifetime/2))-1 {
			latency = max(latency, time.Duration(period.latency.Load()))
		}
	}
	return latency
}

// recordCommitLatency samples a commit that was sent at startTime, if its transaction met an overload.
func (t *Txn) recordCommitLatency(startTime time.Duration) {
	if t.admissionWait > 0 {
		now := t.client.platform.GetMonotonicTime()
		t.client.overloadLatency.recordLatency(now, now-startTime)
	}
}

// checkCommitMargin returns an error if an overload may delay the answer to an unsent commit
// beyond the deadline of ctx, which would leave its outcome unknown.
func (t *Txn) checkCommitMargin(ctx context.Context, now time.Duration) error {
	c := t.client
	latency := c.overloadLatency.getLatency(now)
	// An earlier copy of a detached commit may have been sent.
	if latency == 0 || t.isDetached() || t.isCommitSent {
		return nil
	}
	remaining, hasDeadline := c.platform.GetRemainingTime(ctx)
	// The priority is the start time of the first attempt of Run.
	elapsed := time.Duration(c.platform.GetWallTime() - t.priority)
	if !hasDeadline || remaining >= min(commitMarginFactor*latency, router.GetReservedTime(elapsed+remaining)) {
		return nil
	}
	refusal := convertResponseError(router.NewQueueRefusal(
		fmt.Sprintf("the commit was not sent, since its deadline is in %v and recent commits took up to %v", remaining, latency)))
	if t.isStarted {
		return &AbortedError{t.id, fmt.Errorf("%w: %w", context.DeadlineExceeded, refusal)}
	}
	return refusal
}
