package txn

import (
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/metrics"
)

// The measurements behind these values are in journal/large-transactions.md.
const (
	// A node is congested for congestionDuration after it grants a lock that was
	// awaited for congestionWait, and for which further transactions wait. Waiters
	// behind a large transaction are granted nothing, so they do not slow it down.
	congestionWait     = 25 * time.Millisecond
	congestionDuration = 100 * time.Millisecond
	// throttledBytesPerSecond is the rate of a congested node's bulk work.
	throttledBytesPerSecond = 2 << 20
	// minThrottledBytes exempts small pages and batches.
	minThrottledBytes = 64 << 10
	// maxThrottleDelay bounds the delay of one page or batch, so that every stream
	// progresses and no client resends its request.
	maxThrottleDelay = 250 * time.Millisecond
	// maxThrottledOwnerCount is the number of a partition's provisional owners above which
	// its cleanup is urgent. Several streams of spills outrun one throttled stream of
	// promotions, and every read visits every owner.
	maxThrottledOwnerCount = 16
)

// BulkThrottle slows down spills, cleanup and large scan pages while a node's lock
// queues are long. That work lengthens every round trip, and so the time for which
// a lock is held. The queue of a busy key would then grow for as long as the work
// lasts. A node's event loops share one BulkThrottle, whose zero value is ready.
type BulkThrottle struct {
	mutex             sync.Mutex
	congestionEndTime time.Duration
	// spentTime is the time up to which the throttled rate is used.
	spentTime time.Duration
}

func (t *BulkThrottle) recordCongestion(now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.congestionEndTime = now + congestionDuration
}

// reserveBytes returns how long work of byteCount bytes must wait.
func (t *BulkThrottle) reserveBytes(byteCount int, now time.Duration) (delay time.Duration) {
	if byteCount < minThrottledBytes {
		return 0
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now >= t.congestionEndTime {
		return 0
	}
	cost := time.Duration(byteCount) * time.Second / throttledBytesPerSecond
	t.spentTime = min(max(t.spentTime, now)+cost, now+maxThrottleDelay)
	return t.spentTime - now
}

// resumeWaiter runs the woken request of c, and reports a congested lock queue.
func (m *Manager) resumeWaiter(c *context) {
	isLongWait := c.hasWaited && m.Loop.Now()-c.waitStartTime >= congestionWait
	if m.executeCall(c); isLongWait && !c.IsWaiting() && c.HasDependents() {
		m.Throttle.recordCongestion(m.Loop.Now())
	}
}

// throttleBulk delays run if the node is congested, unless isUrgent. A freeze cancels a
// delayed call.
//
// The work of a transaction with waiters must be urgent. Its delay would be a long lock
// wait, which renews the congestion, so a queue of such transactions would stay throttled.
func (m *Manager) throttleBulk(byteCount int, isUrgent bool, run func()) {
	var delay time.Duration
	if !isUrgent {
		delay = m.Throttle.reserveBytes(byteCount, m.Loop.Now())
	}
	if delay == 0 {
		run()
		return
	}
	m.Metrics.Add(metrics.BulkThrottleMicroseconds, delay.Microseconds())
	m.Loop.After(delay, m.skipIfFrozen(run))
}

// scheduleBulk calls propose when an entry of byteCount bytes may be proposed.
func (m *Manager) scheduleBulk(byteCount int, isUrgent bool, propose func()) {
	m.throttleBulk(byteCount, isUrgent, func() { m.replica.ScheduleBulk(byteCount, m.skipIfFrozen(propose)) })
}

// respondWithResult paces a scan by delaying its pages, since a client requests the
// next one only after it has the last.
func (m *Manager) respondWithResult(call Call, response *api.Response, isUrgent bool) {
	byteCount := 0
	for _, row := range response.Result.Rows {
		byteCount += len(row.Key) + len(row.Value)
	}
	if byteCount < minThrottledBytes {
		call.Respond(response)
		return
	}
	m.throttleBulk(byteCount, isUrgent, func() { call.Respond(response) })
}
