package router

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

// probeDelay is the age of a call from which it asks a follower for the route, in case a pushed
// leader change was lost, or the leader has a new address. It exceeds a failover after a silence.
const probeDelay = 800 * time.Millisecond

// unreachableDuration is how long optional requests avoid a replica after its
// connection failed. Each would cost a dial.
const unreachableDuration = 2 * time.Second

// unreachableReplica is the replica of a partition whose connection failed last, or whose link is cut.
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
	nodeID := b.selectOtherReplica(call, route, p.probedID.Load(), now)
	if nodeID == 0 || !p.probeLease.acquire(now, probeDelay) {
		return
	}
	p.probedID.Store(nodeID)
	if address := b.router.cache.getAddress(nodeID); address != "" {
		b.send(address, NewLocateRequest(call.Request.PartitionId), sentCopy{call: call, nodeID: nodeID, probed: p, probeTime: now})
	}
}

// handleProbeResult records whether the partition has a leader. The cache has already merged the response.
func (b *Batch) handleProbeResult(probe sentCopy, delivery platform.Delivery) {
	p, now := probe.probed, b.router.platform.GetMonotonicTime()
	if leaderID := cmp.Or(delivery.Response.GetRoute(), delivery.Response.GetError().GetRoute()).GetLeaderId(); leaderID != 0 {
		probe.call.hasProbeRoute = true
		if leaderID != probe.nodeID {
			b.router.recordNamedLeader(p, leaderID, now-probe.probeTime, now)
		}
		if leaderID != probe.nodeID && leaderID == p.outage.disconnectedID.Load() {
			b.router.recordMissingLeader(p, fmt.Errorf("node %d leads, but this client's connection to it has failed", leaderID), now)
		} else {
			p.outage.recordLeader()
		}
	} else if err := getDeliveryError(delivery); GetErrorCode(err) == api.ErrorCode_ERROR_CODE_NOT_LEADER {
		b.router.recordNamedLeader(p, 0, 0, now)
		b.router.recordMissingLeader(p, err, now)
	}
	if delivery.Err != nil {
		p.unreachable.record(probe.nodeID, now)
	}
}
