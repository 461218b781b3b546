package txn

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/metrics"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// commitReadOnly keeps the context until the confirmation, so that a switch in
// between hands it off.
func (m *Manager) commitReadOnly(c *context) {
	if c.writes.byteCount+c.spilledBytes > 0 {
		m.respond(c, api.NewErrorResponse(api.ErrorCode_ERROR_CODE_INVALID, "read-only commit of transaction %s, which has writes", c.ID))
		return
	}
	if m.recordIfListed(c) {
		return
	}
	call := c.call
	confirm := m.skipIfFrozen(func() {
		if c.call == call && c.state == stateOpen && !m.recordIfListed(c) {
			m.Metrics.Increment(metrics.ReadOnlyCommits)
			m.recordEnd(c, api.TransactionState_TRANSACTION_STATE_COMMITTED)
			m.respond(c, &api.Response{Outcome: &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_COMMITTED}})
			m.discardContext(c)
		}
	})
	if len(m.released) == 0 {
		m.replica.ConfirmLeadership(confirm)
		return
	}
	// The transaction may have read an unapplied commit, whose timestamp must reach
	// the clock before a later writer gets its locks. An empty entry waits for that.
	m.propose(&api.Command{}, func(storage.Effects) { confirm() })
}

// recordIfListed gives the read-only commit of c a record if a listing has shown its ID, since a
// status query would take a missing one for an abort. The client must know of that record, or
// it would report an unanswered commit as aborted.
func (m *Manager) recordIfListed(c *context) (isListed bool) {
	switch {
	case !c.isIDListed || c.ID.HomePartitionID() != m.id:
		return false
	case c.call.GetRequest().GetCommit().AcceptsRecordRequest:
		m.respond(c, &api.Response{RecordRequired: true})
	default:
		c.state = stateCommitting
		c.addObserver(m.takeCall(c))
		m.proposeCommit(c, &api.TransactionRecord{Id: c.ID[:], Timestamp: m.Runtime.GetWallTime()})
	}
	return true
}
