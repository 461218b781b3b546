package permits

import (
	"math"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// silenceInterval is how long a loop with room may be silent before further calls proceed.
	silenceInterval = 100 * time.Millisecond
	// minQueryDelay is how long a full loop may be silent before other nodes are asked whether it
	// has been replaced. No failover after a silence ends sooner.
	minQueryDelay = 4 * silenceInterval
	// windowQueryTag marks an AcquirePermits with the count 0, which a loop answers at once. The tag of
	// any other is its count.
	windowQueryTag = math.MaxUint64
	// windowQueryDelay is the part of a silenceInterval after which that is sent.
	windowQueryDelay = silenceInterval / 4
)

// planRequest returns the next AcquirePermits, or nil if pendingCount of them suffice. A long
// queue has several pending, since each can fill the window only once per round trip.
// If q is empty, it marks the task as ended.
func (q *permitQueue) planRequest(pendingCount int) (request *api.Request, isRequesting bool) {
	l := q.loop
	l.mutex.Lock()
	l.demoteStaleWaiters(l.table.platform.GetMonotonicTime())
	count, next := int(q.count.Load()), q.findNext(false)
	isRequesting = count+pendingCount > 0
	q.isRequesting = isRequesting
	l.mutex.Unlock()
	if pendingCount*assumedPermitCount >= min(count, shortQueueLength) {
		return nil, isRequesting
	}
	acquire := &api.AcquirePermits{Count: uint32(count), RefusedCount: l.refusedCount.Swap(0), Stale: q == &l.stale}
	return &api.Request{PartitionId: next.partitionID, Body: &api.Request_AcquirePermits{AcquirePermits: acquire}}, true
}

// requestPermits asks the node for permits until q is empty.
func (q *permitQueue) requestPermits() {
	t := q.loop.table
	for failureCount := 1; !q.exchangeRequests(); failureCount++ {
		_ = t.platform.Sleep(t.background, t.routes.GetBackoff(failureCount)) // The next exchange notices the end.
	}
}

// exchangeRequests returns once q is empty or a request has failed. While the node is unreachable
// or silent, it lets some calls proceed, which find its successors.
func (q *permitQueue) exchangeRequests() (isEmpty bool) {
	l, t := q.loop, q.loop.table
	address := t.routes.GetAddress(l.node.id)
	mailbox := t.network.NewMailbox()
	defer mailbox.Close()
	var isWindowQueried bool
	var partitionID uint64
	answerTime := t.platform.GetMonotonicTime()
	// sendTimes are those of the pending AcquirePermits, which a loop answers in order.
	var sendTimes []time.Duration
	for t.platform.GetMonotonicTime()-answerTime < 2*api.MaxPermitRequestDelay {
		request, isRequesting := q.planRequest(len(sendTimes))
		switch {
		case !isRequesting:
			return true
		case t.routes.CheckUsable(t.background) != nil:
			q.distributePermits(math.MaxInt64, api.Permit_PERMIT_ASSUMED)
			return false
		case address == "":
			q.distributePermits(assumedPermitCount, api.Permit_PERMIT_ASSUMED)
			return false
		case request != nil:
			mailbox.Send(address, uint64(request.GetAcquirePermits().Count), request)
			sendTimes, partitionID = append(sendTimes, t.platform.GetMonotonicTime()), request.PartitionId
			continue
		}
		checkInterval, needsWindowQuery := silenceInterval, q == &l.fresh && !l.isFull.Load() && !isWindowQueried
		switch {
		case q == &l.stale || l.hasLongQueue.Load():
			checkInterval = maxFreshWait
		case needsWindowQuery:
			checkInterval = windowQueryDelay
		case !l.isFull.Load():
			checkInterval -= windowQueryDelay
		}
		delivery, ok := mailbox.Receive(t.background, checkInterval)
		switch response, now := delivery.Response, t.platform.GetMonotonicTime(); {
		case ok && delivery.Tag == windowQueryTag:
			if response.GetLoopCount() != 0 {
				l.observeWindow(response)
			}
		case response.GetLoopCount() != 0:
			q.transit.recordRoundTrip(now-sendTimes[0], now)
			sendTimes = sendTimes[1:]
			answerTime, isWindowQueried = now, false
			l.observeWindow(response)
			isCompleteGrant := uint64(response.GrantedPermitCount) >= delivery.Tag && !response.HasLongPermitQueue
			if isCompleteGrant && response.GrantedPermitCount >= minPeriodGrantCount {
				// A whole period's calls have waited only for the round trip.
				l.excess.restartMeasurement(0, now)
			} else {
				l.excess.recordGrants(response.GrantedPermitCount, now)
			}
			q.distributeInOrder(int64(response.GrantedPermitCount), api.Permit_PERMIT_GRANTED, isCompleteGrant)
		case response != nil:
			l.observeWindow(response)
			q.distributePermits(math.MaxInt64, api.Permit_PERMIT_ASSUMED)
			return false
		case ok:
			q.distributePermits(assumedPermitCount, api.Permit_PERMIT_ASSUMED)
			return false
		case needsWindowQuery:
			// The silence of a full loop would otherwise pass for a failure.
			isWindowQueried = true
			mailbox.Send(address, windowQueryTag, &api.Request{PartitionId: partitionID, Body: &api.Request_AcquirePermits{AcquirePermits: &api.AcquirePermits{}}})
		case q == &l.fresh && !l.isFull.Load():
			isWindowQueried = false
			l.excess.recordGrants(assumedPermitCount, now)
			q.distributePermits(assumedPermitCount, api.Permit_PERMIT_ASSUMED)
		case q == &l.fresh && now-answerTime >= minQueryDelay:
			q.watchNextLeader()
		}
	}
	q.distributePermits(assumedPermitCount, api.Permit_PERMIT_ASSUMED)
	return false
}

// watchNextLeader subscribes to the other replicas of the next waiter's partition. The waiters follow any change.
func (q *permitQueue) watchNextLeader() {
	l, t := q.loop, q.loop.table
	l.mutex.Lock()
	next := q.findNext(false)
	l.mutex.Unlock()
	if next != nil {
		t.routes.WatchLeader(next.partitionID)
	}
}
