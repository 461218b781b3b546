package permits

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

const (
	// maxFreshWait is how long a call waits before it is stale. A fresh call can still commit
	// within a second.
	maxFreshWait = 500 * time.Millisecond
	// excessWaitDivisor shortens the wait of a call in an excess that is lasting for it. An older
	// one would start with less time left, in place of a new one.
	excessWaitDivisor = 4
	// maxWaiterCount bounds the waiting calls of a client, apart from shortQueueLength for each
	// loop. It exceeds the 60,000 transactions that a node may have open.
	maxWaiterCount = 1 << 16
	// shortQueueLength is the number of fresh calls that keep a loop busy.
	shortQueueLength = 512
	// maxRenewalRoundTrip bounds the queues that a full loop cannot see, such as those in its sockets.
	maxRenewalRoundTrip = 300 * time.Millisecond
	// growthFactor is the number of waiting calls that one response of a loop with room starts, so the rate
	// grows by it in each round trip. One of minDistantRoundTrip or more counts as two.
	growthFactor        = 2
	minDistantRoundTrip = 150 * time.Millisecond
	// With a round trip above minStaleRoundTrip, calls become stale even if the loop has room for all.
	minStaleRoundTrip = maxFreshWait / 2
	// maxRenewalWaiterCount is the number of calls that may wait for a renewal instead of asking for permits.
	maxRenewalWaiterCount = 2
	// maxOverloadWait replaces maxFreshWait in a lasting overload. The calls that wait at its end delay the recovery.
	maxOverloadWait = maxFreshWait / 2
)

var (
	errLastingOverload = newRefusal("a node has had more new transactions than it can serve for over 2s")
	errQueueFull       = newRefusal("the client has reached its limit of 65536 calls that wait for a permit")
	errLatePermit      = newRefusal("a node cannot start the call in time for its deadline")
)

// RefusalError reports a call that has got no permit, and so has sent nothing.
type RefusalError struct {
	Reason     string
	RetryAfter time.Duration
}

func (e *RefusalError) Error() string { return e.Reason }

func newRefusal(reason string) error { return &RefusalError{reason, maxFreshWait} }

// remoteLoop holds a client's permits for one event loop of a node, and the calls that wait for one.
// A call takes mutex only to wait, so neither refused nor admitted calls queue for it.
type remoteLoop struct {
	table     *Table
	node      *remoteNode
	loopCount uint32
	// freeCount is the number of permits that the client may assume, and isFull is set if
	// the loop last reported at most one, as it does to each of many clients.
	freeCount atomic.Int64
	isFull    atomic.Bool
	// hasLongQueue and hasRequestQueue are the last report's HasLongPermitQueue and HasRequestQueue.
	hasLongQueue, hasRequestQueue atomic.Bool
	// useTime is when a call last took a permit while hasRequestQueue was set, or 0 after a later response.
	useTime atomic.Int64
	// answerTime is that of the last report.
	answerTime atomic.Int64
	// overloadEndTime is when the last report's HasLastingOverload expires.
	overloadEndTime atomic.Int64
	// excessEndTime is maxFreshWait after a fresh call was last left unserved.
	excessEndTime atomic.Int64
	// freshTime is when the wait for the next answer to the fresh queue began, or 0 if none is pending.
	freshTime atomic.Int64
	// borrowTime is maxFreshWait after the loop last reported no room for a borrowed permit.
	borrowTime atomic.Int64
	// joiningCount is the number of calls that have passed checkQueueLength and are not queued yet.
	joiningCount atomic.Int64
	// refusedCount is reported with the next AcquirePermits.
	refusedCount atomic.Uint32
	excess       excessDetector

	mutex               sync.Mutex
	fresh, stale, batch permitQueue
	// isRequesting is set while a task runs requestPermits. requester is nil while that sleeps after a failure.
	isRequesting bool
	requester    *requester
}

// The indexes of a loop's queues.
const (
	freshIndex = iota
	staleIndex
	batchIndex
	queueCount
)

func (l *remoteLoop) listQueues() [queueCount]*permitQueue {
	return [...]*permitQueue{freshIndex: &l.fresh, staleIndex: &l.stale, batchIndex: &l.batch}
}

// permitQueue is guarded by the mutex of its loop.
type permitQueue struct {
	loop  *remoteLoop
	index int
	// holders are the waiters that have a permit of another loop. They precede the others, and
	// are ordered by staleTime, since that loop may have served the newest first.
	holders, waiters waiterList
	// count is the number of both. It may be read without the mutex.
	count atomic.Int64
}

// waiterList is in the order of arrival. A waiter that has left stays until it is at an end.
type waiterList []*permitWaiter

