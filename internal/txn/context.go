package txn

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/transport/inputlag"
	"github.com/handoffdb/handoffdb/internal/txn/escrow"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
	"github.com/handoffdb/handoffdb/internal/txn/resolver"
	"github.com/handoffdb/handoffdb/internal/txn/writeset"
	"github.com/handoffdb/handoffdb/internal/util/indexset"
)

type state uint8

const (
	// stateOpen accepts statements.
	stateOpen state = iota
	// stateAborted has no locks and no log entry, and keeps the cause for the client: until
	// the transaction's timeout, or api.IdleTimeout after the client has been told.
	stateAborted
	// stateCommitting has proposed its commit or prepare record.
	stateCommitting
	statePrepared
	// stateFinishing has proposed its outcome.
	stateFinishing
)

// transactionOverheadBytes is the estimated memory of a transaction without its locks and writes.
const transactionOverheadBytes = 512

// context is a transaction's state on this leader. A read outside a transaction
// uses one to wait for locks, without being registered.
type transaction struct {
	indexset.Link
	lock.Owner[*transaction]

	// timeline changes together with state, so they share a cache line.
	timeline timeline

	state      state
	abortCause api.AbortCause
	// abortLimit names the limit behind ABORT_CAUSE_OVERLOADED. A handoff omits it.
	abortLimit string
	copyState  copyState
	// changeClass is the class of exportPacing in which changedBytes counts.
	changeClass changeClass
	// isIDListed is set once a listing has shown the ID, whose status may then be queried.
	isIDListed bool
	// isInherited is set from the import of the context until ClaimInheritedContext.
	isInherited bool
	// epoch changes whenever the context starts empty. A client that presents it
	// knows that all its answered statements are in effect.
	epoch uint64
	// sequence is that of the newest request, and bufferedSequence that of the
	// newest statement whose mutations are in writes or spilled.
	sequence, bufferedSequence uint64
	creationTime, activityTime time.Duration
	deadline                   time.Duration
	expiresWhenIdle            bool
	// inputLag is that of the connection of the latest request or renewal, or nil.
	inputLag *inputlag.Meter

	writes writeset.Set
	// spilledBytes is not 0 once a spill has been proposed. From then on only a
	// log entry ends the transaction.
	spilledBytes int
	// isSpilling suspends call until the writes are in provisional storage.
	isSpilling     bool
	accountedBytes int
	// changedBytes is accountedBytes while exportPacing holds the context, and otherwise 0.
	changedBytes int

	// call is the request that is executing or waiting for a lock.
	call Call
	// scan is not nil once call has started to read its range.
	scan *pendingPage
	// isReadConfirmed is set if call is a read that needs no further confirmation of leadership.
	isReadConfirmed bool
	// uncheckedConditions is not nil while call is a commit that holds all its locks and
	// has checked the others. They are in key order.
	uncheckedConditions []*api.Condition
	// largeCommit is not nil while call is a commit that is executed in steps.
	largeCommit *largeCommit
	// addedRows retains the rows that a commit adds to, until it releases its locks. It may be nil.
	addedRows *storage.RowLoader
	// lockReadBytes is what acquireLock has read since it last ended a turn.
	lockReadBytes int
	// hasWaited is set, with waitStartTime, once call has had to wait.
	hasWaited     bool
	waitStartTime time.Duration
	hasWoundTimer bool
	// queue is that of the key for which call waits, or nil.
	queue *keyQueue
	// deadlineTimerTime is when the latest timer of watchLockDeadline fires.
	deadlineTimerTime time.Duration
	// coordinatorQueryTime is the earliest time of the next queryCoordinators for this holder.
	coordinatorQueryTime time.Duration

	// participantDeadline ends the wait of a commit for an unknown participant.
	// It is 0 before the first such wait.
	participantDeadline time.Duration

	record resolver.Record
	// reservations are the pending Adds of the record, or of largeCommit.
	reservations []*escrow.Reservation
	// snapshotWaiters continue the snapshot reads and pins that await the outcome.
	snapshotWaiters []func()
	// isCommitted is set once a committed outcome is proposed for the prepare record.
	isCommitted bool
}

func (c *transaction) getStateName() string {
	switch {
	case c.state == statePrepared:
		return "prepared"
	case c.state != stateOpen:
		return "committing"
	case c.IsWaiting():
		return "waiting"
	}
	return "open"
}

func (c *transaction) isOpen() bool { return c.state == stateOpen }

// IsRecordProposed, IsPrepared and IsAwaited implement resolver.Owner.

func (c *transaction) IsRecordProposed() bool { return c.state == stateCommitting }
func (c *transaction) IsPrepared() bool       { return c.state == statePrepared }
func (c *transaction) IsAwaited() bool        { return c.HasDependents() || len(c.snapshotWaiters) > 0 }

// hasRecord reports whether the context's commit or outcome is in the log or proposed to it.
func (c *transaction) hasRecord() bool { return c.state >= stateCommitting }

// newAbortedOutcome returns the outcome of c for cause.
func (c *transaction) newAbortedOutcome(cause api.AbortCause) *api.Outcome {
	if cause == api.AbortCause_ABORT_CAUSE_OVERLOADED {
		return api.NewLimitOutcome(c.abortLimit)
	}
	return api.NewAbortedOutcome(cause)
}

