package txn

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/lock"
	"github.com/handoffdb/handoffdb/internal/metrics"
)

// A waiter may hold locks on other partitions, so the queue of a key is kept short, and the
// excess is aborted. It waits in its client instead, without locks, until a time that the
// leader assigns. See journal/busy-keys.md.

const (
	// maxQueueWait bounds the expected wait of a transaction that joins a key's queue.
	maxQueueWait = 100 * time.Millisecond
	// maxRerunQueueWait replaces it for a rerun that has waited for its assigned time. It
	// absorbs the error of the estimate from which that time was computed.
	maxRerunQueueWait = time.Second
	// maxUnscheduledQueueWait replaces it for a client without api.Request.TimeoutMs, which
	// cannot be assigned a time, so that its bursts have to fit in the queue.
	maxUnscheduledQueueWait = 10 * time.Second
	// minTurnCount is the number of turns that a queue always admits. They keep the key
	// in use between two arrivals, however long a turn takes.
	minTurnCount = 3
	// A key's turn time is estimated from its last turnSampleCount turns, and is unknown
	// before minTurnSampleCount.
	turnSampleCount    = 32
	minTurnSampleCount = 4
)

// keyQueue holds what a leader knows of a key for which transactions have recently waited.
// A turn is the time from one grant to the next while there are waiters.
type keyQueue struct {
	key []byte
	// isUsed is set by each waiter, and cleared by each sweep.
	isUsed bool
	// turnStartTime is that of the current turn, or 0 if it is unknown. turnMode is its mode.
	turnStartTime time.Duration
	turnMode      lock.Mode
	samples       [turnSampleCount]time.Duration
	sampleCount   int
	// turnTime is the estimated duration of a turn, or 0 if it is unknown.
	turnTime time.Duration
	// lastRerunTime is the latest time that a rerun has been assigned.
	lastRerunTime time.Duration
}

// addSample updates turnTime. The first turns of a burst are slow, since the burst also
// delays the holders, so the shortest one counts until there are enough. From then on the mean
// counts, without the longest turn, which may span a failover.
func (q *keyQueue) addSample(duration time.Duration) {
	q.samples[q.sampleCount%turnSampleCount] = duration
	switch q.sampleCount++; {
	case q.sampleCount >= turnSampleCount:
		total := -slices.Max(q.samples[:])
		for _, sample := range q.samples {
			total += sample
		}
		q.turnTime = total / (turnSampleCount - 1)
	case q.sampleCount >= minTurnSampleCount:
		q.turnTime = slices.Min(q.samples[:q.sampleCount])
	}
}

// getRerunInterval returns the time between two assigned reruns. They use less than the whole
// key, or the errors of turnTime would accumulate in its queue.
func (q *keyQueue) getRerunInterval() time.Duration {
	const slackDivisor = 8
	return q.turnTime + q.turnTime/slackDivisor
}

// updateQueues follows each execution of the call of c, which had waited in previous if that
// is not nil. It may abort c and other waiters.
func (m *Manager) updateQueues(c *context, previous *keyQueue) {
	if c.queue = nil; c.IsWaiting() && c.IsLinked() {
		m.locks.ReleaseTentative(&c.Owner)
		switch awaited := c.GetAwaitedLock(); {
		case awaited.IsRange:
		case previous != nil && bytes.Equal(previous.key, awaited.Key):
			c.queue, previous = previous, nil
		default:
			c.queue = m.joinQueue(awaited.Key)
			m.limitWait(c)
		}
		if c.IsWaiting() {
			m.watchLockDeadline(c)
		}
	}
	if previous != nil {
		m.recordGrant(c, previous)
	}
}

func (m *Manager) joinQueue(key []byte) *keyQueue {
	queue := m.queuesByKey[string(key)]
	if queue == nil {
		if m.queuesByKey == nil {
			m.queuesByKey = map[string]*keyQueue{}
		}
		queue = &keyQueue{key: bytes.Clone(key)}
		m.queuesByKey[string(key)] = queue
	}
	if queue.isUsed = true; m.locks.GetWaiterCount(key) == 1 {
		queue.turnStartTime = 0
	}
	return queue
}

