package txn

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// releaseTransaction ends the context, if any, of a transaction that is reported as aborted.
func (m *Manager) releaseTransaction(id api.TransactionID, reported *api.Outcome) {
	switch c := m.transactionsByID[id]; {
	case c == nil:
		m.ended.addID(id)
	case c.state == statePrepared, c.state == stateCommitting:
		m.resolver.RecordAbortReport(&c.record, reported)
	case c.state == stateOpen || c.state == stateAborted:
		if c.state == stateOpen {
			m.abort(c, api.AbortCause_ABORT_CAUSE_ROLLBACK)
		}
		if c.state == stateAborted {
			m.discardTransaction(c)
		}
	}
}

// handleRelease answers once no later leader can have one of the contexts. Only a handoff
// that this Manager seals could restore an open one, and that includes its removal. A
// deposed leader lacks the contexts of its successor, so it must not answer.
func (m *Manager) handleRelease(call Call, release *api.Release) {
	if m.leader.RejectIfSplit(call) {
		return
	}
	outcome, hasProposal := api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_ROLLBACK), false
	for index, encodedID := range slices.Concat(release.TransactionIds, release.FencedIds) {
		id := api.TransactionID(encodedID)
		reported := api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_ROLLBACK)
		if index < len(release.AbortReceipts) {
			reported.AbortReceipt = release.AbortReceipts[index]
		}
		m.releaseTransaction(id, reported)
		if index >= len(release.TransactionIds) {
			m.refuseLateStatements(id, outcome)
		}
		hasProposal = hasProposal || m.transactionsByID[id] != nil
	}
	acknowledge := func() { call.Respond(&api.Response{}) }
	if hasProposal {
		// An empty entry is applied after the outcomes.
		m.leader.Propose(&logpb.Command{}, func(storage.Effects) { acknowledge() })
	} else {
		m.leader.ConfirmLeadership(acknowledge)
	}
}

// refuseLateStatements logs outcome for a transaction without a context or record.
// Unlike Manager.ended, that lasts for the retention and reaches later leaders.
func (m *Manager) refuseLateStatements(id api.TransactionID, outcome *api.Outcome) {
	if m.transactionsByID[id] != nil {
		return
	}
	if id.StartTime() >= m.partition.State.ExpiryTimestamp && m.partition.Outcomes.Get(id) == nil {
		c := m.addTransaction(id, 0)
		// The abort of an actual transaction is already counted.
		c.setState(stateAborted)
		m.logOutcome(c, outcome)
	}
}
