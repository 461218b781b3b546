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
	// maxUnrelatedDelay is the longest delay that restores a reduced limit. Beyond it, exchanges that time out lower the count but not the queue.
	maxUnrelatedDelay = time.Second
	// minLimit keeps a link busy, and is also the number of exchanges below which nothing is probed.
	minLimit = 16
	// maxUnchangedCount probes with the same delay raise the base round trip, even if minLimit or
	// exchanges that wait for a lock keep the count from falling.
	maxUnchangedCount = 4
	// variationLifetime is how long a pathVariation lasts after the last probe that it explains.
	variationLifetime = 10 * time.Second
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

// refutesQueue reports whether the round trip is too long for a queue of the client, which would have shrunk with the count since earlier.
func (p probeResult) refutesQueue(earlier probeResult) bool {
	return 3*p.exchangeCount <= 2*earlier.exchangeCount && 10*p.roundTrip >= 9*earlier.roundTrip ||
		6*p.exchangeCount <= earlier.exchangeCount && 2*p.roundTrip >= earlier.roundTrip
}

// limitController derives the limit from the consecutive probes of one period of congestion.
type limitController struct {
	limit int64
	// reference is the first of the latest slow probes with equal round trips, or zero after a prompt one.
	reference      probeResult
	unchangedCount int
	// minLimitCount is the number of consecutive probes at minLimit.
	minLimitCount int
	// maxCount is the highest probeResult.exchangeCount.
	maxCount int64
	// peak is the latest probe with at least 3/4 of maxCount.
	peak probeResult
	// previousBase, unless it is 0, has been replaced by the round trip of a longer path.
	previousBase time.Duration
}

// pathVariation is a round trip that a varying path has reached without a queue of the client.
type pathVariation struct{ roundTrip, expiryTime time.Duration }

// recordProbe updates limit and variation, and returns the new base round trip.
func (c *limitController) recordProbe(result probeResult, base time.Duration, hasWaiters bool, variation *pathVariation, now time.Duration) time.Duration {
	delay := result.roundTrip - base
	if c.minLimitCount++; c.limit > minLimit {
		c.minLimitCount = 0
	}
	if c.maxCount = max(c.maxCount, result.exchangeCount); 4*result.exchangeCount >= 3*c.maxCount {
		c.peak = result
	}
	isUnqueued := c.minLimitCount > 0 && result.exchangeCount <= 2*minLimit || c.minLimitCount >= maxUnchangedCount
	if delay > maxDelay && delay <= maxUnrelatedDelay && (result.refutesQueue(c.reference) || result.refutesQueue(c.peak)) {
		// The queue of another sender can keep growing, and each new reduction of limit delays calls for several probes.
		variation.extendRoundTrip(result.roundTrip+min(delay, maxPathDelay), now)
		c.limit = max(c.limit, c.maxCount)
	} else if isUnqueued && delay > targetDelay {
		variation.extendRoundTrip(result.roundTrip, now)
	}
	switch usual := variation.getRoundTrip(now); {
	case usual > 0 && result.roundTrip <= usual+maxDelay:
		if c.reference = (probeResult{}); delay > targetDelay {
			variation.expiryTime = now + variationLifetime
		}
		c.raiseLimit(max(result.roundTrip-usual-targetDelay, 0), hasWaiters)
		return base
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
		c.limit, c.reference, c.unchangedCount = min(c.limit, result.scaleCount(max(base, usual)+targetDelay)), result, 0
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

func (v *pathVariation) extendRoundTrip(roundTrip, now time.Duration) {
	*v = pathVariation{max(v.getRoundTrip(now), roundTrip), now + variationLifetime}
}

func (v *pathVariation) getRoundTrip(now time.Duration) time.Duration {
	if now >= v.expiryTime {
		return 0
	}
	return v.roundTrip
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
