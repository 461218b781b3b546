package txn

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/restore"
)

// rejectIfRestoreLocked answers an application's call during a restore.
func (m *Manager) rejectIfRestoreLocked(call Call) (isRejected bool) {
	if !m.restore.IsLocked() {
		return false
	}
	// The client's status query follows, and needs a context to report a definite abort.
	if header := call.GetRequest().GetCommit().GetHeader(); header != nil && !m.IsMemoryFull() {
		if id := api.TransactionID(header.Id); m.transactionsByID[id] == nil && m.records.MayBeForeign(id) {
			m.abort(m.addTransaction(id, 0), api.AbortCause_ABORT_CAUSE_SETTLED)
		}
	}
	return m.restore.RejectIfLocked(call)
}

func (m *Manager) abortOpenTransactions() {
	for _, c := range slices.Clone(m.transactions.Members()) {
		if c.state == stateOpen {
			m.respond(c, restore.NewLockedResponse())
			m.abort(c, api.AbortCause_ABORT_CAUSE_SETTLED)
		}
	}
}

// IsRestoreLockedBy reports whether the run with generation owns the restore lock after all proposals so far.
func (m *Manager) IsRestoreLockedBy(generation uint64) bool { return m.restore.IsLockedBy(generation) }

// discardForeignTransactions leaves the answers for aborted transactions to records.View.
func (m *Manager) discardForeignTransactions() {
	for _, c := range slices.Clone(m.transactions.Members()) {
		if c.state == stateAborted && m.records.PrecedesRestore(c.ID) {
			m.discardTransaction(c)
		}
	}
}
