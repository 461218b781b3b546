package permits

import (
	"math"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

const (
	// silenceInterval is how long a loop with room may be silent before further calls proceed.
	silenceInterval = 100 * time.Millisecond
	// windowQueryDelay is the part of it after which the loop is asked whether it is full.
	windowQueryDelay = silenceInterval / 4
	// maxSilence is how long a full loop may be silent before the client watches for its successors.
	// No failover after a silence ends sooner.
	maxSilence = 4 * silenceInterval
	// maxQueuedSilence replaces it and silenceInterval for a loop that reports a queue of requests.
	maxQueuedSilence = 600 * time.Millisecond
	// longQueueWatchInterval replaces silenceInterval between the extensions of that watch.
	longQueueWatchInterval = time.Second
	// windowQueryTag marks an AcquirePermits with the count 0, which a loop answers at once. The tag of
	// any other is its count times queueCount, plus the index of its queue.
	windowQueryTag = 0
)

// requester asks one loop for the permits of all its queues, on one connection.
type requester struct {
	loop    *remoteLoop
	mailbox platform.Mailbox
	address string
	// partitionID is that of the last request.
	partitionID uint64
	// pendingCounts holds the number of unanswered requests of each queue.
	pendingCounts [queueCount]int
	// answerTime is that of the last answer to any of them.
	answerTime      time.Duration
	isWindowQueried bool
	// watchEndTime is when the watch for successors is next extended.
	watchEndTime time.Duration
	// demotionTime is when the oldest fresh call is refused, becomes stale, or stops waiting for a renewal.
	demotionTime time.Duration
}

// requestPermits asks the node for permits until the queues are empty.
func (l *remoteLoop) requestPermits() {
	t := l.table
	for failureCount := 1; !l.runRequester(); failureCount++ {
		// While the node is unreachable or silent, some calls proceed and find its successors.
		l.releaseWaiters(assumedPermitCount)
		_ = t.platform.Sleep(t.background, t.routes.GetBackoff(failureCount)) // The next requester notices the end.
	}
}

// runRequester returns once the queues are empty or a request has failed.
func (l *remoteLoop) runRequester() (isEmpty bool) {
	t := l.table
	now := t.platform.GetMonotonicTime()
	r := &requester{loop: l, mailbox: t.network.NewMailbox(), address: t.routes.GetAddress(l.node.id), answerTime: now}
	defer r.close()
	for ; now-r.answerTime < 2*api.MaxPermitRequestDelay; now = t.platform.GetMonotonicTime() {
		request, queue, isRequesting := r.planRequest(now)
		switch {
		case !isRequesting:
			return true
		case t.routes.CheckUsable(t.background) != nil:
			l.releaseWaiters(math.MaxInt64)
			return false
		case r.address == "":
			return false
		case request != nil:
			r.sendRequest(request, queue, now)
		default:
			if delivery, ok := r.mailbox.Receive(t.background, r.handleSilence(now)); ok && !r.handleDelivery(delivery) {
				return false
			}
		}
	}
	return false
}

func (r *requester) close() {
	r.loop.mutex.Lock()
	if r.loop.requester == r {
		r.loop.freshTime.Store(0)
		r.loop.requester = nil
	}
	r.loop.mutex.Unlock()
	r.mailbox.Close()
}

// planRequest returns the next AcquirePermits, or nil if the pending ones suffice. A long queue has
// several pending, since each can fill the window only once per round trip. If nothing
// waits and nothing is pending, it marks the task as ended.
func (r *requester) planRequest(now time.Duration) (request *api.Request, queue *permitQueue, isRequesting bool) {
	l := r.loop
	l.mutex.Lock()
	defer l.mutex.Unlock()
	r.demotionTime = l.demoteStaleWaiters(now)
	l.requester = r
	for index, q := range l.listQueues() {
		count := int(q.count.Load())
		isRequesting = isRequesting || count+r.pendingCounts[index] > 0
		if r.pendingCounts[index]*assumedPermitCount >= min(count, shortQueueLength) || q == &l.stale && r.lacksSpareCapacity(now) {
			continue
		}
		if deadline := l.getRenewalDeadline(count, now); q == &l.fresh && now < deadline {
			r.demotionTime = min(r.demotionTime, deadline)
			continue
		}
		acquire := &api.AcquirePermits{Count: uint32(count), RefusedCount: l.refusedCount.Swap(0), Stale: q != &l.fresh}
		return &api.Request{PartitionId: q.findNext(false).partitionID, IsBatch: q == &l.batch, Body: &api.Request_AcquirePermits{AcquirePermits: acquire}}, q, true
	}
	l.isRequesting = isRequesting
	return nil, nil, isRequesting
}

// lacksSpareCapacity reports whether the fresh calls are in a long queue of clients, so that a
// request for the stale ones would only add to the load.
func (r *requester) lacksSpareCapacity(now time.Duration) bool {
	return r.pendingCounts[freshIndex] > 0 && (r.loop.hasLongQueue.Load() || r.loop.getFreshWait(now) >= maxSilence)
}

func (r *requester) restartFreshWait(now time.Duration) {
	if r.isWindowQueried = false; r.pendingCounts[freshIndex] == 0 {
		now = 0
	}
	r.loop.freshTime.Store(int64(now))
}

func (r *requester) sendRequest(request *api.Request, queue *permitQueue, now time.Duration) {
	if r.pendingCounts[queue.index]++; queue.index == freshIndex && r.pendingCounts[freshIndex] == 1 {
		r.restartFreshWait(now)
	}
	r.partitionID = request.PartitionId
	r.mailbox.Send(r.address, uint64(request.GetAcquirePermits().Count)*queueCount+uint64(queue.index), request)
}

// handleSilence returns the time until its next call.
func (r *requester) handleSilence(now time.Duration) (delay time.Duration) {
	l := r.loop
	if r.pendingCounts[freshIndex] == 0 || l.isFull.Load() {
		answerTime := max(r.answerTime, time.Duration(l.answerTime.Load()))
		watchTime := max(answerTime+max(maxSilence, l.getSilenceInterval()), r.watchEndTime)
		if now >= watchTime {
			watchTime = now + longQueueWatchInterval
			// The silence of a long queue is normal, so its clients watch rarely, and only one node.
			if isShort := !l.hasLongQueue.Load(); l.watchLeaders(isShort && now >= answerTime+2*maxSilence) {
				if isShort {
					watchTime = now + silenceInterval
				}
				r.watchEndTime = watchTime
			}
		}
		return min(watchTime, max(r.demotionTime, now+windowQueryDelay)) - now
	}
	switch silence := r.loop.getFreshWait(now); {
	case silence < windowQueryDelay:
		return windowQueryDelay - silence
	case !r.isWindowQueried:
		// The silence of a full loop would otherwise pass for a failure.
		r.isWindowQueried = true
		r.mailbox.Send(r.address, windowQueryTag, &api.Request{PartitionId: r.partitionID, Body: &api.Request_AcquirePermits{AcquirePermits: &api.AcquirePermits{}}})
		return silenceInterval - windowQueryDelay
	case silence < silenceInterval:
		return silenceInterval - silence
	}
	r.restartFreshWait(now)
	l.excess.recordGrants(assumedPermitCount, now)
	l.fresh.distributePermits(assumedPermitCount, api.Permit_PERMIT_ASSUMED)
	return windowQueryDelay
}

func (l *remoteLoop) getSilenceInterval() time.Duration {
	if l.hasRequestQueue.Load() {
		return maxQueuedSilence
	}
	return silenceInterval
}

// handleDelivery reports whether the requester can continue.
func (r *requester) handleDelivery(delivery platform.Delivery) (canContinue bool) {
	l, response := r.loop, delivery.Response
	switch {
	case response == nil:
		return false
	case response.LoopCount == 0:
		// The node has no permits, or has refused the request.
		l.observeWindow(response)
		l.releaseWaiters(math.MaxInt64)
		return false
	}
	if l.observeWindow(response); delivery.Tag == windowQueryTag {
		return true
	}
	now, queue := l.table.platform.GetMonotonicTime(), l.listQueues()[delivery.Tag%queueCount]
	r.pendingCounts[queue.index]--
	if r.answerTime = now; queue == &l.fresh {
		r.restartFreshWait(now)
	}
	isCompleteGrant := uint64(response.GrantedPermitCount) >= delivery.Tag/queueCount && !response.HasLongPermitQueue
	if isCompleteGrant && response.GrantedPermitCount >= minPeriodGrantCount {
		// A whole period's calls have waited only for the round trip.
		l.excess.restartMeasurement(0, now)
	} else {
		l.excess.recordGrants(response.GrantedPermitCount, now)
	}
	queue.distributeInOrder(int64(response.GrantedPermitCount), api.Permit_PERMIT_GRANTED, isCompleteGrant)
	return true
}

// releaseWaiters lets up to count calls of each queue proceed without a grant.
func (l *remoteLoop) releaseWaiters(count int64) {
	for _, queue := range l.listQueues() {
		queue.distributePermits(count, api.Permit_PERMIT_ASSUMED)
	}
}

// watchLeaders subscribes to other replicas of the partitions of each queue's oldest waiters, which follow any change.
func (l *remoteLoop) watchLeaders(isFull bool) (hasWaiter bool) {
	var partitionIDs []uint64
	l.mutex.Lock()
	for _, queue := range l.listQueues() {
		queue.findNext(false)
		for _, list := range []waiterList{queue.holders, queue.waiters} {
			for _, w := range list[:min(len(list), assumedPermitCount)] {
				if w.queue != nil && !slices.Contains(partitionIDs, w.partitionID) {
					partitionIDs = append(partitionIDs, w.partitionID)
				}
			}
		}
	}
	l.mutex.Unlock()
	for _, partitionID := range partitionIDs {
		l.table.routes.WatchLeader(partitionID, isFull)
	}
	return len(partitionIDs) > 0
}
