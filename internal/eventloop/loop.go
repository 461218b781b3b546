// Package eventloop runs callbacks and timers one at a time.
//
// A Loop has no goroutine or clock of its own. Run drives it in production and
// the simulator calls RunTurn, so the code on a loop is the same in both.
package eventloop

import (
	"container/heap"
	"context"
	"math"
	"sync"
	"time"
)

// NoDeadline is the deadline of a loop without timers.
const NoDeadline = time.Duration(math.MaxInt64)

// maxTurnCallbacks bounds a turn, so that output leaves at short intervals
// while the loop has a backlog.
const maxTurnCallbacks = 512

// Loop is a queue of callbacks and timers. Post, GetBacklog and ReadClock are safe for
// concurrent use; all other methods must be called on the loop.
type Loop struct {
	clock func() time.Duration
	wake  func()

	mutex sync.Mutex
	queue []func()
	// queueTime is when the first callback of queue was posted.
	queueTime time.Duration
	// backlog counts the callbacks in queue and running.
	backlog int

	running       []func()
	runningIndex  int
	runningTime   time.Duration
	now           time.Duration
	timers        timerHeap
	timerSequence uint64
	endTurn       func()
	// observeCallback may be nil.
	observeCallback func()
}

// New returns a loop that reads the monotonic time from clock. It calls wake,
// on the poster's goroutine, when a callback is posted to an empty queue.
func New(clock func() time.Duration, wake func()) *Loop {
	return &Loop{clock: clock, wake: wake, now: clock(), endTurn: func() {}}
}

// SetEndTurn registers the function that ends every turn. It lets the owner
// batch the output of all callbacks in the turn.
func (l *Loop) SetEndTurn(endTurn func()) { l.endTurn = endTurn }

// SetCallbackObserver registers a function that precedes every callback and timer.
// The simulator advances its clock in it.
func (l *Loop) SetCallbackObserver(observe func()) { l.observeCallback = observe }

func (l *Loop) runCallback(callback func()) {
	if l.observeCallback != nil {
		l.observeCallback()
	}
	callback()
}

// Post queues callback.
func (l *Loop) Post(callback func()) {
	l.mutex.Lock()
	wasEmpty := len(l.queue) == 0
	if wasEmpty {
		l.queueTime = l.clock()
	}
	l.queue = append(l.queue, callback)
	l.backlog++
	l.mutex.Unlock()
	if wasEmpty {
		l.wake()
	}
}

// GetBacklog returns the number of posted callbacks whose turn has not ended.
func (l *Loop) GetBacklog() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.backlog
}

// Now returns the monotonic time at which the current turn began.
func (l *Loop) Now() time.Duration { return l.now }

// ReadClock returns the current monotonic time.
func (l *Loop) ReadClock() time.Duration { return l.clock() }

// GetQueueDelay returns an upper bound on how long the callbacks of the current
// turn were queued.
func (l *Loop) GetQueueDelay() time.Duration { return max(0, l.now-l.runningTime) }

// After runs callback once, after delay. A timer cannot be cancelled: its
// callback checks whether it still applies.
func (l *Loop) After(delay time.Duration, callback func()) {
	l.timerSequence++
	heap.Push(&l.timers, timer{l.now + delay, l.timerSequence, callback})
}

// RunTurn runs queued callbacks, due timers and the end-of-turn function. It
// returns the time of the next turn, unless wake is called earlier.
func (l *Loop) RunTurn() (deadline time.Duration) {
	if l.runningIndex == len(l.running) {
		clear(l.running)
		l.mutex.Lock()
		l.running, l.queue, l.runningIndex, l.runningTime = l.queue, l.running[:0], 0, l.queueTime
		l.mutex.Unlock()
	}
	l.now = l.clock()
	callbacks := l.running[l.runningIndex:min(len(l.running), l.runningIndex+maxTurnCallbacks)]
	if len(callbacks) == 0 {
		l.runningTime = l.now
	}
	l.runningIndex += len(callbacks)
	for _, callback := range callbacks {
		l.runCallback(callback)
	}
	for len(l.timers) > 0 && l.timers[0].deadline <= l.now {
		l.runCallback(heap.Pop(&l.timers).(timer).callback)
	}
	l.endTurn()

	l.mutex.Lock()
	l.backlog -= len(callbacks)
	hasBacklog := l.backlog > 0
	l.mutex.Unlock()
	switch {
	case hasBacklog:
		return l.now
	case len(l.timers) > 0:
		return l.timers[0].deadline
	}
	return NoDeadline
}

// Run drives the loop in real time until ctx ends. wakeups has a buffer of one
// and receives a non-blocking send from the loop's wake function.
func (l *Loop) Run(ctx context.Context, wakeups <-chan struct{}) {
	alarm := time.NewTimer(NoDeadline)
	defer alarm.Stop()
	alarmDeadline := NoDeadline
	for ctx.Err() == nil {
		deadline := l.RunTurn()
		if deadline <= l.now {
			continue
		}
		if deadline < alarmDeadline {
			alarm.Reset(deadline - l.clock())
			alarmDeadline = deadline
		}
		select {
		case <-wakeups:
		case <-alarm.C:
			alarmDeadline = NoDeadline
		case <-ctx.Done():
		}
	}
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
