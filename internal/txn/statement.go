package txn

import (
	"bytes"
	"fmt"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// answerFromRecord answers a statement or commit whose transaction has a record here.
//
// Invariant: it precedes every refusal, since a refusal tells the client that the commit
// was not logged. Even the only copy of a commit may have a record: a leader that is
// elected again dispatches the unanswered calls of its previous term.
func (m *Manager) answerFromRecord(call Call) (isAnswered bool) {
	header := service.GetHeader(call.GetRequest())
	if header == nil {
		return false
	}
	id := api.TransactionID(header.Id)
	c := m.transactionsByID[id]
	if m.reportRecord(call, id, c) {
		if call.GetRequest().GetCommit() != nil {
			m.Metrics.Increment(metrics.DuplicateCommits)
		}
		return true
	}
	return c == nil && (m.records.RejectIfPrecedesRestore(call, id) || m.readOnly.answerResentCommit(call)) || m.records.RejectStaleLossCount(call, header)
}

// handleTransactional finds or creates the context of a statement or commit whose
// transaction has no record, and runs the request in it.
func (m *Manager) handleTransactional(call Call, header *api.TransactionHeader) {
	id := api.TransactionID(header.Id)
	c := m.transactionsByID[id]
	if m.leader.RejectIfSplit(call) || m.rejectIfRestoreLocked(call) {
		return
	}
	if cause := m.findAbortCause(c, call, header); cause != api.AbortCause_ABORT_CAUSE_UNSPECIFIED {
		if m.abort(c, cause); c.hasRecord() {
			c.addObserver(call)
			return
		}
	}
	// No token describes both statements, so none may commit.
	isInConflict := c != nil && (api.AreStatementsInConflict(header.Sequence, c.sequence) || c.hasStatementUnknownTo(header))
	if isInConflict && c.state == stateOpen {
		m.abort(c, api.AbortCause_ABORT_CAUSE_SETTLED)
	}
	if isInConflict || c != nil && header.Sequence < c.sequence {
		call.Respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_INVALID,
			"transaction %s is at sequence %d, so request %d is stale", id, c.sequence, header.Sequence))
		return
	}
	if c != nil && c.state == stateOpen && header.Rebuild && header.Epoch == 0 && header.Sequence > c.sequence {
		if c.spilledBytes > 0 {
			m.abort(c, api.AbortCause_ABORT_CAUSE_CONTEXT_LOST)
			c.addObserver(call)
			return
		}
		m.removeTransaction(c)
		c = nil
	}
	switch {
	case c != nil && c.state == stateAborted:
	case header.Epoch != 0 && (c == nil || c.epoch != header.Epoch):
		m.reportLostContext(call, header)
		return
	case c == nil:
		if c = m.admitTransaction(call, header); c == nil {
			return
		}
	}
	if c.isOpen() && header.Sequence > c.sequence {
		c.effects = requestEffects{progress: logpb.RequestProgress_REQUEST_PROGRESS_RECEIVED}
	}
	hasProgress := c.commit.uncheckedConditions != nil || c.commit.addedRows != nil || c.commit.large != nil
	if hasProgress && (c.call == nil || !isSameCommit(c.call.GetRequest().GetCommit(), call.GetRequest().GetCommit())) {
		m.discardCommitProgress(c)
		c.releaseAddedRows()
	}
	m.clients.recordRequest(c, call, header)
	if m.phases.recordRequest(c, call, header); c.call != nil {
		c.call.Respond(nil)
	}
	c.call, c.sequence, c.activityTime, c.leaseKey = call, header.Sequence, m.clients.getTime(), getLeaseKey(header)
	m.transactions.recordTimers(c)
	switch {
	case m.refuseIfCommitMayBeLost(c):
	case c.state == stateAborted:
		m.reportAbort(c)
	case m.checkMemoryLimits(c):
		m.executeCall(c)
	}
}

// findAbortCause returns why c, which may be nil, must abort before it takes call, if it must.
func (m *Manager) findAbortCause(c *transaction, call Call, header *api.TransactionHeader) api.AbortCause {
	switch {
	case c == nil || !c.isOpen():
	case m.clients.isSweepOverdue(c, call):
		return api.AbortCause_ABORT_CAUSE_TIMEOUT
	case m.mayMisreportDelete(c, call.GetRequest().GetStatement(), header):
		return api.AbortCause_ABORT_CAUSE_CONFLICT
	}
	return api.AbortCause_ABORT_CAUSE_UNSPECIFIED
}

// isSameCommit ignores the timeouts in the header, which differ between the copies of a commit.
func isSameCommit(first, second *api.Commit) bool {
	getContent := func(commit *api.Commit) *api.Commit {
		return &api.Commit{
			Header: &api.TransactionHeader{Sequence: commit.Header.Sequence}, Participants: commit.Participants,
			Conditions: commit.Conditions, Mutations: commit.Mutations, ReadOnly: commit.ReadOnly, Digest: commit.Digest,
		}
	}
	// For a large commit, this takes a fraction of the time of proto.Equal.
	return first != nil && second != nil && bytes.Equal(api.MustMarshal(getContent(first)), api.MustMarshal(getContent(second)))
}

