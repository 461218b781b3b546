package txn

import (
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
	"github.com/handoffdb/handoffdb/internal/txn/writeset"
)

// maxObserverCount bounds the resent requests that wait for one transaction.
const maxObserverCount = 64

var abortEvents = map[api.AbortCause]metrics.Event{
	api.AbortCause_ABORT_CAUSE_UNSPECIFIED:         metrics.AbortsRollback,
	api.AbortCause_ABORT_CAUSE_CONFLICT:            metrics.AbortsConflict,
	api.AbortCause_ABORT_CAUSE_TIMEOUT:             metrics.AbortsTimeout,
	api.AbortCause_ABORT_CAUSE_ROLLBACK:            metrics.AbortsRollback,
	api.AbortCause_ABORT_CAUSE_SETTLED:             metrics.AbortsSettled,
	api.AbortCause_ABORT_CAUSE_CONTEXT_LOST:        metrics.AbortsContextLost,
	api.AbortCause_ABORT_CAUSE_CONDITION_FAILED:    metrics.AbortsCondition,
	api.AbortCause_ABORT_CAUSE_INVALID_ADD:         metrics.AbortsCondition,
	api.AbortCause_ABORT_CAUSE_OVERLOADED:          metrics.RequestsShed,
	api.AbortCause_ABORT_CAUSE_UNKNOWN_PARTICIPANT: metrics.AbortsTimeout,
}

func (m *Manager) countAbort(cause api.AbortCause) {
	if event, isKnown := abortEvents[cause]; isKnown {
		m.Metrics.Increment(event)
	}
}

func (m *Manager) executeCommit(c *transaction, commit *api.Commit) {
	if commit.ReadOnly {
		m.commitReadOnly(c)
		return
	}
	if c.ID.StartTime() < m.partition.State.ExpiryTimestamp {
		m.abort(c, api.AbortCause_ABORT_CAUSE_TIMEOUT)
		return
	}
	if m.refuseIfDiskFull(c, commit.Mutations) || m.refuseIfVoteMayBeLost(c, commit) || !m.checkRecordBudget(c, commit.Mutations) {
		return
	}
	if !m.decideCommit(c, commit) {
		return
	}
	writes, ok := m.planCommitWrites(c, len(commit.Participants) > 1)
	if !ok {
		return
	}
	c.setState(stateCommitting)
	c.record.Participants = commit.Participants
	c.addObserver(m.takeCall(c))
	record := &logpb.TransactionRecord{Id: c.ID[:], Timestamp: m.getMinTimestamp(commit), Writes: writes, CommitDigest: commit.Digest}
	if len(commit.Participants) == 1 {
		m.proposeCommit(c, record)
	} else {
		record.LossCounts = m.records.ListLoggedLossCounts(commit)
		m.proposePrepare(c, record)
	}
	if c.HasDependents() {
		m.leader.ExpediteProposals()
		m.resolver.RequestPeerVote(&c.record)
	}
}

// getMinTimestamp orders commit after its client's earlier ones, whose leaders may have faster clocks.
func (m *Manager) getMinTimestamp(commit *api.Commit) int64 {
	timestamp := m.GetClampedTime()
	if commit.PreviousTimestamp <= m.leader.GetMaxClientTimestamp() {
		timestamp = max(timestamp, commit.PreviousTimestamp+1)
	}
	return max(timestamp, m.cuts.GetMinCommitTimestamp())
}

// decideCommit reports whether c has the locks, writes and reservations of commit, and may propose
// its record now. Otherwise it has aborted c, or the call of c is executed again.
func (m *Manager) decideCommit(c *transaction, commit *api.Commit) bool {
	if countOperations(commit) > m.getStepOperationCount() {
		return m.decideLargeCommit(c, commit)
	}
	adds := combineAdds(commit)
	if !m.loadAddedRows(c, adds) {
		return false
	}
	hasLocks := c.commit.uncheckedConditions != nil || m.checkParticipants(c, commit.Participants) && m.checkIntentBacklog(c, commit) && m.lockCommit(c, commit, adds)
	if !hasLocks || !m.checkCommitBarriers(c) || !m.checkConditions(c, commit) {
		return false
	}
	areDecided, areAdmitted := m.escrow.checkAdds(c, adds)
	if !areDecided {
		return false
	}
	if failure := m.rows.evaluateCommit(c, commit, areAdmitted); failure != nil {
		m.logOutcome(c, failure)
		return false
	}
	m.escrow.reserveAdds(c, adds, m.needsDeltas(commit))
	return true
}

// needsDeltas reports whether the Adds of commit must be logged as such. Others may overtake a prepared one,
// and a feed publishes the deltas.
func (m *Manager) needsDeltas(commit *api.Commit) bool {
	return len(commit.Participants) > 1 || m.feeds.MayHaveFeed()
}

// checkCommitBarriers reports whether the commit of c may get a timestamp. Otherwise it repeats
// the call of c once that is so.
func (m *Manager) checkCommitBarriers(c *transaction) bool {
	isAdmitted := m.cuts.AdmitCommit()
	if !isAdmitted {
		m.cuts.DelayCommit(c.call, m.newRepetition(c))
	}
	return isAdmitted
}

