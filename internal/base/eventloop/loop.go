package eventloop

import (
	"container/heap"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// NoDeadline is the deadline of a loop without timers.
const NoDeadline = time.Duration(math.MaxInt64)

const (
	// maxTurnCallbacks bounds a turn, so that output leaves, and urgent input is seen, at
	// short intervals while the loop has a backlog. Unlike a duration, it spreads the cost of
	// ending a turn equally on a slow machine. maxTurnDuration ends a turn of long callbacks.
	maxTurnCallbacks = 512
	maxTurnDuration  = 10 * time.Millisecond
	// bulkTurnDuration is how long a turn starts bulk callbacks, for which all input waits.
	bulkTurnDuration = 500 * time.Microsecond
	// preemptedShareDivisor divides the shares of a turn that calls PreemptRequests.
	preemptedShareDivisor = 8
)

// Loop schedules callbacks and timers. Post, Schedule, GetBacklog, GetClassDelay and
// ReadClock are safe for concurrent use; all other methods must be called on the loop.
type Loop struct {
	clock func() time.Duration
	wake  func()

	mutex   sync.Mutex
	inboxes [classCount]inbox
	// backlog is the sum over inboxes. It changes only under the mutex.
	backlog atomic.Int64

	queues [classCount]runQueue
	// now is the start of the turn, and callbackTime that of the running or next callback.
	now, callbackTime time.Duration
	queueDelay        time.Duration
	timers            timerHeap
	timerSequence     uint64
	endTurn           func()
	// maxSingleCount is the argument of LimitSingleCallbacks.
	maxSingleCount int
	// observeCallback and isOtherWorkNext may be nil.
	observeCallback func()
	isOtherWorkNext func() bool
	// isOutputDeferred is the result of DeferOutput in this turn, and wasOutputDeferred that in the previous one.
	isOutputDeferred, wasOutputDeferred bool
	// isPreempted is set from PreemptRequests until the end of the turn.
	isPreempted bool
}

// New returns a loop that reads the monotonic time from clock. It calls wake,
// on the poster's goroutine, when a callback is posted to a loop without a backlog.
func New(clock func() time.Duration, wake func()) *Loop {
	return &Loop{clock: clock, wake: wake, now: clock(), endTurn: func() {}, maxSingleCount: maxTurnCallbacks}
}

// SetEndTurn registers the function that ends every turn. It lets the owner
// batch the output of all callbacks in the turn.
func (l *Loop) SetEndTurn(endTurn func()) { l.endTurn = endTurn }

// LimitSingleCallbacks lets each later turn run count callbacks of ClassSingle, unless their share needs more.
// The others run in the turns that follow at once, behind the work that has become ready meanwhile.
func (l *Loop) LimitSingleCallbacks(count int) { l.maxSingleCount = count }

// SetCallbackObserver registers a function that precedes every callback and timer.
// The simulator advances its clock in it.
func (l *Loop) SetCallbackObserver(observe func()) { l.observeCallback = observe }

// SetSharingCheck registers a function that reports whether brief work of other loops would run
// between this turn and the next one.
func (l *Loop) SetSharingCheck(isOtherWorkNext func() bool) { l.isOtherWorkNext = isOtherWorkNext }

// DeferOutput reports whether the end of this turn should leave its connections unflushed, so that
// other loops add their messages to the same packets. Another turn then follows at once, in which it reports false.
func (l *Loop) DeferOutput() bool {
	l.isOutputDeferred = !l.wasOutputDeferred && l.isOtherWorkNext != nil && l.isOtherWorkNext()
	return l.isOutputDeferred
}

func (l *Loop) runCallback(callback func()) {
	if l.observeCallback != nil {
		l.observeCallback()
	}
	callback()
}

// Post queues callback in ClassUrgent.
func (l *Loop) Post(callback func()) { l.Schedule(ClassUrgent, callback) }

// Schedule queues callback in class. It runs in a later turn.
func (l *Loop) Schedule(class Class, callback func()) {
	postTime := l.clock()
	l.mutex.Lock()
	wasIdle, target := l.backlog.Add(1) == 1, &l.inboxes[class]
	if target.backlog++; target.backlog == 1 {
		target.oldestTime = postTime
	}
	target.callbacks = append(target.callbacks, queuedCallback{callback, postTime})
	l.mutex.Unlock()
	if wasIdle {
		l.wake()
	}
}

// GetBacklog returns the number of posted callbacks whose turn has not ended.
func (l *Loop) GetBacklog() int { return int(l.backlog.Load()) }

// GetClassDelay returns the age of the oldest callback of class whose turn has not ended,
// or 0 without one.
func (l *Loop) GetClassDelay(class Class) time.Duration {
	now := l.clock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.inboxes[class].backlog == 0 {
		return 0
	}
	return max(0, now-l.inboxes[class].oldestTime)
}

// ChargeBulk counts duration against the share of ClassBulk. It is for bulk work that
// cannot be postponed, such as applying a committed entry. The resulting debt is at most a
// turn, so the entries of other nodes cannot starve this loop's own bulk callbacks.
func (l *Loop) ChargeBulk(duration time.Duration) {
	bulk := &l.queues[ClassBulk]
	bulk.credit = min(bulk.credit, max(bulk.credit-duration, -maxTurnDuration))
}

// PreemptRequests leaves the later classes only an eighth of their shares of this turn. It is for a callback
// of ClassUrgent whose work serves their requests sooner than they would be by running.
func (l *Loop) PreemptRequests() { l.isPreempted = true }

// Now returns the monotonic time at which the current turn began.
func (l *Loop) Now() time.Duration { return l.now }

// ReadClock returns the current monotonic time.
func (l *Loop) ReadClock() time.Duration { return l.clock() }

// IsTurnOver reports whether the running callback should leave the rest of its work to later turns.
func (l *Loop) IsTurnOver() bool { return l.clock()-l.now >= maxTurnDuration }

// GetQueueDelay returns how long the running callback, or the turn's last one, was queued
// before the turn.
func (l *Loop) GetQueueDelay() time.Duration { return l.queueDelay }

// After runs callback once, after delay. A timer cannot be cancelled: its
// callback checks whether it still applies.
func (l *Loop) After(delay time.Duration, callback func()) {
	l.timerSequence++
	heap.Push(&l.timers, timer{l.now + delay, l.timerSequence, callback})
}

// RunTurn runs queued callbacks, due timers and the end-of-turn function. It
// returns the time of the next turn, unless wake is called earlier.
//
// Bulk callbacks have turns of their own, so they never hold back the output of others.
func (l *Loop) RunTurn() (deadline time.Duration) {
	l.mutex.Lock()
	for class := range l.queues {
		l.queues[class].takeCallbacks(&l.inboxes[class])
	}
	l.mutex.Unlock()
	l.now = l.clock()
	l.callbackTime, l.queueDelay = l.now, 0
	l.isOutputDeferred, l.wasOutputDeferred = false, l.isOutputDeferred
	// Deferred output must not wait for a bulk turn.
	isBulk := l.selectBulkTurn() && !l.wasOutputDeferred
	if isBulk {
		l.runClass(ClassBulk, l.now+bulkTurnDuration, maxTurnCallbacks)
	} else {
		l.runForeground()
	}
	l.runTimers()
	l.endTurn()

	switch {
	case l.recordTurn(isBulk) > 0 || l.isOutputDeferred:
		return l.now
	case len(l.timers) > 0:
		return l.timers[0].deadline
	}
	return NoDeadline
}

// runTimers runs due timers for up to maxTurnDuration. The others remain due.
func (l *Loop) runTimers() {
	for endTime := l.callbackTime + maxTurnDuration; len(l.timers) > 0 && l.timers[0].deadline <= l.now && l.callbackTime < endTime; {
		l.runCallback(heap.Pop(&l.timers).(timer).callback)
		l.callbackTime = l.clock()
	}
}

// selectBulkTurn reports whether ClassBulk has work, and either credit or an idle loop.
func (l *Loop) selectBulkTurn() bool {
	bulk := &l.queues[ClassBulk]
	if l.queues[ClassUrgent].getLength()+l.queues[ClassStarted].getLength()+l.queues[ClassNew].getLength()+l.queues[ClassSingle].getLength() == 0 {
		// Idle time is free, so earlier use of it is no debt.
		bulk.credit = 0
		return bulk.getLength() > 0
	}
	return bulk.getLength() > 0 && bulk.credit > 0
}

// runForeground serves the classes in order until the turn is over, and then those whose
// share that has not covered.
func (l *Loop) runForeground() {
	remainingCount := maxTurnCallbacks
	for class := ClassUrgent; class < ClassBulk; class++ {
		queue := &l.queues[class]
		count := min(remainingCount, queue.getLength())
		if class == ClassSingle {
			count = min(count, l.maxSingleCount)
		}
		if remainingCount -= count; l.isPreempted {
			count = 0
		}
		// Time that the earlier classes leave counts towards the share, but causes no debt.
		queue.credit -= min(l.runClass(class, l.now+maxTurnDuration, count), max(queue.credit, 0))
		queue.credit -= l.runClass(class, l.callbackTime+queue.credit, maxTurnCallbacks)
	}
}

// runClass starts up to maxCount callbacks of class until endTime.
func (l *Loop) runClass(class Class, endTime time.Duration, maxCount int) (usedTime time.Duration) {
	queue, startTime := &l.queues[class], l.callbackTime
	for count := min(maxCount, queue.getLength()); count > 0 && l.callbackTime < endTime; count-- {
		callback := queue.popCallback()
		l.queueDelay = max(0, l.now-callback.postTime)
		l.runCallback(callback.run)
		l.callbackTime = l.clock()
	}
	return l.callbackTime - startTime
}

// recordTurn divides the turn's duration into shares, and publishes the remaining backlog.
func (l *Loop) recordTurn(isBulk bool) (backlog int) {
	duration := l.clock() - l.now
	if isBulk {
		l.queues[ClassBulk].credit -= duration
	}
	if l.isPreempted {
		duration, l.isPreempted = duration/preemptedShareDivisor, false
	}
	for class := ClassStarted; class < classCount; class++ {
		l.queues[class].addCredit(duration / shareDivisors[class])
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for class := range l.queues {
		queue, published := &l.queues[class], &l.inboxes[class]
		published.backlog = queue.getLength() + len(published.callbacks)
		backlog += published.backlog
		if queue.getLength() > 0 {
			published.oldestTime = queue.callbacks[queue.nextIndex].postTime
		} else if published.backlog > 0 {
			published.oldestTime = published.callbacks[0].postTime
		}
	}
	l.backlog.Store(int64(backlog))
	return backlog
}

type timer struct {
	deadline time.Duration
	sequence uint64
	callback func()
}

type timerHeap []timer

func (h timerHeap) Len() int      { return len(h) }
func (h timerHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *timerHeap) Push(x any)   { *h = append(*h, x.(timer)) }

func (h timerHeap) Less(i, j int) bool {
	return h[i].deadline < h[j].deadline || h[i].deadline == h[j].deadline && h[i].sequence < h[j].sequence
}

func (h *timerHeap) Pop() any {
	index := len(*h) - 1
	last := (*h)[index]
	(*h)[index] = timer{}
	*h = (*h)[:index]
	return last
}
