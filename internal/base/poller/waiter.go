package poller

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
)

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

// Signal makes WaitUntil call isDone again. Any goroutine may call it before Close.
func (w *Waiter) Signal() { w.queue.signal() }

// SignalAfter is a Signal after delay, which must be positive. It replaces the previous one.
func (w *Waiter) SignalAfter(delay time.Duration) { w.queue.setTimer(delay) }

// WaitUntil calls isDone at once and after each signal, until it returns true.
func (w *Waiter) WaitUntil(isDone func() bool) {
	w.isDone = isDone
	requireSuccess("wait for a signal", w.raw.Read(w.checkQueue))
}

// Yield returns once the runtime has polled the network, which it otherwise does only every 10 ms
// while all processors are busy.
func (w *Waiter) Yield() { requireSuccess("yield", w.raw.Read(w.checkYield)) }

// Close releases the descriptors.
func (w *Waiter) Close() error { return errors.Join(w.file.Close(), w.queue.closeSources()) }