func newTransaction(id api.TransactionID, priority int64) *transaction {
	c := &transaction{}
	c.Value, c.ID, c.Priority = c, id, priority
	c.record.ID, c.record.Owner = id, c
	return c
}

func (m *Manager) addTransaction(id api.TransactionID, priority int64) *transaction {
	c := newTransaction(id, priority)
	m.registerTransaction(c)
	return c
}

func (m *Manager) registerTransaction(c *transaction) {
	c.timeline.phaseStartTime = m.Loop.Now()
	m.transactionsByID[c.ID] = c
	m.transactions.Add(c)
	m.busyManagers.Add(m)
	m.recordChange(c)
}

// openTransaction registers a context with the deadlines of header.
func (m *Manager) openTransaction(header *api.TransactionHeader, epoch uint64) *transaction {
	c := m.addTransaction(api.TransactionID(header.Id), header.Priority)
	now := m.Loop.Now()
	c.epoch, c.creationTime, c.activityTime = epoch, now, now
	c.deadline, c.expiresWhenIdle = now+time.Duration(header.TimeoutMs)*time.Millisecond, header.ExpiresWhenIdle
	return c
}

// recordChange must follow every change to what a handoff would hold for c. It
// also updates the memory accounting.
func (m *Manager) recordChange(c *transaction) {
	if c.copyState != copyAbsent {
		c.copyState = copyStale
	}
	byteCount := 0
	if c.IsLinked() {
		byteCount = transactionOverheadBytes + c.writes.GetBytes() + c.getTotalLockBytes()
		if c.largeCommit != nil {
			byteCount += c.largeCommit.writes.GetBytes()
		}
	}
	m.addOwnBytes(byteCount - c.accountedBytes)
	c.accountedBytes = byteCount
	m.export.pacing.setChangedBytes(c, byteCount)
	m.countRetainedRows()
}

func (m *Manager) addOwnBytes(delta int) {
	m.ownBytes += delta
	m.AddMemoryBytes(delta)
}

// removeTransaction releases everything that c holds.
func (m *Manager) removeTransaction(c *transaction) {
	m.releaseLocks(c)
	delete(m.transactionsByID, c.ID)
	if m.transactions.Remove(c); m.transactions.Len() == 0 {
		m.busyManagers.Remove(m)
	}
	m.export.revokeCopy(c)
	m.recordChange(c)
	c.state = stateFinishing
	m.respond(c, nil)
}

// discardTransaction removes a context that ends without a log entry.
func (m *Manager) discardTransaction(c *transaction) {
	m.removeTransaction(c)
	m.markEnded(c.ID)
}

func (m *Manager) markEnded(id api.TransactionID) {
	if m.ended[0] == nil {
		m.ended[0] = make(map[api.TransactionID]struct{})
	}
	m.ended[0][id] = struct{}{}
}

func (m *Manager) hasEnded(id api.TransactionID) bool {
	_, isRecent := m.ended[0][id]
	_, isOlder := m.ended[1][id]
	return isRecent || isOlder
}

// takeCall removes and returns the executing request of c, if any.
func (m *Manager) takeCall(c *transaction) Call {
	call := c.call
	c.call, c.scan, c.queue = nil, nil, nil
	m.discardCommitProgress(c)
	m.locks.CancelWait(&c.Owner)
	m.recordCallEnd(c)
	if c.hasWaited {
		m.Metrics.Add(metrics.LockWaitMicroseconds, (m.Loop.Now() - c.waitStartTime).Microseconds())
		c.hasWaited = false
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
	for !m.leader.IsFrozen() {
		switch owner := m.locks.PopWoken(); {
		case owner != nil && owner.Value.awaitsUnboundedAdd():
			deferred = append(deferred, owner.Value)
		case owner != nil:
			m.executeCall(owner.Value)
		case len(deferred) > 0:
			m.executeCall(deferred[0])
			deferred = deferred[1:]
		default:
			return
		}
	}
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
	queue := c.queue
	// A request that has to queue has returned nothing under its own locks, so it gives them up.
	// The steps of a large commit count as one execution.
	if c.largeCommit == nil {
		c.KeepLocks()
	}
	switch body := c.call.GetRequest().Body.(type) {
	case *api.Request_Statement:
		m.executeStatement(c, body.Statement)
	case *api.Request_Commit:
		m.executeCommit(c, body.Commit)
	case *api.Request_Read:
		m.executeRead(c, body.Read)
	}
	if m.updateQueues(c, queue); !c.IsWaiting() {
		return
	}
	if !c.hasWaited {
		c.hasWaited, c.waitStartTime = true, m.Loop.Now()
		m.Metrics.Increment(metrics.LockWaits)
	}
	if !c.hasWoundTimer {
		m.scheduleWound(c, woundDelay)
	}
	m.woundEagerly(c)
	m.expediteBlockers(c)
}

// ResumeSnapshotWaiters follows the apply of the outcome of c, or the detection of an outage
// that blocks c, for which the waiters are refused.
func (c *transaction) ResumeSnapshotWaiters() {
	waiters := c.snapshotWaiters
	c.snapshotWaiters = nil
	for _, resume := range waiters {
		resume()
	}
}
