package txn

import "github.com/handoffdb/handoffdb/api"

// reserveResult reports whether result may be kept and sent to the client of call. If not,
// the caller discards it, and retry reads it again once the client has taken earlier ones.
// After true, the caller responds without waiting for a lock or a quorum.
func (m *Manager) reserveResult(call Call, result *api.ReadResult, retry func(*Manager, Call)) bool {
	return !isLargeResult(result) || call.ReserveResult(result.SizeVT(), m.skipIfFrozen(func() { retry(m, call) }))
}

func isLargeResult(result *api.ReadResult) bool { return result.SizeVT() >= api.LargeMessageBytes }

func (m *Manager) retrySnapshotRead(call Call) {
	if !m.rejectIfRestoreLocked(call) {
		m.readSnapshot(call, call.GetRequest().GetRead(), true)
	}
}

func (m *Manager) retryConfirmedRead(call Call) { m.startConfirmedRead(call, nil) }

// retryStatement does nothing if a later request has replaced call.
func (m *Manager) retryStatement(call Call) {
	if c := m.transactionsByID[api.TransactionID(call.GetRequest().GetStatement().Header.Id)]; c != nil && c.call == call {
		m.executeCall(c)
	}
}
