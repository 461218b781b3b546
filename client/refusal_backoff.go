package client

import (
	"errors"
	"time"
)

// maxRefusalDuration is how long Run repeats a transaction that nodes refuse. It outlasts
// the idle timeout of the transactions that may hold their memory.
const maxRefusalDuration = 10 * time.Second

// minRefusalDelay begins the growth of the delays after refusals that name none.
const minRefusalDelay = 10 * time.Millisecond

// refusalBackoff spaces the reruns of one call of Run after refusals. Its zero value has seen none.
type refusalBackoff struct {
	isStarted bool
	startTime time.Duration
	// totalDelay excludes the attempts, which can wait for seconds in the queue of a starved node.
	totalDelay time.Duration
}

// getDelay returns the least time before a rerun after err. Each wait is as long as all
// before it, so a refused transaction costs the node only a few requests.
func (b *refusalBackoff) getDelay(err error, now time.Duration) (delay time.Duration, canRetry bool) {
	if overloaded, isOverloaded := errors.AsType[*OverloadedError](err); isOverloaded {
		delay = overloaded.RetryAfter
	} else if !errors.Is(err, ErrNoCapacity) {
		return 0, true
	}
	if !b.isStarted {
		b.isStarted, b.startTime = true, now
	}
	elapsed := now - b.startTime
	delay = max(delay, min(max(b.totalDelay, minRefusalDelay), elapsed, maxRefusalDuration-elapsed))
	b.totalDelay += delay
	return delay, elapsed < maxRefusalDuration
}
