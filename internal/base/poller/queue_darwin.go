package poller

import (
	"errors"
	"math"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// yieldInterval disables yielding, since a kqueue with pending events may not report a further one.
const yieldInterval = time.Duration(math.MaxInt64)

// eventBuffer receives the result of one poll.
type eventBuffer [maxEventCount]unix.Kevent_t

// eventQueue is a kqueue.
type eventQueue struct {
	descriptor int
}

func newEventQueue() (*eventQueue, error) {
	descriptor, err := unix.Kqueue()
	if err != nil {
		return nil, err
	}
	q := &eventQueue{descriptor: descriptor}
	return q, q.applyChange(unix.Kevent_t{Filter: unix.EVFILT_USER, Flags: unix.EV_ADD | unix.EV_CLEAR})
}

// callKevent does not wait for events.
func (q *eventQueue) callKevent(changes, events []unix.Kevent_t) (eventCount int, err error) {
	for {
		if eventCount, err = unix.Kevent(q.descriptor, changes, events, &unix.Timespec{}); !errors.Is(err, unix.EINTR) {
			return eventCount, os.NewSyscallError("kevent", err)
		}
	}
}

func (q *eventQueue) applyChange(change unix.Kevent_t) error {
	_, err := q.callKevent([]unix.Kevent_t{change}, nil)
	return err
}

func (q *eventQueue) addSocket(descriptor int) error {
	return q.applyChange(unix.Kevent_t{Ident: uint64(descriptor), Filter: unix.EVFILT_READ, Flags: unix.EV_ADD})
}

func (q *eventQueue) removeSocket(descriptor int) {
	requireSuccess("remove a socket", q.applyChange(unix.Kevent_t{Ident: uint64(descriptor), Filter: unix.EVFILT_READ, Flags: unix.EV_DELETE}))
}

// signal causes one event.
func (q *eventQueue) signal() {
	requireSuccess("signal", q.applyChange(unix.Kevent_t{Filter: unix.EVFILT_USER, Fflags: unix.NOTE_TRIGGER}))
}

// setTimer causes one event after delay, which must be positive. It replaces the previous timer.
func (q *eventQueue) setTimer(delay time.Duration) {
	requireSuccess("set the timer", q.applyChange(unix.Kevent_t{Filter: unix.EVFILT_TIMER, Flags: unix.EV_ADD | unix.EV_ONESHOT, Fflags: unix.NOTE_NSECONDS, Data: int64(delay)}))
}

// appendReadyKeys appends the descriptors of the sockets that have input, without waiting.
func (q *eventQueue) appendReadyKeys(keys []int32, events *eventBuffer) []int32 {
	eventCount, err := q.callKevent(nil, events[:])
	requireSuccess("read events", err)
	for _, event := range events[:eventCount] {
		if event.Filter == unix.EVFILT_READ {
			keys = append(keys, int32(event.Ident))
		}
	}
	return keys
}

func (q *eventQueue) closeSources() error { return nil }

// sleepOnProcessor releases the processor on macOS, which has no raw system calls.
func sleepOnProcessor(duration time.Duration) { time.Sleep(duration) }