func (m *Manager) proposeCommit(c *transaction, record *logpb.TransactionRecord) {
	m.leader.Propose(&logpb.Command{Body: &logpb.Command_Commit{Commit: record}}, func(effects storage.Effects) {
		m.Metrics.Increment(metrics.Commits)
		m.removeFinishedTransaction(c, &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_COMMITTED, Timestamp: effects.Timestamp, CommitDigest: record.CommitDigest})
	})
}

// proposePrepare logs the read locks too. Without them, a later leader could
// admit a conflicting write while another participant is still unprepared.
func (m *Manager) proposePrepare(c *transaction, record *logpb.TransactionRecord) {
	record.Locks, record.Participants, record.Priority = exportLocks(c), c.record.Participants, c.Priority
	if m.cluster.IsActive(format.SessionLeases) {
		record.SessionId, record.SessionNumber = c.leaseKey.SessionID, c.leaseKey.Number
	}
	m.leader.Propose(&logpb.Command{Body: &logpb.Command_Prepare{Prepare: record}}, func(storage.Effects) {
		m.Metrics.Increment(metrics.Prepares)
		c.setState(statePrepared)
		m.phases.recordEnd(c, api.TransactionState_TRANSACTION_STATE_PREPARED)
		observers := c.record.Observers
		c.record.Observers = nil
		for _, call := range observers {
			m.reportRecord(call, c.ID, c)
		}
		m.resolver.NotifySubscribers(c.ID)
		if !m.leader.IsFrozen() {
			m.resolver.ContinueAfterPrepare(&c.record)
			m.wounder.woundAfterPrepare(c)
		}
	})
}

// addObserver makes call wait for the next record of c.
func (c *transaction) addObserver(call Call) {
	if len(c.record.Observers) == maxObserverCount {
		c.record.Observers[0].Respond(nil)
		c.record.Observers = slices.Delete(c.record.Observers, 0, 1)
	}
	c.record.Observers = append(c.record.Observers, call)
}

// reportRecord answers call, now or after a proposal is applied, if the log
// determines the answer. c is the context of id, or nil.
func (m *Manager) reportRecord(call Call, id api.TransactionID, c *transaction) (isAnswered bool) {
	switch status := call.GetRequest().GetStatus(); {
	case c == nil:
		outcome := m.records.GetRecordedOutcome(id)
		if outcome == nil {
			return false
		}
		// A prepared participant would take an expired ID for an abort.
		if outcome.State == api.TransactionState_TRANSACTION_STATE_EXPIRED && status.GetPrepared() && m.records.MayHaveLostRecord(status) {
			outcome = api.NewLostOutcome(nil)
		}
		call.Respond(&api.Response{Outcome: m.resolver.AddAbortReceipt(call, id, outcome)})
	case !c.hasRecord():
		return false
	case c.state != statePrepared:
		c.addObserver(call)
		m.expediteOutcome(c)
	case status != nil && !status.OwnRecord && id.HomePartitionID() == m.id:
		c.addObserver(call)
		m.resolver.ResolveForObservers(&c.record)
	default:
		call.Respond(&api.Response{Outcome: m.records.GetVote(c.ID, call)})
	}
	return true
}

// abort ends an open transaction and releases its locks.
func (m *Manager) abort(c *transaction, cause api.AbortCause) {
	if c.spilledBytes > 0 || cause == api.AbortCause_ABORT_CAUSE_TIMEOUT && m.needsExpiryRecord(c) {
		m.logOutcome(c, c.newAbortedOutcome(cause))
		return
	}
	m.countAbort(cause)
	m.phases.recordEnd(c, api.TransactionState_TRANSACTION_STATE_ABORTED)
	m.releaseLocks(c)
	c.setState(stateAborted)
	c.abortCause, c.writes = cause, writeset.Set{}
	// A client that finds no context takes that for a failover, and rebuilds the transaction.
	c.deadline, c.expiresWhenIdle = max(c.deadline, m.Loop.Now()+api.IdleTimeout), false
	m.recordChange(c)
	if c.call != nil {
		m.reportAbort(c)
	}
}

// reportAbort answers the request of an aborted transaction. The answer to a commit
// must be durable first, since a copy of that commit could reach a later leader.
func (m *Manager) reportAbort(c *transaction) {
	outcome := c.newAbortedOutcome(c.abortCause)
	if commit := c.call.GetRequest().GetCommit(); commit != nil && !commit.ReadOnly {
		m.logOutcome(c, outcome)
	} else {
		// The caller of a detached statement may miss this answer, and resend it until the transaction's timeout.
		if isDetached := c.sequence>>api.StatementNumberShift != 0; !isDetached {
			c.deadline = min(c.deadline, m.Loop.Now()+api.IdleTimeout)
		}
		m.respond(c, &api.Response{Outcome: outcome})
	}
}

