package txn

import (
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/escrow"
	"github.com/handoffdb/handoffdb/internal/txn/lease"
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
	// the transaction's timeout, or api.IdleTimeout after a Go client has been told.
	stateAborted
	// stateCommitting has proposed its commit or prepare record.
	stateCommitting
	statePrepared
	// stateFinishing has proposed its outcome.
	stateFinishing
	// stateRemoved is no longer registered. Only timers and callbacks may still refer to it.
	stateRemoved
)

// isValidTransition is indexed by the current and the next state. A second record or outcome of
// one transaction needs a transition that it lacks.
var isValidTransition = [stateRemoved + 1][stateRemoved + 1]bool{
	// A new leader restores a prepare record directly.
	stateOpen:       {stateAborted: true, stateCommitting: true, statePrepared: true, stateFinishing: true, stateRemoved: true},
	stateAborted:    {stateFinishing: true, stateRemoved: true},
	stateCommitting: {statePrepared: true, stateRemoved: true},
	statePrepared:   {stateFinishing: true},
	stateFinishing:  {stateRemoved: true},
}

func (s state) String() string {
	return [...]string{"open", "aborted", "committing", "prepared", "finishing", "removed"}[s]
}

// transactionOverheadBytes is the estimated memory of a transaction without its locks and writes.
const transactionOverheadBytes = 512

// transaction is a transaction's state on this leader. A read outside a transaction
// uses one to wait for locks, without being registered.
type transaction struct {
	indexset.Link
	lock.Owner[*transaction]

	// timeline changes together with state, so they share a cache line.
	timeline timeline
	// Only setState changes state.
	state state
	// isCommitted is set once a committed outcome is proposed for the prepare record.
	isCommitted bool
	// isOutcomeScheduled is set once logCommittedOutcome has delayed the outcome.
	isOutcomeScheduled bool
	// isInherited is set from the import of the transaction until ClaimInheritedContext.
	isInherited bool
	// isSpilling suspends call until the buffered writes have become intents.
	isSpilling bool

	handedOffState
	// spilledBytes is not 0 once a spill has been proposed. From then on only a
	// log entry ends the transaction.
	spilledBytes int
	// accountedBytes is what the loop's memory includes for the transaction.
	accountedBytes int
	creationTime   time.Duration
	// abortLimit names the limit behind ABORT_CAUSE_OVERLOADED.
	abortLimit string
	// coordinatorQueryTime is the earliest time of the next queryCoordinators for this holder.
	coordinatorQueryTime time.Duration
	export               exportProgress
	timing               clientTiming

	// The remaining fields belong to one phase each, in this order.

	// call is the request that is executing or waiting for a lock.
	call   Call
	read   readProgress
	wait   lockWait
	commit commitProgress
	record resolver.Record
	// snapshotWaiters continue the snapshot reads and pins that await the outcome.
	snapshotWaiters []func()
}

// handedOffState is what a handoff carries, besides the ID, the priority and the locks.
type handedOffState struct {
	// epoch changes whenever the transaction starts empty on a leader. A client that
	// presents it knows that all its answered statements are in effect.
	epoch uint64
	// sequence is that of the newest request.
	sequence uint64
	// effects are those of the request with that sequence.
	effects requestEffects
	writes  writeset.Set
	// activityTime is that of the latest request, on the clock of the leases.
	activityTime, deadline time.Duration
	leaseKey               lease.Key
	abortCause             api.AbortCause
	expiresWhenIdle        bool
	// isIDListed is set once a listing has shown the ID, whose status may then be queried.
	isIDListed bool
}

// exportProgress relates a transaction to the handoff that its leader is exporting.
type exportProgress struct {
	// changedBytes is transaction.accountedBytes while exportPacing holds it, and otherwise 0.
	changedBytes int
	// changeClass is the class of exportPacing in which changedBytes counts.
	changeClass changeClass
	copyState   copyState
}

// readProgress is that of a call that reads rows.
type readProgress struct {
	// scan is not nil once the call has started to read its range.
	scan *pendingPage
	// isConfirmed is set if the call is a read that needs no further confirmation of leadership.
	isConfirmed bool
}

// lockWait is the state of a call that acquires locks.
type lockWait struct {
	// queue is that of the key for which the call waits, or nil.
	queue *keyQueue
	// readBytes is what acquireLock has read since it last ended a turn.
	readBytes int
	// deadlineTimerTime is when the latest timer of watchLockDeadline fires.
	deadlineTimerTime time.Duration
	// hasStarted is set, with startTime, once the call has had to wait.
	startTime     time.Duration
	hasStarted    bool
	hasWoundTimer bool
}

// commitProgress is that of a commit before its record is proposed.
type commitProgress struct {
	// uncheckedConditions is not nil while the commit holds all its locks and has checked
	// the other conditions. They are in key order.
	uncheckedConditions []*api.Condition
	// report has the failures among the checked conditions and the evaluated mutations.
	report api.ConditionReport
	// large is not nil while the commit is executed in steps.
	large *largeCommit
	// participantDeadline ends the wait for an unknown participant. It is 0 before the first such wait.
	participantDeadline time.Duration
	admission           recordAdmission

	// These last until the transaction releases its locks. addedRows, which may be nil, retains the
	// rows that the commit adds to, and reservations are its pending Adds.
	addedRows    *storage.RowLoader
	reservations []*escrow.Reservation
}

// setState precedes the proposal that next stands for, so an invalid one never reaches the log.
func (c *transaction) setState(next state) {
	if !isValidTransition[c.state][next] {
		panic(fmt.Errorf("transaction %s is %s, and cannot become %s", c.ID, c.state, next))
	}
	if c.state = next; next == statePrepared {
		c.IsCommitting = true
	}
}

// getStateName returns the state for a listing.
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

// These implement resolver.Owner.

func (c *transaction) GetLeaseKey() lease.Key { return c.leaseKey }
func (c *transaction) IsRecordProposed() bool { return c.state == stateCommitting }
func (c *transaction) IsPrepared() bool       { return c.state == statePrepared }
func (c *transaction) IsAwaited() bool        { return c.HasDependents() || len(c.snapshotWaiters) > 0 }

// hasRecord reports whether the transaction's commit or outcome is in the log or proposed to it.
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

// ResumeSnapshotWaiters follows the apply of the outcome of c, or the detection of an outage
// that blocks c, for which the waiters are refused.
func (c *transaction) ResumeSnapshotWaiters() {
	waiters := c.snapshotWaiters
	c.snapshotWaiters = nil
	for _, resume := range waiters {
		resume()
	}
}
