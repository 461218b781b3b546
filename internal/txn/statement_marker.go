package txn

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// The first token of a detached transaction has no epoch. If its caller reuses that token
// after a failover or a timeout has removed the context, the request looks like the first
// of a new transaction, which would commit without the earlier statements. The coordinator
// therefore logs a marker before it executes the first statement.
//
// A marker is the refusal of an ID that is derived from the transaction's. It is thus stored,
// copied and purged as an outcome is, at every format version.

// getMarkerID keeps the start time and the coordinator of id, and changes its tag.
func getMarkerID(id api.TransactionID) api.TransactionID {
	const tagOffset = 8
	id[tagOffset] ^= 0x80
	return id
}

// hasStatementMarker reports whether the marker of id is proposed or applied.
func (m *Manager) hasStatementMarker(id api.TransactionID) bool {
	return id.HomePartitionID() == m.id && (m.isMarkerPending[id] || m.partition.Outcomes.Get(getMarkerID(id)) != nil)
}

// ensureStatementMarker reports whether the statement of c may run. If not, it is executed
// again once the marker is applied.
func (m *Manager) ensureStatementMarker(c *transaction, header *api.TransactionHeader) (isReady bool) {
	isFirstDetached := header.Epoch == 0 && header.Sequence>>api.StatementNumberShift != 0
	if !isFirstDetached || c.ID.HomePartitionID() != m.id {
		return true
	}
	if m.hasStatementMarker(c.ID) {
		return !m.isMarkerPending[c.ID]
	}
	// The fence already keeps the token from opening another context.
	if m.partition.Outcomes.PrecedesAbortFence(c.ID) {
		return true
	}
	// Its marker would not be stored, and it cannot commit.
	if c.ID.StartTime() < m.partition.State.ExpiryTimestamp {
		m.abort(c, api.AbortCause_ABORT_CAUSE_TIMEOUT)
		return false
	}
	if m.isMarkerPending == nil {
		m.isMarkerPending = make(map[api.TransactionID]bool)
	}
	m.isMarkerPending[c.ID] = true
	markerID := getMarkerID(c.ID)
	m.leader.Propose(m.newFinishCommand(markerID[:], api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_UNSPECIFIED)), func(storage.Effects) {
		if delete(m.isMarkerPending, c.ID); !m.leader.IsFrozen() {
			m.executeCall(c)
		}
	})
	return false
}
