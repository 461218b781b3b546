package router

import (
	"container/list"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/platform"
)

const (
	// maxFreshWait is how long a call waits before it is stale. A fresh call can still commit
	// within a second.
	maxFreshWait = 500 * time.Millisecond
	// overloadDuration tells a lasting overload from a burst. Calls have become stale for that
	// long, with no gap of that length.
	overloadDuration = 2 * time.Second
	// maxWaiterCount bounds each queue. It exceeds the 60,000 transactions that a node may have open.
	maxWaiterCount = 1 << 16
	// maxPermitRequestCount bounds the concurrent AcquirePermits of a long queue. Each can
	// fill the window once per round trip.
	maxPermitRequestCount = 8
)

var (
	errLastingOverload = newQueueRefusal("a node has had more new transactions than it can serve for over 2s")
	errQueueFull       = newQueueRefusal("the client has reached its limit of 65536 calls that wait for one event loop of a node")
	errLatePermit      = newQueueRefusal("a node cannot start the call in time for its deadline")
)

func newQueueRefusal(reason string) error {
	return &ResponseError{Code: api.ErrorCode_ERROR_CODE_OVERLOADED, Message: reason, RetryAfter: maxFreshWait, IsQueueRefusal: true}
}

// remoteLoop holds a client's permits for one event loop of a node, and the calls that wait for one.
type remoteLoop struct {
	router    *Router
	node      *remoteNode
	loopCount uint32
	// freeCount is the number of permits that the client may assume, and isFull is set if
	// the loop last reported none.
	freeCount atomic.Int64
	isFull    atomic.Bool

	mutex        sync.Mutex
	fresh, stale permitQueue
	// Calls became stale at both times, with no gap of overloadDuration between them.
	// lastStaleTime is 0 before the first.
	firstStaleTime, lastStaleTime time.Duration
	// refusedCount is reported with the next AcquirePermits.
	refusedCount uint32
}

// permitQueue is guarded by the mutex of its loop.
type permitQueue struct {
	loop *remoteLoop
	// holders are the waiters that have a permit of another loop. They precede the others.
	holders, waiters list.List
	// count is the length of both lists. It may be read without the mutex.
	count atomic.Int64
	// spareCount is the number of grants that arrived after their waiters had left.
	spareCount   int
	isRequesting bool
}

type permitWaiter struct {
	mailbox                       platform.Mailbox
	partitionID                   uint64
	joinTime, staleTime, deadline time.Duration
	hasOtherPermit                bool

	// queue and element are nil once the waiter has a permit or an error.
	queue   *permitQueue
	element *list.Element
	permit  api.Permit
	err     error
}

func newRemoteLoop(router *Router, node *remoteNode, loopCount uint32) *remoteLoop {
	l := &remoteLoop{router: router, node: node, loopCount: loopCount}
	l.fresh.loop, l.stale.loop = l, l
	l.freeCount.Store(assumedPermitCount)
	return l
}

// observeWindow records the response to a request that used or asked for a permit.
func (l *remoteLoop) observeWindow(response *api.Response) {
	freeCount := int64(response.FreePermitCount)
	if response.LoopCount == 0 {
		freeCount = math.MaxInt64
	} else if response.LoopCount != l.loopCount {
		l.node.loopCount.Store(response.LoopCount)
	}
	l.freeCount.Store(freeCount)
	l.isFull.Store(freeCount == 0)
}

// takeFreePermit returns PERMIT_UNSPECIFIED if the caller must wait.
func (l *remoteLoop) takeFreePermit() api.Permit {
	if l.fresh.count.Load() == 0 && l.freeCount.Add(-1) >= 0 {
		return api.Permit_PERMIT_ASSUMED
	}
	return api.Permit_PERMIT_UNSPECIFIED
}

// isNewestFirst reports whether not all fresh calls can be served. The newest are then
// preferred, whose callers are the least likely to have given up.
func (l *remoteLoop) isNewestFirst(now time.Duration) bool {
	return l.lastStaleTime != 0 && now-l.lastStaleTime < maxFreshWait
}

func (l *remoteLoop) addWaiter(w *permitWaiter) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	oldest := l.fresh.waiters.Front()
	switch {
	case l.fresh.spareCount > 0:
		l.fresh.spareCount--
		w.permit = api.Permit_PERMIT_GRANTED
	case oldest != nil && !l.isNewestFirst(w.joinTime) && w.joinTime-oldest.Value.(*permitWaiter).joinTime > w.deadline-w.joinTime:
		l.refuseWaiter(w, errLatePermit)
	default:
		l.fresh.pushWaiter(w)
	}
}

func (l *remoteLoop) removeWaiter(w *permitWaiter) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	w.leaveQueue()
}

// checkWaiter returns the result of w, or else the time of its next check.
func (l *remoteLoop) checkWaiter(w *permitWaiter, now time.Duration) (permit api.Permit, checkTime time.Duration, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case w.queue == nil:
	case now >= w.deadline:
		l.refuseWaiter(w, errLatePermit)
	case w.queue == &l.stale:
	case now < w.staleTime:
		return w.permit, min(w.staleTime, w.deadline), nil
	default:
		l.markStale(w, now)
	}
	return w.permit, w.deadline, w.err
}

// markStale leaves w to the spare capacity. A lasting overload has none, so it refuses all stale calls.
func (l *remoteLoop) markStale(w *permitWaiter, now time.Duration) {
	if l.lastStaleTime == 0 || now-l.lastStaleTime >= overloadDuration {
		l.firstStaleTime = now
	}
	if l.lastStaleTime = now; now-l.firstStaleTime < overloadDuration {
		w.leaveQueue()
		l.stale.pushWaiter(w)
		return
	}
	for ; w != nil; w = l.stale.getNextWaiter(false) {
		l.refuseWaiter(w, errLastingOverload)
	}
}

