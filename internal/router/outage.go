package router

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// outageDelay is how long calls fail to find a leader before their partition counts as
	// unavailable. It exceeds a failover, during which each call searches by itself.
	outageDelay = 2 * time.Second
	// parkedCheckInterval is the timer of a parked call, which the end of the outage wakes.
	parkedCheckInterval = time.Minute
	// resumeSpacing is the time between the calls that resume after an outage. They are
	// spread over at most maxResumeDelay, or maxResendDelay if a copy was sent, since
	// locks may depend on its answer.
	resumeSpacing  = 4 * time.Millisecond
	maxResumeDelay = 4 * time.Second
	maxResendDelay = time.Second
)

// outage tracks a partition without a leader. While it is unavailable, one task searches
// for the leader, and all other calls are parked: they send nothing. See journal/outage.md.
type outage struct {
	// isFailing is set from a failure until the next sign of a leader.
	isFailing, isUnavailable atomic.Bool
	parkedCount              atomic.Int32
	// disconnectedID is the leader whose connection has failed since the last sign of a leader, or 0.
	disconnectedID atomic.Uint64

	mutex sync.Mutex
	// firstTime and lastTime are those of the current series of failures.
	firstTime, lastTime time.Duration
	// reason is the most informative failure of that series.
	reason error
}

// recordLeader ends the series of failures. It is on the path of every call.
func (o *outage) recordLeader() {
	if o.isFailing.Load() {
		o.isFailing.Store(false)
		o.disconnectedID.Store(0)
	}
}

// recordFailure reports whether err makes the partition unavailable.
func (o *outage) recordFailure(err error, now time.Duration) (isStarted bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.isFailing.Swap(true) || now-o.lastTime > outageDelay {
		o.firstTime, o.reason = now, nil
	}
	if o.lastTime = now; getDetailLevel(err) >= getDetailLevel(o.reason) {
		o.reason = err
	}
	return now-o.firstTime >= outageDelay && !o.isUnavailable.Swap(true)
}

// getDetailLevel ranks a node's explanation above a failed connection, and that above a
// bare redirect.
func getDetailLevel(err error) int {
	responseErr, isResponse := errors.AsType[*ResponseError](err)
	switch {
	case isResponse && responseErr.Message != "":
		return 2
	case err != nil && !isResponse:
		return 1
	}
	return 0
}

// getReason returns why the partition has no leader, or nil if it may have one.
func (o *outage) getReason() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.isFailing.Load() || o.reason == nil {
		return nil
	}
	return fmt.Errorf("no leader is available: %w", o.reason)
}

// recordMissingLeader records a failure that shows no leader of p.
func (r *Router) recordMissingLeader(p *partition, err error, now time.Duration) {
	if descriptor := p.route.Load().Partition; descriptor != nil && p.outage.recordFailure(err, now) {
		r.outageCount.Add(1)
		r.platform.Go(func() { r.searchLeader(p, descriptor.Id) })
	}
}

// searchLeader ends the outage of p once a leader answers, or no call waits for one.
func (r *Router) searchLeader(p *partition, partitionID uint64) {
	for isNeeded := true; isNeeded; {
		isNeeded = r.locateLeader(partitionID) && p.outage.parkedCount.Load() > 0
	}
	p.outage.isUnavailable.Store(false)
	r.outageCount.Add(-1)
	p.watchers.WakeAll()
}

// locateLeader searches for outageDelay, and reports whether it has found no leader.
func (r *Router) locateLeader(partitionID uint64) (isMissing bool) {
	batch := r.NewBatch()
	defer batch.Close()
	batch.Start(&Call{Request: NewLocateRequest(partitionID), Deadline: r.platform.GetMonotonicTime() + outageDelay, isSearch: true})
	call, err := batch.Wait(context.Background())
	return err == nil && errors.Is(call.Err, ErrDeadline)
}

// IsUnavailable reports whether calls to a partition are parked.
func (r *Router) IsUnavailable(partitionID uint64) bool {
	if r.outageCount.Load() == 0 {
		return false
	}
	p := r.cache.findPartition(partitionID)
	return p != nil && p.outage.isUnavailable.Load()
}

// WaitUntilAvailable returns nil once a partition does not count as unavailable, and the link to its leader is not cut.
func (r *Router) WaitUntilAvailable(ctx context.Context, partitionID uint64, deadline time.Duration) error {
	return r.WaitWithLocks(ctx, partitionID, deadline, nil)
}

// WaitWithLocks is WaitUntilAvailable with the effect of Batch.SetLockHolder.
func (r *Router) WaitWithLocks(ctx context.Context, partitionID uint64, deadline time.Duration, holder LockHolder) error {
	if !r.IsUnavailable(partitionID) && (r.links.cutCount.Load() == 0 || !r.links.isCut(r.GetRoute(partitionID).LeaderId)) {
		return nil
	}
	_, err := r.callWithLocks(ctx, NewLocateRequest(partitionID), deadline, holder)
	return err
}

// parkIfUnavailable reports whether call waits for the end of an outage. An earlier copy
// can still complete it.
func (b *Batch) parkIfUnavailable(call *Call) (isParked bool) {
	if call.isSearch || !call.partition.outage.isUnavailable.Load() {
		return false
	}
	// The outage may end before the watcher is added, so the call is checked once more.
	b.watchLeader(call)
	b.timerTime = 0
	b.setParked(call, true)
	call.isAwaiting, call.route = false, &api.Route{}
	return true
}

func (b *Batch) setParked(call *Call, isParked bool) {
	if call.isParked == isParked {
		return
	}
	delta := int32(-1)
	if call.isParked = isParked; isParked {
		delta = 1
	}
	call.partition.outage.parkedCount.Add(delta)
}

// checkParkedCall resumes call after the outage. The delay is in proportion to the calls
// that remain parked, so that they do not overload the nodes of other partitions.
func (b *Batch) checkParkedCall(call *Call, now time.Duration) {
	state := &call.partition.outage
	if state.isUnavailable.Load() {
		b.setTimer(call, now+parkedCheckInterval)
		return
	}
	b.setParked(call, false)
	call.isResuming = true
	maxDelay := maxResumeDelay
	if call.copyCount > 0 {
		maxDelay = maxResendDelay
	}
	b.setTimer(call, now+time.Duration(state.parkedCount.Load())*resumeSpacing%maxDelay)
}
