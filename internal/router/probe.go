package router

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

const (
	// probeRoundTripFactor is the time between a partition's probes, in round trips of
	// the last one. Round trips of up to 12 ms leave it at silenceInterval.
	probeRoundTripFactor = 8
	// resendRoundTripFactor is the least time before a resend, in the same unit. Round
	// trips of up to 31 ms leave it at minResendInterval.
	resendRoundTripFactor = 32
	// maxSilenceInterval bounds what a client adds to a silent failover of a busy cluster.
	maxSilenceInterval = 4 * time.Second
	// unreachableDuration is how long optional requests avoid a replica after its
	// connection failed. Each would cost a dial.
	unreachableDuration = 2 * time.Second
)

// probePacer spaces a client's probes for one partition. A leader may be silent because
// it has failed, or because the cluster is busy. Probes at a fixed rate from thousands
// of clients would keep it busy, so they slow down with their responses. See
// journal/overload.md.
type probePacer struct {
	mutex sync.Mutex
	// sendTime is that of the last probe, and interval 0 before the first.
	sendTime, interval time.Duration
	// roundTrip is that of the last answered probe.
	roundTrip time.Duration
}

// acquire reports whether a probe may be sent now. If so, it doubles the interval
// until recordResponse.
func (p *probePacer) acquire(now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// Calls ask once per silenceInterval, so round to the nearest of those times.
	overdue := now - p.sendTime - p.interval
	if p.interval != 0 && overdue < -silenceInterval/2 {
		return false
	}
	if p.interval == 0 || overdue > maxSilenceInterval {
		p.interval, p.roundTrip = silenceInterval, 0
	}
	p.sendTime, p.interval = now, min(2*p.interval, maxSilenceInterval)
	return true
}

func (p *probePacer) recordResponse(roundTrip time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.interval, p.roundTrip = min(max(probeRoundTripFactor*roundTrip, silenceInterval), maxSilenceInterval), roundTrip
}

// isPrompt reports whether the last answered probe left the interval at its minimum.
func (p *probePacer) isPrompt() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return probeRoundTripFactor*p.roundTrip <= silenceInterval
}

// getResendTimeout returns how long a request may be queued rather than lost.
func (p *probePacer) getResendTimeout() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return min(resendRoundTripFactor*p.roundTrip, maxResendInterval)
}

// unreachableReplica is the replica of a partition whose connection failed last.
// It is a hint, so its fields need not change together.
type unreachableReplica struct {
	nodeID  atomic.Uint64
	endTime atomic.Int64
}

func (u *unreachableReplica) record(nodeID uint64, now time.Duration) {
	u.nodeID.Store(nodeID)
	u.endTime.Store(int64(now + unreachableDuration))
}

func (u *unreachableReplica) matches(nodeID uint64, now time.Duration) bool {
	return u.nodeID.Load() == nodeID && int64(now) < u.endTime.Load()
}

// selectOtherReplica returns the first replica after previousID that is neither the
// call's current destination nor unreachable, or 0.
func (b *Batch) selectOtherReplica(call *Call, route *api.Route, previousID uint64, now time.Duration) uint64 {
	for range route.Partition.ListReplicas() {
		previousID = b.router.selectReplica(route, previousID)
		if previousID != call.nodeID && !call.partition.unreachable.matches(previousID, now) {
			return previousID
		}
	}
	return 0
}

// probeFollower asks a replica other than the silent one who leads. Successive
// probes go to successive replicas.
func (b *Batch) probeFollower(call *Call, route *api.Route, now time.Duration) {
	p := call.partition
	if loop := p.loop.Load(); loop != nil && loop.hasLongQueue.Load() && now-call.sendTime < minResendInterval {
		// The pacer of a client that sends few calls would learn too late that the cluster is busy.
		return
	}
	nodeID := b.selectOtherReplica(call, route, p.probedID.Load(), now)
	if nodeID == 0 || !p.probePacer.acquire(now) {
		return
	}
	p.probedID.Store(nodeID)
	if address := b.router.cache.getAddress(nodeID); address != "" {
		b.send(address, NewLocateRequest(call.Request.PartitionId), sentCopy{call: call, nodeID: nodeID, probed: p, route: route, sendTime: now})
	}
}

// handleProbeResult paces further probes. The cache has already merged the response.
func (b *Batch) handleProbeResult(probe sentCopy, delivery platform.Delivery) {
	p, now := probe.probed, b.router.platform.GetMonotonicTime()
	if leaderID := cmp.Or(delivery.Response.GetRoute(), delivery.Response.GetError().GetRoute()).GetLeaderId(); leaderID != 0 {
		probe.call.hasProbeRoute = true
		if leaderID != probe.nodeID && leaderID == p.outage.disconnectedID.Load() {
			b.router.recordMissingLeader(p, fmt.Errorf("node %d leads, but this client's connection to it has failed", leaderID), now)
		} else {
			p.outage.recordLeader()
		}
	} else if err := getDeliveryError(delivery); GetErrorCode(err) == api.ErrorCode_ERROR_CODE_NOT_LEADER {
		b.router.recordMissingLeader(p, err, now)
	}
	roundTrip := now - probe.sendTime
	if delivery.Err != nil {
		p.unreachable.record(probe.nodeID, now)
	} else if p.route.Load().Term != probe.route.Term {
		// The probe may have waited for the election, which says nothing about the load.
		roundTrip = 0
	}
	p.probePacer.recordResponse(roundTrip)
}