func (l *remoteLoop) refuseWaiter(w *permitWaiter, err error) {
	l.refusedCount++
	l.router.overloadCount.Add(1)
	w.endWait(api.Permit_PERMIT_UNSPECIFIED, err)
}

func (w *permitWaiter) endWait(permit api.Permit, err error) {
	w.leaveQueue()
	w.permit, w.err = permit, err
	w.mailbox.Wake()
}

func (w *permitWaiter) leaveQueue() {
	if w.queue != nil {
		w.queue.getList(w).Remove(w.element)
		w.queue.count.Add(-1)
		w.queue, w.element = nil, nil
	}
}

func (q *permitQueue) getList(w *permitWaiter) *list.List {
	if w.hasOtherPermit {
		return &q.holders
	}
	return &q.waiters
}

func (q *permitQueue) pushWaiter(w *permitWaiter) {
	w.queue, w.element = q, q.getList(w).PushBack(w)
	if q.count.Add(1) > maxWaiterCount {
		q.loop.refuseWaiter(q.getNextWaiter(false), errQueueFull)
	}
	if !q.isRequesting {
		q.isRequesting = true
		q.loop.router.platform.Go(q.requestPermits)
	}
}

// getNextWaiter returns nil if q is empty.
func (q *permitQueue) getNextWaiter(isNewestFirst bool) *permitWaiter {
	next := &q.holders
	if next.Len() == 0 {
		next = &q.waiters
	}
	switch {
	case next.Len() == 0:
		return nil
	case isNewestFirst:
		return next.Back().Value.(*permitWaiter)
	}
	return next.Front().Value.(*permitWaiter)
}

// distributePermits passes count permits to the next waiters.
func (q *permitQueue) distributePermits(count int64, permit api.Permit) {
	l := q.loop
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isNewestFirst := q == &l.fresh && l.isNewestFirst(l.router.platform.GetMonotonicTime())
	for ; count > 0 && q.count.Load() > 0; count-- {
		q.getNextWaiter(isNewestFirst).endWait(permit, nil)
	}
	if permit == api.Permit_PERMIT_GRANTED {
		q.spareCount = min(q.spareCount+int(count), assumedPermitCount)
	}
}

// planRequest returns the next AcquirePermits, or nil if pendingCount of them suffice.
// If q is empty, it marks the task as ended.
func (q *permitQueue) planRequest(pendingCount int) (request *api.Request, isRequesting bool) {
	l := q.loop
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := int(q.count.Load())
	if q.isRequesting = count+pendingCount > 0; pendingCount == maxPermitRequestCount || pendingCount*assumedPermitCount >= count {
		return nil, q.isRequesting
	}
	acquire := &api.AcquirePermits{Count: uint32(count), RefusedCount: l.refusedCount, Stale: q == &l.stale}
	l.refusedCount = 0
	return &api.Request{PartitionId: q.getNextWaiter(false).partitionID, Body: &api.Request_AcquirePermits{AcquirePermits: acquire}}, true
}

// requestPermits asks the node for permits until q is empty.
func (q *permitQueue) requestPermits() {
	r := q.loop.router
	for failureCount := 1; !q.exchangeRequests(); failureCount++ {
		_ = r.platform.Sleep(r.background, r.GetBackoff(failureCount)) // The next exchange notices the end.
	}
}

// exchangeRequests returns once q is empty or a request has failed. While the node is unreachable
// or silent, it lets some calls proceed, which find its successors.
func (q *permitQueue) exchangeRequests() (isEmpty bool) {
	l, r := q.loop, q.loop.router
	address := r.cache.getAddress(l.node.id)
	mailbox := r.network.NewMailbox()
	defer mailbox.Close()
	answerTime := r.platform.GetMonotonicTime()
	for pendingCount := 0; r.platform.GetMonotonicTime()-answerTime < 2*api.MaxPermitRequestDelay; {
		request, isRequesting := q.planRequest(pendingCount)
		switch {
		case !isRequesting:
			return true
		case r.isClosed.Load():
			q.distributePermits(math.MaxInt64, api.Permit_PERMIT_ASSUMED)
			return false
		case address == "":
			q.distributePermits(assumedPermitCount, api.Permit_PERMIT_ASSUMED)
			return false
		case request != nil:
			mailbox.Send(address, 0, request)
			pendingCount++
			continue
		}
		delivery, ok := mailbox.Receive(r.background, silenceInterval)
		switch response := delivery.Response; {
		case response.GetLoopCount() != 0:
			pendingCount--
			answerTime = r.platform.GetMonotonicTime()
			l.observeWindow(response)
			q.distributePermits(int64(response.GrantedPermitCount), api.Permit_PERMIT_GRANTED)
		case response != nil:
			l.observeWindow(response)
			q.distributePermits(math.MaxInt64, api.Permit_PERMIT_ASSUMED)
			return false
		case ok:
			q.distributePermits(assumedPermitCount, api.Permit_PERMIT_ASSUMED)
			return false
		case q == &l.fresh && !l.isFull.Load():
			q.distributePermits(assumedPermitCount, api.Permit_PERMIT_ASSUMED)
		}
	}
	q.distributePermits(assumedPermitCount, api.Permit_PERMIT_ASSUMED)
	return false
}
