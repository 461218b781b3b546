package txn

import (
	"bytes"
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
	"github.com/handoffdb/handoffdb/internal/txn/service"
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
	// minTurnCount is the number of turns that a queue always admits. They keep the key
	// in use between two arrivals, however long a turn takes.
	minTurnCount = 3
	// A key's turn time is estimated from its last turnSampleCount turns, and is unknown
	// before minTurnSampleCount.
	turnSampleCount    = 32
	minTurnSampleCount = 4
	// maxGracePeriod bounds getGracePeriod.
	maxGracePeriod = 1 << 30 * time.Nanosecond
)

// Backlog describes the calls that wait in clients for the permits of an event loop.
type Backlog int

const (
	// BacklogNone means that they are few.
	BacklogNone Backlog = iota
	// BacklogFinite follows a burst or a stall, and begins every overload.
	BacklogFinite
	// BacklogLasting is an overload in which clients refuse calls.
	BacklogLasting
)

// keyQueue holds what a leader knows of a key for which transactions have recently waited.
// A turn is the time from one grant to the next while there are waiters.
type keyQueue struct {
	key []byte
	// isUsed is set by each waiter, and cleared by each sweep.
	isUsed bool
	// idleEndTime is when the key last had neither waiters nor assigned reruns.
	idleEndTime time.Duration
	// reviewTime is when limitWait is due for the waiters that it has let pass, or 0.
	reviewTime time.Duration
	// turnStartTime is that of the current turn, or 0 if it is unknown. turnMode is its mode.
	turnStartTime time.Duration
	turnMode      lock.Mode
	samples       [turnSampleCount]time.Duration
	sampleCount   int
	// turnTime is the estimated duration of a turn, or 0 if it is unknown.
	turnTime time.Duration
	// lastRerunTime is the latest time that a rerun has been assigned.
	lastRerunTime time.Duration
	// overflowTimeout is the longest rerun timeout that no time has fitted since the key was last idle.
	overflowTimeout time.Duration
	earlyReruns     earlyReruns
	// preemptionTime and exemptionTime are the earliest times of the next preemptSlowClients and of its next exemption.
	preemptionTime, exemptionTime time.Duration

	promotion  readPromotion
	contention keyContention
}

// endTurn updates turnTime to the mean of the samples. Each counts as at most twice their
// median, since the turns of a failover or a stall say nothing about the following ones.
func (q *keyQueue) endTurn(now time.Duration) {
	q.samples[q.sampleCount%turnSampleCount] = now - q.turnStartTime
	if q.sampleCount++; q.sampleCount < minTurnSampleCount {
		return
	}
	buffer := q.samples
	sorted := buffer[:min(q.sampleCount, turnSampleCount)]
	slices.Sort(sorted)
	var total time.Duration
	for _, sample := range sorted {
		total += min(sample, 2*sorted[(len(sorted)-1)/2])
	}
	q.turnTime = total / time.Duration(len(sorted))
}

// getNextRerunTime returns the first time that is free for a rerun, and before the queue is
// empty. Reruns use less than the whole key, or the errors of turnTime would accumulate in its queue.
func (q *keyQueue) getNextRerunTime(now, queueWait time.Duration) time.Duration {
	const slackDivisor = 8
	return max(q.lastRerunTime, now+queueWait/2) + q.turnTime + q.turnTime/slackDivisor
}

// admitRerun reports whether the first refusal of a transaction may assign it a time that is
// delay away. A quarter of timeout is left for the error of turnTime, so that a refusal comes
// at once rather than after the wait.
//
// Assigned times absorb a burst. An overload that outlasts timeout would only make every commit
// that late, so from then on similar timeouts get no time until the key has been idle.
func (q *keyQueue) admitRerun(delay, timeout time.Duration) bool {
	if delay > api.GetLockWaitTimeout(timeout)*3/4 {
		q.overflowTimeout = max(q.overflowTimeout, timeout)
	}
	return timeout > 2*q.overflowTimeout
}

// keyQueues measures and limits the waits for the keys of one partition.
type keyQueues struct {
	leader *service.Leadership
	locks  *lock.Table[*transaction]
	load   LoadView
	// contendedKeys and baseline are those of the loop.
	contendedKeys *contendedKeys
	baseline      *turnBaseline
	// refuseWaiter aborts a waiting transaction.
	refuseWaiter func(*transaction, *api.BusyKey)

	// queuesByKey holds the keys for which transactions have recently waited.
	queuesByKey map[string]*keyQueue
}

func (k *keyQueues) joinQueue(key []byte) *keyQueue {
	queue := k.queuesByKey[string(key)]
	if queue == nil {
		if k.queuesByKey == nil {
			k.queuesByKey = map[string]*keyQueue{}
		}
		queue = &keyQueue{key: bytes.Clone(key)}
		k.queuesByKey[string(key)] = queue
	}
	queue.isUsed = true
	queue.contention.recordEvent(k.leader.Loop.Now()).waitCount++
	if now := k.leader.Loop.Now(); k.locks.GetWaiterCount(key) == 1 {
		if queue.turnStartTime = 0; queue.lastRerunTime < now {
			queue.idleEndTime, queue.reviewTime, queue.overflowTimeout = now, 0, 0
		}
	}
	return queue
}