// recordGrant starts a turn of queue if its waiter c now holds the key.
func (m *Manager) recordGrant(c *context, queue *keyQueue) {
	mode, now := m.locks.GetMode(&c.Owner, queue.key), m.Loop.Now()
	if mode == 0 || mode != lock.Exclusive && mode == queue.turnMode && queue.turnStartTime != 0 {
		return
	}
	wasUnknown := queue.turnTime == 0
	if queue.turnStartTime != 0 && now > queue.turnStartTime {
		queue.addSample(now - queue.turnStartTime)
	}
	queue.turnStartTime, queue.turnMode, queue.isUsed = now, mode, true
	if wasUnknown && queue.turnTime != 0 {
		for _, waiter := range m.locks.ListWaiters(queue.key) {
			if waiter.queue == queue {
				m.limitWait(waiter)
			}
		}
	}
}

// limitWait aborts c if it is expected to wait too long in c.queue. Assigned reruns are
// older than a new transaction, so they count as waiting in front of it.
func (m *Manager) limitWait(c *context) {
	queue, now, turnCount := c.queue, m.Loop.Now(), c.CountTurnsAhead()
	if turnCount < minTurnCount || queue.turnTime == 0 {
		return
	}
	request, queueWait := c.call.GetRequest(), time.Duration(turnCount)*queue.turnTime
	header := getHeader(request)
	if request.TimeoutMs == 0 {
		if queueWait > maxUnscheduledQueueWait {
			m.Metrics.Increment(metrics.BusyKeyRefusals)
			m.abortAtLimit(c, fmt.Sprintf("the queue of key %.80q has reached its limit of %v", queue.key, maxUnscheduledQueueWait))
		}
		return
	}
	expectedWait, maxWait := queueWait+max(queue.lastRerunTime-now, 0), maxQueueWait
	if header.ScheduledRerun {
		expectedWait, maxWait = queueWait, maxRerunQueueWait
	}
	if expectedWait <= min(maxWait, getLockDeadline(c.call)-now) {
		return
	}
	// The rerun arrives before the queue is empty.
	rerunTime := max(queue.lastRerunTime, now+queueWait/2) + queue.getRerunInterval()
	rerunDeadline := c.call.GetArrivalTime() + api.GetLockWaitTimeout(time.Duration(header.RerunTimeoutMs)*time.Millisecond)
	isScheduled := rerunTime+min(queueWait, maxQueueWait) <= rerunDeadline
	if isScheduled {
		queue.lastRerunTime = rerunTime
	}
	m.refuseWaiter(c, &api.BusyKey{Key: queue.key, RetryAfterMs: api.ConvertToMilliseconds(rerunTime - now), RerunScheduled: isScheduled})
}

func getHeader(request *api.Request) *api.TransactionHeader {
	if statement := request.GetStatement(); statement != nil {
		return statement.Header
	}
	return request.GetCommit().GetHeader()
}

// refuseWaiter aborts waiting transaction c, and tells its client the reason.
func (m *Manager) refuseWaiter(c *context, reason *api.BusyKey) {
	m.Metrics.Increment(metrics.BusyKeyRefusals)
	c.call = refusedCall{c.call, reason}
	m.abort(c, api.AbortCause_ABORT_CAUSE_CONFLICT)
}

// refusedCall adds a reason to the aborted outcome, which is logged without it.
type refusedCall struct {
	Call
	reason *api.BusyKey
}

func (c refusedCall) Respond(response *api.Response) {
	if response.GetOutcome() != nil {
		response.BusyKey = c.reason
	}
	c.Call.Respond(response)
}

// sweepQueues forgets the keys that have been without waiters and assigned reruns since the last sweep.
func (m *Manager) sweepQueues() {
	maps.DeleteFunc(m.queuesByKey, func(_ string, queue *keyQueue) bool {
		wasUsed := queue.isUsed
		queue.isUsed = false
		return !wasUsed && queue.lastRerunTime < m.Loop.Now() && m.locks.GetWaiterCount(queue.key) == 0
	})
}
