package txn

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/resolver"
)

func (m *Manager) handleStatus(call Call, status *api.Status) {
	id := api.TransactionID(status.TransactionId)
	c := m.transactionsByID[id]
	if status.OwnRecord && c != nil && c.state == stateCommitting {
		m.leader.ExpediteProposals()
	}
	switch {
	case m.reportRecord(call, id, c):
	case c == nil && m.answerFromAbortFence(call, status):
	case !status.Settle, m.clients.awaitsCommit(status, c):
		mayLackRecord := c == nil && m.records.MayLackForeignRecord(status) || m.records.MayHaveLostRecord(status)
		m.leader.RespondAsLeader(call, m.resolver.NewUndecidedResponse(status, mayLackRecord))
	case c == nil && m.refuseIfForeign(call, id):
	case m.refuseIfRecordMayBeLost(call, id, c):
	default:
		m.writeAbortRecord(call, id, c)
	}
}

// writeAbortRecord durably refuses a transaction that has no record, and then answers call.
// A commit that is still in the network finds the refusal.
func (m *Manager) writeAbortRecord(call Call, id api.TransactionID, c *transaction) {
	if c == nil {
		c = m.addTransaction(id, 0)
	}
	cause := api.AbortCause_ABORT_CAUSE_SETTLED
	switch {
	case c.state == stateAborted:
		cause = c.abortCause
	case resolver.IsLostContextQuery(call):
		cause = api.AbortCause_ABORT_CAUSE_CONTEXT_LOST
	case c.IsWaiting() || resolver.IsConflictQuery(call):
		cause = api.AbortCause_ABORT_CAUSE_CONFLICT
	}
	c.addObserver(call)
	m.logOutcome(c, c.newAbortedOutcome(cause))
}

// refuseIfForeign handles a forcing query for a transaction without a context or record.
// If that may be foreign, its coordinator logs a refusal as usual, but with the state expired.
func (m *Manager) refuseIfForeign(call Call, id api.TransactionID) (isRefused bool) {
	if !m.records.MayLackForeignRecord(call.GetRequest().GetStatus()) {
		return false
	}
	c := m.addTransaction(id, 0)
	c.addObserver(call)
	m.logOutcome(c, &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_EXPIRED})
	return true
}

// refuseIfRecordMayBeLost handles a forcing query if the record may be lost. Its refusal claims no abort.
func (m *Manager) refuseIfRecordMayBeLost(call Call, id api.TransactionID, c *transaction) (isRefused bool) {
	if isRefused = m.records.MayHaveLostRecord(call.GetRequest().GetStatus()); isRefused {
		if c == nil {
			c = m.addTransaction(id, 0)
		}
		c.addObserver(call)
		m.logOutcome(c, api.NewLostOutcome(nil))
	}
	return isRefused
}