// hasStatementUnknownTo reports whether c has received a detached statement that the token behind
// header omits. If the token lacks the epoch, only writes prove that, since a context without writes
// may be the copy that a split has left in a child.
func (c *transaction) hasStatementUnknownTo(header *api.TransactionHeader) bool {
	receivedNumber := c.sequence >> api.StatementNumberShift
	if header.AnsweredStatementNumber != 0 {
		return header.Sequence > c.sequence && receivedNumber > uint64(header.AnsweredStatementNumber)
	}
	isLater := header.Sequence>>api.StatementNumberShift > receivedNumber
	return isLater && header.Epoch == 0 && c.writes.GetBytes()+c.spilledBytes > 0
}

// reportLostContext confirms leadership first, because a deposed leader also lacks
// the transactions that its successor holds.
func (m *Manager) reportLostContext(call Call, header *api.TransactionHeader) {
	m.leader.ConfirmLeadership(func() {
		m.Metrics.Increment(metrics.ContextsLost)
		call.Respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_CONTEXT_LOST,
			"partition %d has no context with epoch %d for transaction %s", m.id, header.Epoch, api.TransactionID(header.Id)))
	})
}

// admitTransaction creates the context for a transaction's first request here, or answers
// call and returns nil. A transaction that is already on this loop is not refused, since it
// could wait for its own memory; checkMemoryLimits bounds it.
func (m *Manager) admitTransaction(call Call, header *api.TransactionHeader) *transaction {
	if m.IsMemoryFull() && m.getTransactionBytes(api.TransactionID(header.Id)) == 0 {
		m.leader.ShedCall(call, m.DescribeMemoryLimit())
		return nil
	}
	m.lastEpoch++
	c := m.openTransaction(header, m.lastEpoch)
	if m.partition.Outcomes.PrecedesAbortFence(c.ID) {
		m.abortAtLimit(c, fmt.Sprintf("it began too long ago for partition %d, which has refused many transactions for lack of disk space", m.id))
	} else if header.Rebuild {
		m.Metrics.Increment(metrics.ContextsRebuilt)
		// A listing may have shown the lost context.
		c.isIDListed = true
	} else if m.ended.hasID(c.ID) {
		c.setState(stateAborted)
		c.abortCause, c.deadline = api.AbortCause_ABORT_CAUSE_ROLLBACK, m.Loop.Now()
		m.recordChange(c)
	} else if m.hasStatementMarker(c.ID) {
		m.abort(c, api.AbortCause_ABORT_CAUSE_CONTEXT_LOST)
	}
	return c
}

// executeStatement needs no recorded rows for a repeated statement: its locks are still
// held, so reading again returns the same ones. c.effects keeps it from writing again.
func (m *Manager) executeStatement(c *transaction, statement *api.Statement) {
	if !m.ensureStatementMarker(c, statement.Header) {
		return
	}
	if len(statement.Mutations) > 0 && c.effects.progress != logpb.RequestProgress_REQUEST_PROGRESS_BUFFERED {
		if !m.bufferWrites(c, statement.Mutations) {
			return
		}
		c.effects.progress = logpb.RequestProgress_REQUEST_PROGRESS_BUFFERED
	}
	if m.shouldSpill(c) {
		if !m.abortStaleSpill(c, statement.Header) {
			m.spillWrites(c)
		}
		return
	}
	if statement.Range != nil && !m.preparePage(c, statement.Range) {
		return
	}
	for _, read := range statement.Keys {
		if !m.acquireReadLock(c, lock.Lock{Key: read.Key, Mode: m.queues.getReadMode(c, read)}) {
			return
		}
	}
	result := &api.ReadResult{}
	if statement.Range != nil && !m.executePage(c, statement.Range, result) {
		return
	}
	result.Values = storage.ReadValues(&m.partition.Rows, m.Settings.StepBytes, statement.Keys, func(read *api.KeyRead) *api.Value { return m.rows.readKey(c, read.Key) })
	if service.ReserveResult(&m.leader, c.call, result, m, (*Manager).retryStatement) {
		m.takeCall(c).Respond(&api.Response{Result: result, Epoch: c.epoch})
	}
}

// bufferWrites reports whether c has the locks of writes, and has added them to its own.
func (m *Manager) bufferWrites(c *transaction, writes []*api.Mutation) bool {
	for _, write := range writes {
		if !m.acquireLock(c, lock.Lock{Key: write.Key, Mode: lock.Exclusive}) {
			return false
		}
	}
	c.writes.PutPacked(writes)
	c.KeepLocks()
	return true
}

// acquireReadLock escalates first if c has too many locks of the mode, which bounds
// its prepare record and its part of a handoff.
func (m *Manager) acquireReadLock(c *transaction, requested lock.Lock) bool {
	if c.GetLockBytes(requested.Mode) >= m.Settings.EscalationBytes {
		boundaries := c.call.GetRequest().GetStatement().GetHeader().GetPermissionBoundaries()
		if !m.locks.Escalate(&c.Owner, requested.Mode, c.ListBoundedCovers(requested.Mode, boundaries, m.partition.State.Partition, m.Settings.EscalationBytes/2)) {
			return false
		}
		m.Metrics.Increment(metrics.LockEscalations)
	}
	return m.acquireLock(c, requested)
}

// retryStatement does nothing if a later request has replaced call.
func (m *Manager) retryStatement(call Call) {
	if c := m.transactionsByID[api.TransactionID(call.GetRequest().GetStatement().Header.Id)]; c != nil && c.call == call {
		m.executeCall(c)
	}
}
