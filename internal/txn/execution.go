package txn

import (
	"bytes"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
)

// maxSmallRequestBytes exceeds the size of a payment's requests.
const maxSmallRequestBytes = 1 << 10

// takeCall removes and returns the executing request of c, if any.
func (m *Manager) takeCall(c *transaction) Call {
	call := c.call
	c.call, c.read.scan, c.wait.queue = nil, nil, nil
	m.discardCommitProgress(c)
	m.locks.CancelWait(&c.Owner)
	if m.phases.recordCallEnd(c); call != nil && c.timing.responseTime == 0 {
		c.timing.responseTime = c.timeline.phaseStartTime
	}
	if c.wait.hasStarted {
		m.Metrics.Add(metrics.LockWaitMicroseconds, (m.Loop.Now() - c.wait.startTime).Microseconds())
		c.wait.hasStarted = false
	}
	return call
}

func (m *Manager) respond(c *transaction, response *api.Response) {
	if call := m.takeCall(c); call != nil {
		call.Respond(response)
	}
}

// runWoken retries the requests whose locks may have become free. Adds without a bound come
// last: once pending, they could leave the next bounded one undecided, and stop the queue there.
func (m *Manager) runWoken() {
	var deferred []*transaction
	for resumedCount := 0; !m.leader.IsFrozen(); {
		var c *transaction
		switch owner := m.locks.PopWoken(); {
		case owner != nil && owner.Value.IsLinked() && owner.PrecedesWaiter() && m.clients.mayAbortForWaiter(owner.Value):
			// With the lock, it would only block the next waiter.
			m.abort(owner.Value, api.AbortCause_ABORT_CAUSE_TIMEOUT)
			continue
		case owner != nil && owner.Value.awaitsUnboundedAdd():
			deferred = append(deferred, owner.Value)
			continue
		case owner != nil:
			c = owner.Value
		case len(deferred) > 0:
			c, deferred = deferred[0], deferred[1:]
		default:
			return
		}
		if resumedCount++; resumedCount > 1 && m.Loop.IsTurnOver() {
			m.scheduleWoken(c)
		} else {
			m.executeCall(c)
		}
	}
}

// scheduleWoken leaves the call of c to a later turn. It keeps its position in the lock's queue. A large
// request is bulk work, since a backlog of those would leave new payments a sixteenth of the loop.
func (m *Manager) scheduleWoken(c *transaction) {
	if c.call == nil {
		return
	}
	class, request := eventloop.ClassStarted, c.call.GetRequest()
	if c.read.scan != nil || request.IsBatch || request.SizeVT() >= maxSmallRequestBytes {
		class = eventloop.ClassBulk
	}
	repeat := m.newRepetition(c)
	m.Loop.Schedule(class, func() {
		if c.IsWaiting() {
			repeat()
		}
	})
}

// repeatCall executes the call of c again after delay, unless it has ended by then.
func (m *Manager) repeatCall(c *transaction, delay time.Duration) {
	m.Loop.After(delay, m.newRepetition(c))
}

// scheduleNextStep continues the call of c, which has read a step's bytes, as bulk work.
func (m *Manager) scheduleNextStep(c *transaction) {
	m.Loop.Schedule(eventloop.ClassBulk, m.newRepetition(c))
}

func (m *Manager) newRepetition(c *transaction) func() {
	call := c.call
	return m.leader.SkipIfFrozen(func() {
		if c.call == call {
			m.executeCall(c)
		}
	})
}

// executeCall runs c.call from its beginning, or continues a largeCommit. All steps before the first proposal
// are idempotent, so a request that had to wait is simply run again.
func (m *Manager) executeCall(c *transaction) {
	defer m.recordChange(c)
	if c.call == nil || c.isSpilling {
		return
	}
	queue := c.wait.queue
	// A request that has to queue has returned nothing under its own locks, so it gives them up.
	// The steps of a large commit count as one execution.
	if c.commit.large == nil {
		c.KeepLocks()
	}
	switch body := c.call.GetRequest().Body.(type) {
	case *api.Request_Statement:
		m.executeStatement(c, body.Statement)
	case *api.Request_Commit:
		m.executeCommit(c, body.Commit)
	case *api.Request_Read:
		m.reader.executeRead(c, body.Read)
	}
	if m.updateQueues(c, queue); !c.IsWaiting() {
		return
	}
	if !c.wait.hasStarted {
		c.wait.hasStarted, c.wait.startTime = true, m.Loop.Now()
		m.Metrics.Increment(metrics.LockWaits)
	}
	if !c.wait.hasWoundTimer {
		m.wounder.scheduleWound(c, woundDelay)
	}
	m.wounder.woundEagerly(c, m.wounder.abortExpiredBlockers(c))
	m.expediteBlockers(c)
}

// updateQueues follows each execution of the call of c, which had waited in previous if that
// is not nil. It may abort c and other waiters.
func (m *Manager) updateQueues(c *transaction, previous *keyQueue) {
	m.phases.recordExecution(c)
	if c.wait.queue = nil; c.IsWaiting() && c.IsLinked() {
		lockCount := c.GetLockCount()
		if m.locks.ReleaseTentative(&c.Owner); c.GetLockCount() < lockCount {
			m.discardEvaluation(c)
		}
		switch awaited := c.GetAwaitedLock(); {
		case awaited.IsRange:
		case previous != nil && bytes.Equal(previous.key, awaited.Key):
			c.wait.queue, previous = previous, nil
		default:
			if c.wait.queue = m.queues.joinQueue(awaited.Key); m.locks.GetMode(&c.Owner, awaited.Key) == lock.Shared {
				c.wait.queue.promotion.recordUpgrade(c)
			}
			if m.wounder.preemptSlowClients(c); c.IsWaiting() {
				m.queues.limitWait(c)
			}
		}
		if c.IsWaiting() {
			m.watchLockDeadline(c)
		}
	}
	if previous != nil {
		m.queues.recordGrant(c, previous)
	}
}
