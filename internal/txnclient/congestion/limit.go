package congestion

import "time"

const (
	// targetDelay is the queue that a reduced limit aims for, and maxDelay the one that reduces it.
	targetDelay = 50 * time.Millisecond
	maxDelay    = 2 * targetDelay
	// minToleratedRoundTrip lets another sender's queue fill a deep buffer without a further reduction of the limit.
	minToleratedRoundTrip = time.Second
	// minLimit keeps a link busy, and is also the number of exchanges below which nothing is probed.
	minLimit = 16
	// variationLifetime is how long a pathVariation lasts after the last probe that it explains while no call waits.
	variationLifetime = 10 * time.Second
)

// probeResult is the first answer to one round of probes.
type probeResult struct {
	nodeID    uint64
	roundTrip time.Duration
	// completedCount is the number of exchanges that completed in roundTrip.
	completedCount int64
}

// limitController derives the limit from the consecutive probes of one period of congestion.
//
// Half the exchanges have half the delay if that is their own queue. Otherwise the limit is removed after two probes.
type limitController struct {
	limit int64
	// reducedDelay is the delay for which the limit was last reduced, until a probe shows a shorter one. It is otherwise 0.
	reducedDelay time.Duration
	// isRepeated is set after a slow probe that has decided nothing by itself.
	isRepeated bool
}

// pathVariation is a round trip that the path can reach without a queue of the client.
type pathVariation struct{ roundTrip, startTime, expiryTime time.Duration }

// recordProbe updates limit and variation, and returns the new base round trip.
func (c *limitController) recordProbe(result probeResult, base time.Duration, hasWaiters bool, variation *pathVariation, now time.Duration) time.Duration {
	delay, queueDelay := result.roundTrip-base, result.roundTrip-max(base, variation.getRoundTrip(now))
	switch {
	case queueDelay <= maxDelay:
		if *c = (limitController{limit: raiseLimit(c.limit, queueDelay, hasWaiters)}); c.limit == noLimit && delay > maxDelay {
			variation.expiryTime = now + variationLifetime
		}
	case c.reducedDelay == 0 && !c.isRepeated && now < variation.expiryTime:
		// A retransmission delays one probe.
		c.isRepeated = true
	case c.reducedDelay == 0 || 4*delay <= 3*c.reducedDelay:
		*c = limitController{limit: max(min(c.limit, result.completedCount)/2, minLimit), reducedDelay: delay}
	case !c.isRepeated:
		// The first probe after a reduction still meets the requests of earlier transactions.
		c.isRepeated, c.reducedDelay = true, max(c.reducedDelay, delay)
	default:
		*c, *variation = limitController{limit: noLimit}, pathVariation{max(result.roundTrip*3/2, minToleratedRoundTrip), now, now + variationLifetime}
	}
	return min(base, result.roundTrip)
}

func raiseLimit(limit int64, queueDelay time.Duration, hasWaiters bool) int64 {
	switch isPrompt := queueDelay <= targetDelay/2; {
	case limit == noLimit, isPrompt && !hasWaiters:
		return noLimit
	case isPrompt:
		return 2 * limit
	case hasWaiters:
		return limit + limit/8
	}
	return limit
}

// expireIfHarmful makes the next slow probe halve the exchanges again if over a fifth of them were abandoned, since the client's own
// queue may have replaced the tolerated delay. It does nothing for variationLifetime after startTime, since a halving itself causes timeouts.
func (v *pathVariation) expireIfHarmful(completedCount, abandonedCount int64, now time.Duration) {
	if abandonedCount >= minLimit && 4*abandonedCount > completedCount && now >= v.startTime+variationLifetime {
		*v = pathVariation{}
	}
}

func (v *pathVariation) getRoundTrip(now time.Duration) time.Duration {
	if now >= v.expiryTime {
		return 0
	}
	return v.roundTrip
}