// recordGrant starts a turn of queue if its waiter c now holds the key.
func (k *keyQueues) recordGrant(c *transaction, queue *keyQueue) {
	mode, now := k.locks.GetMode(&c.Owner, queue.key), k.leader.Loop.Now()
	if mode == 0 || mode != lock.Exclusive && mode == queue.turnMode && queue.turnStartTime != 0 {
		return
	}
	if mode == lock.Exclusive {
		k.recordExclusiveGrant(c, queue)
	}
	if queue.turnStartTime != 0 && now > queue.turnStartTime {
		queue.endTurn(now)
		queue.contention.recordTurn(now, queue.turnTime)
	}
	queue.turnStartTime, queue.turnMode, queue.isUsed = now, mode, true
	if queue.turnTime != 0 && queue.reviewTime != 0 && now >= queue.reviewTime {
		queue.reviewTime = 0
		for _, waiter := range k.locks.ListWaiters(queue.key) {
			if waiter.wait.queue == queue {
				k.limitWait(waiter)
			}
		}
	}
}

// getGracePeriod returns how long a key's queue may grow before a transaction with rerunTimeout
// is refused. The requests of a burst also delay the holders, so times that were assigned
// during its arrival would leave the key idle. The result is a power of two, so that similar
// timeouts share a review, and is too short for ten times the key's rate to fill rerunTimeout.
func getGracePeriod(rerunTimeout time.Duration) time.Duration {
	const divisor = 16
	return min(time.Duration(1)<<bits.Len64(uint64(rerunTimeout/divisor))>>1, maxGracePeriod)
}

// limitWait aborts c if it is expected to wait too long in c.wait.queue.
func (k *keyQueues) limitWait(c *transaction) {
	queue, now, turnCount := c.wait.queue, k.leader.Loop.Now(), c.CountTurnsAhead()
	if turnCount < minTurnCount {
		return
	}
	request, queueWait := c.call.GetRequest(), time.Duration(turnCount)*queue.turnTime
	header := service.GetHeader(request)
	rerunTimeout := time.Duration(header.RerunTimeoutMs) * time.Millisecond
	if graceEndTime := queue.idleEndTime + getGracePeriod(rerunTimeout); now < graceEndTime || queue.turnTime == 0 {
		queue.reviewTime = min(cmp.Or(queue.reviewTime, graceEndTime), graceEndTime)
		return
	}
	waitTimeout := getLockDeadline(c.call) - now
	delay := queue.getNextRerunTime(now, queueWait) - now
	rerunTimeout -= now - c.call.GetArrivalTime()
	maxWait := maxQueueWait
	if header.ScheduledRerun {
		maxWait = maxRerunQueueWait
	}
	if queueWait <= min(maxWait, waitTimeout) {
		return
	}
	hasTimeForReruns := 2*maxRerunQueueWait <= api.GetLockWaitTimeout(rerunTimeout)
	if backlog := k.load.GetBacklog(); backlog != BacklogNone && hasTimeForReruns {
		// A backlog lengthens the turns, so times that were assigned now would leave the key idle after it.
		k.refuseWaiter(c, &api.BusyKey{Key: queue.key, RetryAfterMs: api.ConvertToMilliseconds(min(queueWait/2, maxRerunQueueWait)), RerunScheduled: backlog == BacklogFinite})
		return
	}
	if k.baseline.isSlow(queue.turnTime) && hasTimeForReruns {
		k.refuseDuringSlowTurns(c, header.ScheduledRerun, queueWait, rerunTimeout)
		return
	}
	var isScheduled bool
	if header.ScheduledRerun {
		// It has waited already, so it is refused only for another time, or for its deadline.
		isScheduled = delay+maxRerunQueueWait <= api.GetLockWaitTimeout(rerunTimeout)
		if queueWait <= waitTimeout && !isScheduled {
			return
		}
	} else {
		isScheduled = queue.admitRerun(delay+min(queueWait, maxQueueWait), rerunTimeout)
	}
	if isScheduled {
		queue.lastRerunTime = now + delay
	}
	k.refuseWaiter(c, &api.BusyKey{Key: queue.key, RetryAfterMs: api.ConvertToMilliseconds(delay), RerunScheduled: isScheduled})
}

// refuseWaiter aborts waiting transaction c, and tells its client the reason.
func (m *Manager) refuseWaiter(c *transaction, reason *api.BusyKey) {
	m.Metrics.Increment(metrics.BusyKeyRefusals)
	if c.wait.queue != nil {
		c.wait.queue.contention.recordEvent(m.Loop.Now()).refusalCount++
	}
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
func (k *keyQueues) sweepQueues() {
	k.flushContention()
	maps.DeleteFunc(k.queuesByKey, func(_ string, queue *keyQueue) bool {
		wasUsed := queue.isUsed
		queue.isUsed = false
		return !wasUsed && queue.lastRerunTime < k.leader.Loop.Now() && k.locks.GetWaiterCount(queue.key) == 0
	})
}