// logOutcome logs the outcome of c.
func (m *Manager) logOutcome(c *transaction, outcome *api.Outcome) {
	if outcome.Cause == api.AbortCause_ABORT_CAUSE_CONDITION_FAILED && !m.cluster.IsActive(format.ConditionReports) {
		outcome.OtherFailedKeys, outcome.PassedKeys = nil, nil
	}
	isAwaited := c.HasDependents() || len(c.record.Observers)+len(c.snapshotWaiters)+c.spilledBytes > 0
	if c.isCommitted = outcome.IsCommitted(); !c.isCommitted {
		if c.state != stateAborted {
			m.countAbort(outcome.Cause)
		}
		m.releaseLocks(c)
	} else {
		outcome = m.records.AddCommitDigest(c.ID, outcome)
		m.releaseEarly(c)
	}
	c.setState(stateFinishing)
	if call := m.takeCall(c); call != nil {
		c.addObserver(call)
	}
	m.leader.Propose(m.newFinishCommand(c.ID[:], outcome), func(storage.Effects) { m.removeFinishedTransaction(c, outcome) })
	if isAwaited {
		m.expediteOutcome(c)
	}
}

// removeFinishedTransaction removes c after its outcome is applied.
func (m *Manager) removeFinishedTransaction(c *transaction, outcome *api.Outcome) {
	m.rows.released = slices.DeleteFunc(m.rows.released, func(released *transaction) bool { return released == c })
	m.phases.recordEnd(c, outcome.State)
	m.removeTransaction(c)
	for _, call := range c.record.Observers {
		call.Respond(&api.Response{Outcome: m.resolver.AddAbortReceipt(call, c.ID, outcome)})
	}
	c.record.Observers = nil
	m.resolver.NotifySubscribers(c.ID)
	c.ResumeSnapshotWaiters()
	if c.spilledBytes > 0 {
		m.cleanup.StartCleanup()
	}
}

func (m *Manager) handleFinish(call Call, finish *api.Finish) {
	id, outcome := api.TransactionID(finish.TransactionId), finish.Outcome
	c := m.transactionsByID[id]
	if m.clients.recordFinish(c, call); !outcome.IsCommitted() {
		m.releaseTransaction(id, outcome)
	} else if c != nil && c.state == statePrepared {
		if err := m.checkCommittedOutcome(c, outcome); err != nil {
			call.Respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_INVALID, "%v", err))
			m.resolver.RefreshPrepared(&c.record, false)
			return
		}
		m.logCommittedOutcome(c, outcome)
	}
	call.Respond(&api.Response{})
}

// checkCommittedOutcome refuses a commit that cannot be that of prepared transaction c, or whose
// timestamp only the prepare records can confirm. Resolution then finds the true one.
func (m *Manager) checkCommittedOutcome(c *transaction, outcome *api.Outcome) error {
	if low, high := m.partition.Prepared.Get(c.ID).Record.Timestamp, m.leader.GetMaxClientTimestamp(); outcome.Timestamp < low || outcome.Timestamp > high {
		return fmt.Errorf("commit timestamp is %d, expected %d to %d", outcome.Timestamp, low, high)
	}
	// Only the listed participants apply their writes, and the coordinator keeps the outcome only for them.
	listedIDs := append(make([]uint64, 0, 8), outcome.Participants...)
	slices.Sort(listedIDs)
	isOmitted := func(partitionID uint64) bool {
		_, isListed := slices.BinarySearch(listedIDs, partitionID)
		return !isListed
	}
	if slices.ContainsFunc(c.record.Participants, isOmitted) {
		return fmt.Errorf("participants are %v, expected all of %v", outcome.Participants, c.record.Participants)
	}
	if c.ID.HomePartitionID() != m.id {
		return nil
	}
	// The coordinator would keep the outcome for ever for a participant that does not exist.
	if unknownIDs := m.resolver.ListUnknownPartitions(outcome.Participants); len(unknownIDs) > 0 {
		return fmt.Errorf("participants %v are unknown", unknownIDs)
	}
	return nil
}

// lockCommit acquires the locks of commit's conditions and mutations. adds is the result
// of combineAdds.
func (m *Manager) lockCommit(c *transaction, commit *api.Commit, adds writeset.Set) bool {
	for index := range countOperations(commit) {
		if !m.lockOperation(c, commit, adds, index) {
			return false
		}
	}
	return true
}

// lockOperation is lockCommit for one operation. index counts the mutations, and then the conditions.
func (m *Manager) lockOperation(c *transaction, commit *api.Commit, adds writeset.Set, index int) bool {
	if index >= len(commit.Mutations) {
		return m.acquireLock(c, lock.Lock{Key: commit.Conditions[index-len(commit.Mutations)].Key, Mode: lock.Shared})
	}
	mutation, mode := commit.Mutations[index], lock.Exclusive
	if isAdd(mutation) && isAdd(adds.Get(mutation.Key)) && !m.rows.hasIntent(c, mutation.Key) {
		mode = lock.Increment
	}
	return m.acquireLock(c, lock.Lock{Key: mutation.Key, Mode: mode})
}
