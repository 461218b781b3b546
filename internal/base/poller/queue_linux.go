package poller

import (
	"errors"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// internalKey marks the events of the signal and the timer.
	internalKey = -1
	// yieldInterval is how long a worker runs turns before it lets the runtime poll for other goroutines.
	yieldInterval = time.Millisecond
)

// eventBuffer receives the result of one poll.
type eventBuffer [maxEventCount]unix.EpollEvent

// eventQueue is an epoll instance. Its system calls never block, so they bypass the
// scheduler's accounting, which would wake the runtime's monitor thread.
type eventQueue struct {
	descriptor, signalDescriptor, timerDescriptor int
}

func newEventQueue() (*eventQueue, error) {
	descriptor, queueErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	signalDescriptor, signalErr := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	timerDescriptor, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err := errors.Join(queueErr, signalErr, timerErr); err != nil {
		return nil, err
	}
	// Both are edge-triggered, so their counters need not be read.
	event := &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: internalKey}
	return &eventQueue{descriptor: descriptor, signalDescriptor: signalDescriptor, timerDescriptor: timerDescriptor}, errors.Join(
		unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, signalDescriptor, event), unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, timerDescriptor, event))
}

func (q *eventQueue) addSocket(descriptor int) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(q.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}))
}

func (q *eventQueue) removeSocket(descriptor int) {
	requireSuccess("remove a socket", unix.EpollCtl(q.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil))
}

// signal causes one event.
func (q *eventQueue) signal() { incrementCounter(uintptr(q.signalDescriptor)) }

// incrementCounter writes to an eventfd. That fails only after 2^64 calls.
func incrementCounter(descriptor uintptr) {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

// setTimer causes one event after delay, which must be positive. It replaces the previous timer.
func (q *eventQueue) setTimer(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(q.timerDescriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno != 0 {
		requireSuccess("set the timer", errno)
	}
}

// appendReadyKeys appends the descriptors of the sockets that have input, without waiting.
func (q *eventQueue) appendReadyKeys(keys []int32, events *eventBuffer) []int32 {
	eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(q.descriptor), uintptr(unsafe.Pointer(events)), maxEventCount, 0, 0, 0)
	if errno != 0 {
		requireSuccess("read events", errno)
	}
	for _, event := range events[:eventCount] {
		if event.Fd != internalKey {
			keys = append(keys, event.Fd)
		}
	}
	return keys
}

func (q *eventQueue) closeSources() error {
	return errors.Join(unix.Close(q.signalDescriptor), unix.Close(q.timerDescriptor))
}

// GetEventDescriptor returns an eventfd with which the kernel can signal w.
func (w *Waiter) GetEventDescriptor() int { return w.queue.signalDescriptor }

// sleepOnProcessor sleeps without releasing the caller's processor. The runtime's preemption
// signal interrupts the system call, so it delays no garbage collection.
func sleepOnProcessor(duration time.Duration) {
	for endTime := time.Now().Add(duration); duration > 0; duration = time.Until(endTime) {
		timeout := unix.NsecToTimespec(int64(duration))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	}
}