type permitWaiter struct {
	mailbox     platform.Mailbox
	partitionID uint64
	// startTime is that of Set.
	startTime                     time.Duration
	joinTime, staleTime, deadline time.Duration
	hasOtherPermit, isBatch       bool

	// queue is nil once the waiter has left it.
	queue *permitQueue
	// isEnding is set before the last use of mailbox, and hasEnded after it. The result may
	// then be read without the mutex.
	isEnding, hasEnded atomic.Bool
	permit             api.Permit
	err                error
}

func newRemoteLoop(table *Table, node *remoteNode, loopCount uint32) *remoteLoop {
	l := &remoteLoop{table: table, node: node, loopCount: loopCount}
	for index, queue := range l.listQueues() {
		queue.loop, queue.index = l, index
	}
	initialCount := node.initialFreeCount.Load()
	l.freeCount.Store(initialCount)
	l.isFull.Store(initialCount <= 1)
	return l
}

// observeWindow records the response to a request that used or asked for a permit.
func (l *remoteLoop) observeWindow(response *api.Response) {
	freeCount := int64(response.FreePermitCount)
	if response.LoopCount == 0 {
		freeCount = math.MaxInt64
	} else if response.LoopCount != l.loopCount {
		initialCount := min(max(freeCount, 1), assumedPermitCount)
		if response.GrantedPermitCount > 0 && !response.HasLongPermitQueue {
			// A grant reports no free permit, even on an idle loop.
			initialCount = assumedPermitCount
		}
		l.node.initialFreeCount.Store(initialCount)
		l.node.loopCount.Store(response.LoopCount)
		if initialCount > 1 {
			defer l.wakeWaiters()
		}
	}
	l.freeCount.Store(freeCount)
	l.isFull.Store(freeCount <= 1)
	l.hasLongQueue.Store(response.HasLongPermitQueue)
	l.hasRequestQueue.Store(response.HasRequestQueue)
	now := l.table.platform.GetMonotonicTime()
	l.answerTime.Store(int64(now))
	var overloadEndTime time.Duration
	if response.HasLastingOverload {
		overloadEndTime = now + api.MaxPermitRequestDelay
	}
	l.overloadEndTime.Store(int64(overloadEndTime))
}

// observeCompletion records the response to a request that used a permit. If that renews the permit,
// the next waiter takes it, so the rate does not depend on the round trip of an AcquirePermits. If the
// loop has further room, more waiters follow.
func (l *remoteLoop) observeCompletion(permit api.Permit, response *api.Response, roundTrip time.Duration) {
	if l.useTime.Load() != 0 {
		l.useTime.Store(0)
		defer l.wakeRequester()
	}
	if permit == api.Permit_PERMIT_BORROWED && response.HasLongPermitQueue {
		if response.FreePermitCount == 0 {
			l.borrowTime.Store(int64(l.table.platform.GetMonotonicTime() + maxFreshWait))
		}
		return
	}
	l.observeWindow(response)
	factor := uint32(growthFactor)
	if roundTrip >= minDistantRoundTrip {
		factor *= growthFactor
	}
	switch count := min(response.FreePermitCount, factor); {
	case count == 0, count == 1 && roundTrip > maxRenewalRoundTrip && !response.HasRequestQueue:
	case l.fresh.count.Load() > 0:
		l.freeCount.Add(-int64(count))
		l.excess.recordGrants(count, l.table.platform.GetMonotonicTime())
		l.fresh.distributePermits(int64(count), api.Permit_PERMIT_ASSUMED)
	case count > 1 && l.stale.count.Load() > 0 && roundTrip > minStaleRoundTrip:
		// The room is a round trip old, so only grants raise the rate of stale calls.
		l.stale.distributePermits(1, api.Permit_PERMIT_ASSUMED)
	}
}

// wakeRequester lets the requester ask for the permits of the calls that have waited for a renewal.
func (l *remoteLoop) wakeRequester() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.requester != nil {
		l.requester.mailbox.Wake()
	}
}

// recordUse takes a call that has got a permit.
func (l *remoteLoop) recordUse() {
	if l.hasRequestQueue.Load() {
		l.useTime.Store(int64(l.table.platform.GetMonotonicTime()))
	}
}

// getRenewalDeadline returns until when callCount fresh calls wait for the response to a request in the loop's
// queue. That renews its permit, at no further cost to the node.
func (l *remoteLoop) getRenewalDeadline(callCount int, now time.Duration) time.Duration {
	useTime := time.Duration(l.useTime.Load())
	if useTime == 0 || callCount > maxRenewalWaiterCount || l.hasLastingOverload(now) {
		return 0
	}
	return useTime + maxSilence
}

