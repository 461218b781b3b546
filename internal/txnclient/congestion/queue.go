package congestion

import (
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/platform"
)

const (
	// maxFreshWait is how long a call waits before it is stale. A fresh call can still commit within a second.
	maxFreshWait = 500 * time.Millisecond
	// lastingFactor times a call's fresh wait is the age of the queue from which an excess is lasting for it.
	lastingFactor = 4
	// In a lasting excess, a queue of longQueueLength calls takes only shortQueueLength fresh ones. Each
	// is a goroutine, and more of them would take the processors from the started transactions.
	longQueueLength, shortQueueLength = 1 << 14, 512
	// maxQueueLength exceeds the 60,000 transactions that a node may have open.
	maxQueueLength = 1 << 16
)

// getFreshWait returns the time after which a call that may wait for maxWait is stale.
func getFreshWait(maxWait time.Duration) time.Duration { return min(maxFreshWait, maxWait/8) }

type waiter struct {
	mailbox             platform.Mailbox
	joinTime, staleTime time.Duration
	hasLeft             bool
	isAdmitted          atomic.Bool
}

// waitQueue needs the mutex of its Window, except for its atomic fields and isFull.
type waitQueue struct {
	// waiters is in the order of arrival. One that has left stays until it is at an end.
	waiters []*waiter
	length  atomic.Int64
	// oldestTime is the joinTime of the first waiter, and shortQueueTime that of the one with shortQueueLength successors.
	oldestTime, shortQueueTime atomic.Int64
}

// isFull reports whether a new call that may wait for maxWait is refused at once.
func (q *waitQueue) isFull(now, maxWait time.Duration) bool {
	length, freshWait := q.length.Load(), getFreshWait(maxWait)
	isLasting := now-time.Duration(q.oldestTime.Load()) > lastingFactor*freshWait
	return length >= maxQueueLength || length >= longQueueLength && isLasting && now-time.Duration(q.shortQueueTime.Load()) < freshWait
}

func (q *waitQueue) pushWaiter(entry *waiter) {
	q.waiters = append(q.waiters, entry)
	q.publishTimes()
	q.length.Add(1)
}

// findNext requires a waiter.
func (q *waitQueue) findNext(now time.Duration) *waiter {
	if oldest := q.waiters[0]; now < oldest.staleTime {
		return oldest
	}
	return q.waiters[len(q.waiters)-1]
}

// removeWaiter may be repeated.
func (q *waitQueue) removeWaiter(entry *waiter) {
	if entry.hasLeft {
		return
	}
	entry.hasLeft = true
	q.length.Add(-1)
	for len(q.waiters) > 0 && q.waiters[0].hasLeft {
		q.waiters[0], q.waiters = nil, q.waiters[1:]
	}
	for last := len(q.waiters) - 1; last >= 0 && q.waiters[last].hasLeft; last-- {
		q.waiters[last], q.waiters = nil, q.waiters[:last]
	}
	q.publishTimes()
}

func (q *waitQueue) publishTimes() {
	if len(q.waiters) > 0 {
		q.oldestTime.Store(int64(q.waiters[0].joinTime))
		q.shortQueueTime.Store(int64(q.waiters[max(len(q.waiters)-1-shortQueueLength, 0)].joinTime))
	}
}
