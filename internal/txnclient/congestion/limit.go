package congestion

import (
	"cmp"
	"time"
)

const (
	// targetDelay is the queue that a reduced limit aims for, and maxDelay the one that reduces it.
	targetDelay = 50 * time.Millisecond
	maxDelay    = 2 * targetDelay
	// maxPathDelay is the longest delay that is not taken for a queue at once.
	maxPathDelay = 3 * maxDelay
	// minLimit keeps a link busy, and is also the number of exchanges below which nothing is probed.
	minLimit = 16
	// maxUnchangedCount probes with the same delay raise the base round trip, even if minLimit or
	// exchanges that wait for a lock keep the count from falling.
	maxUnchangedCount = 4
)

// probeResult is the first answer to one round of probes.
type probeResult struct {
	nodeID    uint64
	roundTrip time.Duration
	// exchangeCount is that at the start of the round.
	exchangeCount int64
}

// scaleCount returns the number of exchanges whose queue would give the round trip expected, by Little's law.
func (p probeResult) scaleCount(expected time.Duration) int64 {
	return max(int64(float64(p.exchangeCount)*float64(expected)/float64(p.roundTrip)), minLimit)
}

// limitController derives the limit from the consecutive probes of one period of congestion.
type limitController struct {
	limit int64
	// reference is the first of the latest slow probes with equal round trips, or zero after a prompt one.
	reference      probeResult
	unchangedCount int
	// previousBase, unless it is 0, has been replaced by the round trip of a longer path.
	previousBase time.Duration
}

// recordProbe updates limit, and returns the new base round trip.
func (c *limitController) recordProbe(result probeResult, base time.Duration, hasWaiters bool) time.Duration {
	delay := result.roundTrip - base
	switch {
	case delay <= maxDelay:
		c.reference = probeResult{}
		c.raiseLimit(delay.Abs(), hasWaiters)
		return min(base, result.roundTrip)
	case c.limit == noLimit && delay <= maxPathDelay:
		c.limit, c.reference = max(2*result.exchangeCount, minLimit), result
		return base
	case (result.roundTrip - c.reference.roundTrip).Abs() > c.reference.roundTrip/10:
		// The path was no longer if a queue follows so soon.
		base, c.previousBase = min(base, cmp.Or(c.previousBase, base)), 0
		c.limit, c.reference, c.unchangedCount = min(c.limit, result.scaleCount(base+targetDelay)), result, 0
		return base
	}
	minCount, maxCount := min(result.exchangeCount, c.reference.exchangeCount), max(result.exchangeCount, c.reference.exchangeCount)
	if c.unchangedCount++; c.unchangedCount < maxUnchangedCount && 2*maxCount < 3*minCount {
		c.limit = min(c.limit, max(maxCount/2, minLimit))
		return base
	}
	c.limit, c.reference, c.unchangedCount, c.previousBase = max(c.limit, maxCount), probeResult{}, 0, base
	return result.roundTrip
}

func (c *limitController) raiseLimit(delay time.Duration, hasWaiters bool) {
	switch isPrompt := delay <= targetDelay/2; {
	case c.limit == noLimit, isPrompt && !hasWaiters:
		c.limit = noLimit
	case isPrompt:
		c.limit *= 2
	case hasWaiters:
		c.limit += c.limit / 8
	}
}
