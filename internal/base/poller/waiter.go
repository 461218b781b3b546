package poller

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// MaxDescriptorsPerQueue bounds the descriptors of one event queue. A Poller, each of its workers and a Waiter have one queue.
const MaxDescriptorsPerQueue = 3

// Waiter suspends one goroutine like a condition variable, but its Signal wakes no further thread.
type Waiter struct {
	queue  *eventQueue
	file   *os.File
	raw    syscall.RawConn
	events eventBuffer
	// isDone is the argument of checkQueue, which is bound once to spare an allocation.
	isDone     func() bool
	checkQueue func(uintptr) bool
	// checkYield is the same for Yield, and hasYielded its state.
	checkYield func(uintptr) bool
	hasYielded bool

	// poller is set by JoinPoller, and task while Run is active.
	poller atomic.Pointer[Poller]
	task   atomic.Pointer[Reader]
	// isResumedDirectly is set if the queue had no part in the latest resumption of task.
	isResumedDirectly atomic.Bool
}

// NewWaiter returns a Waiter, which must be closed.
func NewWaiter() (*Waiter, error) {
	queue, err := newEventQueue()
	if err != nil {
		return nil, fmt.Errorf("create an event queue: %w", err)
	}
	w := &Waiter{queue: queue}
	w.checkQueue = func(uintptr) bool {
		queue.appendReadyKeys(nil, &w.events)
		return w.isDone()
	}
	w.checkYield = func(uintptr) bool {
		if w.hasYielded = !w.hasYielded; w.hasYielded {
			queue.signal()
		}
		return !w.hasYielded
	}
	w.file, w.raw, err = registerDescriptor(queue.descriptor, "event queue")
	return w, err
}

// Run returns after body, which is the only caller of WaitUntil meanwhile.
func (w *Waiter) Run(body func()) {
	task, ended := &Reader{socket: w.raw}, make(chan struct{})
	w.task.Store(task)
	task.Start(func() {
		body()
		task.LeaveLoop()
		w.task.Store(nil)
		close(ended)
	})
	<-ended
}

// JoinPoller makes the body of Run a task of p from its next WaitUntil on, so that it and the loops
// wake each other without a system call or a second thread. p must be running, and outlast Run. A body
// that blocks holds up one worker, as a loop does.
func (w *Waiter) JoinPoller(p *Poller) { w.poller.Store(p) }

// Signal makes WaitUntil call isDone again. Any goroutine may call it before Close.
func (w *Waiter) Signal() {
	if task := w.task.Load(); task != nil && task.isWaiting.CompareAndSwap(true, false) {
		w.isResumedDirectly.Store(true)
		task.poller.queueReader(task)
	} else {
		w.queue.signal()
	}
}

// SignalAfter is a Signal after delay, which must be positive. It replaces the previous one.
func (w *Waiter) SignalAfter(delay time.Duration) { w.queue.setTimer(delay) }

// WaitUntil calls isDone at once and after each signal, until it returns true.
func (w *Waiter) WaitUntil(isDone func() bool) {
	task, p := w.task.Load(), w.poller.Load()
	if task == nil || p == nil {
		w.isDone = isDone
		requireSuccess("wait for a signal", w.raw.Read(w.checkQueue))
		return
	}
	if task.poller == nil {
		task.poller = p
	}
	for !isDone() {
		requireSuccess("wait for a signal", task.WaitForInput())
		if !w.isResumedDirectly.Swap(false) {
			w.queue.appendReadyKeys(nil, &w.events)
		}
	}
}

// Yield returns once the runtime has polled the network, which it otherwise does only every 10 ms
// while all processors are busy.
func (w *Waiter) Yield() { requireSuccess("yield", w.raw.Read(w.checkYield)) }

// Close releases the descriptors.
func (w *Waiter) Close() error { return errors.Join(w.file.Close(), w.queue.closeSources()) }
