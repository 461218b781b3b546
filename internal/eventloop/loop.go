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

// These bound a turn, so that output leaves at short intervals while the loop has a
// backlog. A request causes several other callbacks, which must keep up.
const (
	maxTurnCallbacks = 512
	maxTurnRequests  = 128
)

// Loop is a queue of callbacks and timers. Post, PostRequest and GetBacklog are
// safe for concurrent use; all other methods must be called on the loop.
type Loop struct {
	clock func() time.Duration
	wake  func()

	mutex               sync.Mutex
	callbacks, requests queue
	// backlog counts the posted callbacks and requests whose turn has not ended.
	backlog int

	now           time.Duration
	timers        timerHeap
	timerSequence uint64
	endTurn       func()
}

// New returns a loop that reads the monotonic time from clock. It calls wake,
// on the poster's goroutine, when a callback is posted to an empty queue.
func New(clock func() time.Duration, wake func()) *Loop {
	return &Loop{clock: clock, wake: wake, now: clock(), endTurn: func() {}}
}

// SetEndTurn registers the function that ends every turn. It lets the owner
// batch the output of all callbacks in the turn.
func (l *Loop) SetEndTurn(endTurn func()) { l.endTurn = endTurn }

// Post queues callback.
func (l *Loop) Post(callback func()) { l.enqueue(&l.callbacks, callback) }

// PostRequest queues a callback that starts new work. Those of Post overtake it, so
// a backlog of requests does not delay the work in progress.
func (l *Loop) PostRequest(callback func()) { l.enqueue(&l.requests, callback) }

func (l *Loop) enqueue(q *queue, callback func()) {
	l.mutex.Lock()
	wasEmpty := len(q.posted) == 0
	if wasEmpty {
		q.postTime = l.clock()
	}
	q.posted = append(q.posted, callback)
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

// GetQueueDelay returns an upper bound on how long the callbacks of the current
// turn were queued.
func (l *Loop) GetQueueDelay() time.Duration {
	return max(l.callbacks.delay, l.requests.delay)
}

// After runs callback once, after delay. A timer cannot be cancelled: its
// callback checks whether it still applies.
func (l *Loop) After(delay time.Duration, callback func()) {
	l.timerSequence++
	heap.Push(&l.timers, timer{l.now + delay, l.timerSequence, callback})
}

// RunTurn runs queued callbacks, due timers and the end-of-turn function. It
// returns the time of the next turn, unless wake is called earlier.
func (l *Loop) RunTurn() (deadline time.Duration) {
	l.mutex.Lock()
	l.now = l.clock()
	callbacks, requests := l.callbacks.takeBatch(maxTurnCallbacks, l.now), l.requests.takeBatch(maxTurnRequests, l.now)
	l.mutex.Unlock()
	for _, batch := range [...][]func(){callbacks, requests} {
		for _, callback := range batch {
			callback()
		}
		clear(batch)
	}
	for len(l.timers) > 0 && l.timers[0].deadline <= l.now {
		heap.Pop(&l.timers).(timer).callback()
	}
	l.endTurn()

	l.mutex.Lock()
	l.backlog -= len(callbacks) + len(requests)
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

// queue is a first-in, first-out queue with two buffers.
type queue struct {
	// posted follows taken[takenIndex:]. The times are those of their first callbacks.
	posted, taken       []func()
	postTime, takenTime time.Duration
	takenIndex          int
	// delay bounds how long the latest batch was queued.
	delay time.Duration
}

func (q *queue) takeBatch(maxCount int, now time.Duration) []func() {
	if q.takenIndex == len(q.taken) {
		q.taken, q.posted, q.takenIndex, q.takenTime = q.posted, q.taken[:0], 0, q.postTime
	}
	batch := q.taken[q.takenIndex:min(len(q.taken), q.takenIndex+maxCount)]
	if q.takenIndex, q.delay = q.takenIndex+len(batch), 0; len(batch) > 0 {
		q.delay = now - q.takenTime
	}
	return batch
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
