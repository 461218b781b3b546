package txn

import "github.com/handoffdb/handoffdb/api"

func (m *Manager) retryConfirmedRead(call Call) { m.startConfirmedRead(call, nil) }

// retryStatement does nothing if a later request has replaced call.
func (m *Manager) retryStatement(call Call) {
	if c := m.transactionsByID[api.TransactionID(call.GetRequest().GetStatement().Header.Id)]; c != nil && c.call == call {
		m.executeCall(c)
	}
}
