package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

const (
	// maxStatusCount bounds the queue to a few seconds of work.
	maxStatusCount = 1 << 14
	// statusInterval spaces the queries on a shared loop, to about a tenth of a core.
	statusInterval = 250 * time.Microsecond
	// statusShareDivisor is the number of normal permits per query on a loop without spare capacity.
	statusShareDivisor = 4
)

// statusQueue holds the clients' queries that force an outcome. Each may log an abort record, and a
// client can invent any number of them, so they would otherwise fill the window and the log.
type statusQueue struct {
	mutex     sync.Mutex
	callbacks []func()
	// length is that of callbacks, and may be read without the mutex.
	length atomic.Int64

	// scheduledCount is the number that have left the queue, and have not run yet.
	scheduledCount int
	// releaseTime is the time up to which the queries' share has been used.
	releaseTime time.Duration
}

// QueueStatus schedules run, which executes call, in eventloop.ClassBulk once the query's turn has come.
// It is safe for concurrent use.
func (w *Window) QueueStatus(call Call, run func()) {
	q := &w.statuses
	if q.length.Load() >= maxStatusCount {
		w.loop.Schedule(eventloop.ClassBulk, func() {
			w.metrics.Increment(metrics.RequestsShed)
			call.Respond(&api.Response{Error: &api.Error{
				Code: api.ErrorCode_ERROR_CODE_OVERLOADED, Message: "the node has too many status queries", RetryAfterMs: api.ConvertToMilliseconds(time.Second),
			}})
		})
		return
	}
	q.mutex.Lock()
	q.callbacks = append(q.callbacks, run)
	isFirst := q.length.Add(1) == 1
	q.mutex.Unlock()
	if isFirst {
		// The end of the next turn releases it.
		w.loop.Post(func() {})
	}
}

func (w *Window) releaseStatuses(now time.Duration) {
	q := &w.statuses
	count, interval := w.getSpareCount()-q.scheduledCount, statusInterval
	if count <= 0 {
		count, interval = w.minSize/4+1-q.scheduledCount, max(w.getShareInterval(statusShareDivisor), interval)
	}
	if w.isShared() {
		q.releaseTime = max(q.releaseTime, now-max(interval, targetLoopDelay/2))
		count = min(count, int((now-q.releaseTime)/interval))
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for range min(count, len(q.callbacks)) {
		q.length.Add(-1)
		run := q.callbacks[0]
		q.callbacks[0], q.callbacks = nil, q.callbacks[1:]
		q.scheduledCount, q.releaseTime = q.scheduledCount+1, min(q.releaseTime+interval, now)
		w.loop.Schedule(eventloop.ClassBulk, func() {
			q.scheduledCount--
			run()
		})
	}
}
