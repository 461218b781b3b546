package router

import (
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// routeCheckTimeout bounds a background task that continues for callers who have given up.
	routeCheckTimeout = 10 * time.Second
	// maxRouteCheckCount bounds those tasks. The watches that one starts also update the other partitions of its nodes.
	maxRouteCheckCount = 16
	// routeFetchDelay is how long that task waits for the cached replicas before it asks all nodes.
	routeFetchDelay = 5 * silenceInterval
)

// abandonedCalls measures a partition's silence across calls. Each call also measures its
// own, but may end before it has probed a follower or refreshed the descriptor.
type abandonedCalls struct {
	// checkTime is silenceInterval after the start of the first call that has ended
	// unanswered since a leader's last answer, or 0 without such a call.
	checkTime  atomic.Int64
	isChecking atomic.Bool
}

// recordAnswer is on the path of every call.
func (a *abandonedCalls) recordAnswer() {
	if a.checkTime.Load() != 0 {
		a.checkTime.Store(0)
	}
}

// recordAbandonedCall checks the route in the background if call, which ends unanswered,
// is not the first to do so. During an outage, searchLeader does that.
func (r *Router) recordAbandonedCall(call *Call) {
	p, partitionID := call.partition, call.Request.PartitionId
	if call.isOverloaded || !p.hasDescriptor() || p.outage.isUnavailable.Load() {
		return
	}
	state := &p.abandonedCalls
	isFirst := state.checkTime.CompareAndSwap(0, int64(call.startTime+silenceInterval))
	if isFirst || int64(r.platform.GetMonotonicTime()) < state.checkTime.Load() || r.isClosed.Load() || state.isChecking.Swap(true) {
		return
	}
	endCheck := func() {
		r.routeCheckCount.Add(-1)
		state.isChecking.Store(false)
	}
	if r.routeCheckCount.Add(1) > maxRouteCheckCount {
		endCheck()
		return
	}
	r.platform.Go(func() {
		defer endCheck()
		r.checkRoute(partitionID)
	})
}

// checkRoute updates the cache by a call that lasts long enough to find the leader.
func (r *Router) checkRoute(partitionID uint64) {
	ctx, cancel := r.platform.WithTimeout(r.background, routeCheckTimeout)
	defer cancel()
	batch, call := r.NewBatch(), &Call{Request: NewLocateRequest(partitionID)}
	defer batch.Close()
	batch.Start(call)
	probeContext, cancelProbes := r.platform.WithTimeout(ctx, routeFetchDelay)
	defer cancelProbes()
	if _, err := batch.Wait(probeContext); err == nil || r.isClosed.Load() {
		return
	}
	// After an error, the next abandoned call starts another check.
	if !call.hasProbeRoute && r.routeFetchLease.acquire(r.platform.GetMonotonicTime(), silenceInterval) {
		fetchContext, cancelFetch := r.platform.WithTimeout(ctx, minResendInterval)
		defer cancelFetch()
		_ = r.fetchFromAny(fetchContext, r.cache.listAddresses(), &api.GetRoutes{PartitionId: partitionID})
	}
	_, _ = batch.Wait(ctx)
}
