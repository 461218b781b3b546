package permits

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
	// The shortest round trip is that of the last two periods with samples, since a network path can
	// change. Congestion ends the assumed permits, so a queue that they have caused drains in a period.
	roundTripPeriod = time.Second
)

// transitDetector tells the distance of a loop from congestion, by the round trips of AcquirePermits.
type transitDetector struct {
	// isLimiting is set if the loop is distant, and the last request met no congestion.
	isLimiting atomic.Bool
	// minRoundTrips are those of the current and the previous period, unless periodEndTime is 0.
	// Only the task that requests permits uses them.
	minRoundTrips [2]time.Duration
	periodEndTime time.Duration
}

func (d *transitDetector) recordRoundTrip(roundTrip, now time.Duration) {
	if d.periodEndTime == 0 {
		d.minRoundTrips[0] = roundTrip
	}
	if now >= d.periodEndTime {
		d.periodEndTime, d.minRoundTrips = now+roundTripPeriod, [2]time.Duration{roundTrip, d.minRoundTrips[0]}
	}
	d.minRoundTrips[0] = min(d.minRoundTrips[0], roundTrip)
	minRoundTrip := min(d.minRoundTrips[0], d.minRoundTrips[1])
	d.isLimiting.Store(minRoundTrip >= minDistantRoundTrip && roundTrip-minRoundTrip <= minRoundTrip/queueDelayDivisor)
}