// wakeWaiters lets the waiters of a loop whose loopCount is outdated move to their partitions' loops.
func (l *remoteLoop) wakeWaiters() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, w := range slices.Concat(l.stale.holders, l.stale.waiters, l.fresh.holders, l.fresh.waiters, l.batch.holders, l.batch.waiters) {
		if w.queue != nil {
			w.mailbox.Wake()
		}
	}
}

// takeFreePermit returns PERMIT_UNSPECIFIED if the caller must wait.
func (l *remoteLoop) takeFreePermit() api.Permit {
	if l.fresh.count.Load() == 0 && l.freeCount.Add(-1) >= 0 {
		l.recordUse()
		return api.Permit_PERMIT_ASSUMED
	}
	return api.Permit_PERMIT_UNSPECIFIED
}

// recordExcess records that a fresh call was not served.
func (l *remoteLoop) recordExcess(now time.Duration) {
	l.excessEndTime.Store(int64(now + maxFreshWait))
}

func (l *remoteLoop) hasLastingOverload(now time.Duration) bool {
	return int64(now) < l.overloadEndTime.Load()
}

// getFreshWait returns for how long the loop has held the fresh queue's AcquirePermits, or 0.
func (l *remoteLoop) getFreshWait(now time.Duration) time.Duration {
	return now - cmp.Or(time.Duration(l.freshTime.Load()), now)
}

// checkQueueLength refuses a new call, which may wait for maxWait, if the queue must stay short.
func (l *remoteLoop) checkQueueLength(now, maxWait time.Duration) (err error) {
	switch count := l.fresh.count.Load() + l.joiningCount.Load(); {
	// In a long queue, one waiter uses the client's turn. The others would only cost it their wakeups.
	case count > 0 && l.hasLongQueue.Load() && l.hasLastingOverload(now) && l.getFreshWait(now) >= silenceInterval:
		err = errLastingOverload
	case count > 0 && l.hasLongQueue.Load() && l.getFreshWait(now) > max(maxWait, silenceInterval):
		err = errLatePermit
	case count < shortQueueLength:
		return nil
	case l.hasLastingOverload(now) && l.isNewestFirst(now):
		err = errLastingOverload
	case l.excess.isLastingFor(maxWait, now):
		err = errLatePermit
	case l.table.waiterCount.Load() >= maxWaiterCount:
		err = errQueueFull
	default:
		return nil
	}
	l.recordExcess(now)
	l.countRefusal()
	return err
}

func (l *remoteLoop) countRefusal() {
	l.refusedCount.Add(1)
	l.table.refusalCount.Add(1)
}

func (l *remoteLoop) addWaiter(w *permitWaiter) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.joiningCount.Add(-1)
	l.table.waiterCount.Add(-1)
	oldest := l.fresh.waiters.findNext(false)
	switch {
	case w.isBatch:
		l.batch.pushWaiter(w)
	case w.joinTime >= w.staleTime:
		l.stale.pushWaiter(w)
	case l.takeFreePermit() != api.Permit_PERMIT_UNSPECIFIED:
		w.endWait(api.Permit_PERMIT_ASSUMED, nil)
	case oldest != nil && !w.hasOtherPermit && !l.isNewestFirst(w.joinTime) && w.joinTime-oldest.joinTime > w.deadline-w.joinTime:
		l.refuseWaiter(w, errLatePermit)
	default:
		l.fresh.pushWaiter(w)
	}
}

// isNewestFirst reports whether not all fresh calls can be served. The newest are then
// preferred, whose callers are the least likely to have given up.
func (l *remoteLoop) isNewestFirst(now time.Duration) bool {
	return int64(now) < l.excessEndTime.Load()
}

// cancelWait ends the wait of w with err, unless it has ended.
func (l *remoteLoop) cancelWait(w *permitWaiter, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if w.queue == nil {
		return
	}
	if errors.Is(err, errLatePermit) && !w.isBatch {
		l.recordExcess(w.deadline)
		l.countRefusal()
	}
	w.endWait(api.Permit_PERMIT_UNSPECIFIED, err)
}

