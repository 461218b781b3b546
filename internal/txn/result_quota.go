package txn

import "github.com/handoffdb/handoffdb/api"

// reserveResult reports whether result may be kept and sent to the client of call. If not,
// the caller discards it, and retry reads it again once the client has taken earlier ones.
func (m *Manager) reserveResult(call Call, result *api.ReadResult, retry func(*Manager, Call)) bool {
	byteCount := result.SizeVT()
	return byteCount < api.LargeMessageBytes || call.ReserveResult(byteCount, m.skipIfFrozen(func() { retry(m, call) }))
}

func (m *Manager) retryRead(call Call) { m.handleRead(call, call.GetRequest().GetRead()) }

// retryStatement does nothing if a later request has replaced call.
func (m *Manager) retryStatement(call Call) {
	if c := m.contextsByID[api.TransactionID(call.GetRequest().GetStatement().Header.Id)]; c != nil && c.call == call {
		m.executeCall(c)
	}
}
