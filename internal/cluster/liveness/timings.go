package liveness

import (
	"sync/atomic"
	"time"
)

// timing holds the recent delays of one peer.
type timing struct {
	// roundTrip is the latest measurement, and lastingRoundTrip the lowest of the last few.
	roundTrip, lastingRoundTrip time.Duration
	// toleratedPause is the silence after which the peer would be suspected.
	toleratedPause time.Duration
}

// Timings holds the delays of the reachable peers, from which elections and switches derive their
// timeouts. They change with every ping, so they are not part of a View's value.
//
// It is safe for concurrent use. A nil Timings has no measurements.
type Timings struct {
	peers atomic.Pointer[map[uint64]timing]
}

func (t *Timings) getSlowest(nodeIDs []uint64) timing {
	slowest := timing{toleratedPause: minSilenceTimeout}
	if t == nil || t.peers.Load() == nil {
		return slowest
	}
	for _, id := range nodeIDs {
		peer := (*t.peers.Load())[id]
		slowest = timing{max(slowest.roundTrip, peer.roundTrip), max(slowest.lastingRoundTrip, peer.lastingRoundTrip), max(slowest.toleratedPause, peer.toleratedPause)}
	}
	return slowest
}

// GetRoundTrip returns the longest of the latest round trips to nodeIDs.
func (t *Timings) GetRoundTrip(nodeIDs ...uint64) time.Duration {
	return t.getSlowest(nodeIDs).roundTrip
}

// GetLastingRoundTrip returns the round trip to nodeID without the effect of a short stall.
func (t *Timings) GetLastingRoundTrip(nodeID uint64) time.Duration {
	return t.getSlowest([]uint64{nodeID}).lastingRoundTrip
}

// GetResponseTimeout returns the time for two round trips to nodeIDs, and for the longest pause after
// which none of them is suspected.
func (t *Timings) GetResponseTimeout(nodeIDs ...uint64) time.Duration {
	slowest := t.getSlowest(nodeIDs)
	return slowest.toleratedPause + 2*slowest.roundTrip
}

func (d *Detector) publishTimings() {
	peers := make(map[uint64]timing, len(d.peers))
	for id, peer := range d.peers {
		if peer.isReachable {
			peers[id] = timing{peer.roundTrip, peer.roundTrips.getLowest(), min(d.getSilenceDeadline(peer)-peer.silenceTime, echoTimeout)}
		}
	}
	d.Self.Timings.peers.Store(&peers)
}
