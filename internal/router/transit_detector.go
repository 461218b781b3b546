package router

import (
	"sync/atomic"
	"time"
)

const (
	// minDistantRoundTrip is the time in which a loop completes its window. With a shorter round
	// trip, grants alone keep the loop busy.
	minDistantRoundTrip = 10 * time.Millisecond
	// queueDelayDivisor gives the fraction of the shortest round trip by which another may exceed
	// it. A longer one has waited in an overloaded node, link or client.
	queueDelayDivisor = 4
)

// transitDetector tells the distance of a loop from congestion, by the round trips of AcquirePermits.
type transitDetector struct {
	// isLimiting is set if the loop is distant, and the last request met no congestion.
	isLimiting atomic.Bool
	// minRoundTrip is valid if hasSample. Only the task that requests permits uses them.
	minRoundTrip time.Duration
	hasSample    bool
}

func (d *transitDetector) recordRoundTrip(roundTrip time.Duration) {
	if !d.hasSample || roundTrip < d.minRoundTrip {
		d.minRoundTrip, d.hasSample = roundTrip, true
	}
	d.isLimiting.Store(d.minRoundTrip >= minDistantRoundTrip && roundTrip-d.minRoundTrip <= d.minRoundTrip/queueDelayDivisor)
}
