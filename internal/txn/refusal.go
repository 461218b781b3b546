package txn

import "github.com/handoffdb/handoffdb/api"

const overloadReason = "the node is overloaded"

// Refuse is Handle for a request that would add new work to an overloaded loop.
func (m *Manager) Refuse(call Call) {
	if m.answerFromRecord(call) {
		return
	}
	request := call.GetRequest()
	if len(request.GetCommit().GetParticipants()) < 2 || request.Permit != api.Permit_PERMIT_UNSPECIFIED {
		m.leader.ShedCall(call, overloadReason)
		return
	}
	// A client without permits would repeat this commit, while the other participants hold its locks.
	id := api.TransactionID(request.GetCommit().Header.Id)
	c := m.transactionsByID[id]
	if c != nil {
		m.Handle(call)
	} else if !m.leader.RejectIfSplit(call) && !m.rejectIfRestoreLocked(call) {
		c = m.addTransaction(id, 0)
		c.addObserver(call)
		m.logOutcome(c, api.NewLimitOutcome(overloadReason))
	}
}
