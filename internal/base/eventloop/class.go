package eventloop

import "time"

// Class is the priority of a callback. A class runs ahead of all later ones, except
// that each has a guaranteed share of a busy loop's time. Callbacks keep their order
// only within a class. See journal/scheduler.md.
type Class int

const (
	// ClassUrgent is work that keeps a quorum or releases locks.
	ClassUrgent Class = iota
	// ClassStarted is the requests of transactions that may hold locks.
	ClassStarted
	// ClassNew is the requests that start a transaction or a read.
	ClassNew
	// ClassSingle is the requests that start a transaction without another one. Nothing holds a lock while they wait.
	ClassSingle
	// ClassBulk is work that is large or that no client waits for. Beyond its share, it
	// runs whenever the loop would be idle. A callback should take about a millisecond.
	ClassBulk
	classCount
)

// shareDivisors holds, for each class but the first, the inverse of its guaranteed share.
// Those of ClassNew and ClassSingle are below the first request's part of a transaction's work, so the loop
// never starts more transactions than it finishes.
var shareDivisors = [classCount]time.Duration{ClassStarted: 4, ClassNew: 16, ClassSingle: 32, ClassBulk: 5}

type queuedCallback struct {
	run      func()
	postTime time.Duration
}

// inbox is the part of a class's queue that other goroutines see.
type inbox struct {
	callbacks []queuedCallback
	// backlog also counts the callbacks in the runQueue, until their turn ends.
	backlog int
	// oldestTime is when the first callback of the backlog was posted.
	oldestTime time.Duration
}

// runQueue is the part of a class's queue that belongs to the loop.
type runQueue struct {
	callbacks []queuedCallback
	// nextIndex is the index of the first callback that has not run.
	nextIndex int
	// credit is the time that the class's share still entitles it to. It is negative after
	// a callback that took longer.
	credit time.Duration
}

func (q *runQueue) getLength() int { return len(q.callbacks) - q.nextIndex }

// takeCallbacks moves the callbacks of source to the end of q.
func (q *runQueue) takeCallbacks(source *inbox) {
	if q.getLength() == 0 {
		q.callbacks, source.callbacks, q.nextIndex = source.callbacks, q.callbacks[:0], 0
		return
	}
	if q.nextIndex > q.getLength() {
		length := copy(q.callbacks, q.callbacks[q.nextIndex:])
		clear(q.callbacks[length:])
		q.callbacks, q.nextIndex = q.callbacks[:length], 0
	}
	q.callbacks = append(q.callbacks, source.callbacks...)
	clear(source.callbacks)
	source.callbacks = source.callbacks[:0]
}

func (q *runQueue) popCallback() queuedCallback {
	first := q.callbacks[q.nextIndex]
	q.callbacks[q.nextIndex] = queuedCallback{}
	q.nextIndex++
	return first
}

// addCredit repays the class's debt, but saves nothing for a class without work.
func (q *runQueue) addCredit(share time.Duration) {
	if q.credit += share; q.getLength() == 0 {
		q.credit = min(q.credit, 0)
	}
}
