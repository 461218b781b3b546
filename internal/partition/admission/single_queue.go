package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// maxSingleQueueDelay is the work that a singleQueue holds outside the window. It is about the backlog of
	// a failover near the capacity, and leaves a call that has waited for its permit too within a second.
	maxSingleQueueDelay = 300 * time.Millisecond
	// singleCountPerTurn keeps the turns of a saturated loop at about 2 ms. A lock is held for about six.
	singleCountPerTurn = 16
	// queueReportDuration is how long the responses report a queue after the window was last full.
	queueReportDuration = 250 * time.Millisecond
)

// singleQueue describes the queued requests with api.Request.IsSingle.
//
// Many clients hold more permits than the window has room for, since each has at least one. Taking those
// back costs an AcquirePermits per call, and executing them all lengthens each turn and so the hold time of
// every lock. A single request holds no lock, so it waits in the loop instead, in the order of arrival.
type singleQueue struct {
	// length and capacity may be read outside the loop. The window does not count the first capacity requests.
	length, capacity atomic.Int64
	// rate is the number that leave the queue per second, smoothed like Window.completedCount.
	rate float64
	// reportEndTime is when isReported is cleared.
	reportEndTime time.Duration
	isReported    bool
	// followsStall is permitBacklog.followsStall, extended for as long as the loop itself holds that backlog.
	followsStall bool
}

func (q *singleQueue) getCapacity() int { return int(q.capacity.Load()) }

// GetSingleCount returns the number of queued requests that the window does not count. It is safe for concurrent use.
func (w *Window) GetSingleCount() int {
	return min(int(w.singles.length.Load()), w.singles.getCapacity())
}

// updateSingleQueue leaves a few clients to their own queues, which can also prefer and refuse calls.
func (w *Window) updateSingleQueue(now time.Duration) {
	q, clientCount := &w.singles, w.clients.getCount()
	capacity, countPerTurn := 0, math.MaxInt
	if w.hasManyClients() {
		if countPerTurn = singleCountPerTurn; !w.overload.isLasting {
			capacity = max(min(clientCount, int(q.rate*maxSingleQueueDelay.Seconds()))-w.getSize(), 0)
		}
		if w.getStrictFreeCount() <= 0 {
			q.reportEndTime = now + queueReportDuration
		}
	}
	q.capacity.Store(int64(capacity))
	q.isReported = now < q.reportEndTime
	q.followsStall = w.backlog.followsStall() || q.followsStall && q.isReported
	w.loop.LimitSingleCallbacks(countPerTurn)
}
