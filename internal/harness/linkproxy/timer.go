package linkproxy

import (
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer wakes goroutines within microseconds of their deadlines. The timers
// of an idle Go runtime are up to 1 ms late, which would double a delay of 1 ms.
type preciseTimer struct {
	descriptor int
	file       *os.File

	mutex sync.Mutex
	// waiters is sorted by deadline, and the descriptor is armed for the first.
	waiters  []waiter
	isClosed bool
}

type waiter struct {
	deadline time.Time
	expired  chan struct{}
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &preciseTimer{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// sleepUntil returns at deadline, or when the timer is closed.
func (t *preciseTimer) sleepUntil(deadline time.Time) {
	t.mutex.Lock()
	if t.isClosed || time.Until(deadline) <= 0 {
		t.mutex.Unlock()
		return
	}
	expired := make(chan struct{})
	index := t.countWaitersBefore(deadline)
	t.waiters = slices.Insert(t.waiters, index, waiter{deadline, expired})
	if index == 0 {
		t.armDescriptor()
	}
	t.mutex.Unlock()
	<-expired
}

func (t *preciseTimer) countWaitersBefore(deadline time.Time) int {
	index, _ := slices.BinarySearchFunc(t.waiters, deadline, func(w waiter, target time.Time) int { return w.deadline.Compare(target) })
	return index
}

func (t *preciseTimer) armDescriptor() {
	// A value of 0 would disarm it.
	delay := max(time.Until(t.waiters[0].deadline), time.Nanosecond)
	// The call fails only for an invalid descriptor or value.
	_ = unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(delay.Nanoseconds())}, nil)
}

// serveWaiters runs until the timer is closed.
func (t *preciseTimer) serveWaiters() {
	var expirationCount [8]byte
	for {
		if _, err := t.file.Read(expirationCount[:]); err != nil {
			return
		}
		t.mutex.Lock()
		t.wakeWaiters(t.countWaitersBefore(time.Now()))
		if len(t.waiters) > 0 {
			t.armDescriptor()
		}
		t.mutex.Unlock()
	}
}

func (t *preciseTimer) wakeWaiters(count int) {
	for _, waiter := range t.waiters[:count] {
		close(waiter.expired)
	}
	t.waiters = slices.Delete(t.waiters, 0, count)
}

func (t *preciseTimer) close() {
	t.mutex.Lock()
	t.isClosed = true
	t.wakeWaiters(len(t.waiters))
	t.mutex.Unlock()
	t.file.Close()
}