// demoteStaleWaiters leaves the calls that have become stale to the spare capacity. A lasting
// overload has none and refuses them, in steps that do not occupy the client's processors.
// It returns the time of the next step.
func (l *remoteLoop) demoteStaleWaiters(now time.Duration) (nextTime time.Duration) {
	for _, list := range []*waiterList{&l.fresh.holders, &l.fresh.waiters, &l.stale.holders, &l.stale.waiters} {
		l.refuseExcessWaiters(list, now)
	}
	isLasting, advance := l.hasLastingOverload(now), time.Duration(0)
	if nextTime = math.MaxInt64; isLasting {
		advance = maxFreshWait - maxOverloadWait
	}
	for _, list := range []*waiterList{&l.fresh.holders, &l.fresh.waiters} {
		for w := list.findNext(false); w != nil; w = list.findNext(false) {
			if now < w.staleTime-advance {
				nextTime = min(nextTime, w.staleTime-advance)
				break
			}
			(*list)[0], *list = nil, (*list)[1:]
			l.recordExcess(now)
			w.leaveQueue()
			l.stale.pushWaiter(w)
		}
	}
	for count := 0; isLasting && l.stale.count.Load() > 0; count++ {
		if count == assumedPermitCount {
			return now
		}
		l.refuseWaiter(l.stale.findNext(false), errLastingOverload)
	}
	return nextTime
}

// refuseExcessWaiters ends some of the calls that have waited too long in an excess.
func (l *remoteLoop) refuseExcessWaiters(list *waiterList, now time.Duration) {
	for range assumedPermitCount {
		w := list.findNext(false)
		if w == nil {
			return
		}
		if maxWait := w.deadline - w.startTime; now-w.startTime < maxWait/excessWaitDivisor || !l.excess.isLastingFor(maxWait, now) {
			return
		}
		l.recordExcess(now)
		l.refuseWaiter(w, errLatePermit)
	}
}

func (l *remoteLoop) refuseWaiter(w *permitWaiter, err error) {
	l.countRefusal()
	w.endWait(api.Permit_PERMIT_UNSPECIFIED, err)
}

func (w *permitWaiter) endWait(permit api.Permit, err error) {
	if w.queue != nil && permit != api.Permit_PERMIT_UNSPECIFIED && !w.isBatch {
		w.queue.loop.recordUse()
	}
	w.leaveQueue()
	w.permit, w.err = permit, err
	w.isEnding.Store(true)
	w.mailbox.Wake()
	w.hasEnded.Store(true)
}

func (w *permitWaiter) leaveQueue() {
	if q := w.queue; q != nil {
		w.queue = nil
		q.count.Add(-1)
		q.loop.table.waiterCount.Add(-1)
	}
}

// findNext returns the oldest or the newest waiter, or nil.
func (list *waiterList) findNext(isNewest bool) *permitWaiter {
	for len(*list) > 0 {
		index, rest := 0, (*list)[1:]
		if isNewest {
			index, rest = len(*list)-1, (*list)[:len(*list)-1]
		}
		if w := (*list)[index]; w.queue != nil {
			return w
		}
		(*list)[index], *list = nil, rest
	}
	return nil
}

func (q *permitQueue) findNext(isNewest bool) *permitWaiter {
	if w := q.holders.findNext(isNewest); w != nil {
		return w
	}
	return q.waiters.findNext(isNewest)
}

func (q *permitQueue) pushWaiter(w *permitWaiter) {
	if w.queue = q; w.hasOtherPermit {
		index := sort.Search(len(q.holders), func(index int) bool { return q.holders[index].staleTime > w.staleTime })
		q.holders = slices.Insert(q.holders, index, w)
	} else {
		q.waiters = append(q.waiters, w)
	}
	l, isFirst := q.loop, q.count.Add(1) == 1
	if l.table.waiterCount.Add(1); !l.isRequesting {
		if l.isRequesting = true; w.joinTime-time.Duration(l.answerTime.Load()) > 2*maxFreshWait {
			// The client has not needed the loop since its last report.
			l.overloadEndTime.Store(0)
		}
		l.table.platform.Go(l.requestPermits)
	} else if isFirst && l.requester != nil {
		l.requester.mailbox.Wake()
	}
}

// distributePermits passes count permits to the next waiters.
func (q *permitQueue) distributePermits(count int64, permit api.Permit) {
	q.distributeInOrder(count, permit, false)
}

// distributeInOrder serves the oldest waiters first if isCompleteGrant. The loop has then granted
// a permit for each call that was waiting, and later calls would take those of the oldest each time.
func (q *permitQueue) distributeInOrder(count int64, permit api.Permit, isCompleteGrant bool) {
	l := q.loop
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.table.platform.GetMonotonicTime()
	l.demoteStaleWaiters(now)
	for isNewestFirst := q == &l.fresh && !isCompleteGrant && l.isNewestFirst(now); count > 0 && q.count.Load() > 0; count-- {
		q.findNext(isNewestFirst).endWait(permit, nil)
	}
	if count > 0 && q == &l.fresh {
		// The next call may assume one. The node's window soon stops counting an unused grant.
		l.freeCount.Store(max(l.freeCount.Load(), 1))
	}
}
