package txn

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn/lease"
)

// HasRecentContext reports whether a transaction that began here within maxAge
// is still open.
func (m *Manager) HasRecentContext(maxAge time.Duration) bool {
	return slices.ContainsFunc(m.transactions.Members(), func(c *transaction) bool {
		return c.state == stateOpen && m.Loop.Now()-c.creationTime < maxAge
	})
}

// IsTooLargeToSplit reports whether a transaction has intents, which a split
// could not divide, or the contexts exceed maxSplitTransactionBytes.
func (m *Manager) IsTooLargeToSplit() bool {
	return m.ownBytes > maxSplitTransactionBytes || len(m.partition.State.Owners) > 0
}

// CanSplit also requires that no prepare record or spill is applied or proposed.
func (m *Manager) CanSplit() bool {
	return !m.IsTooLargeToSplit() && m.partition.Prepared.Len() == 0 && !slices.ContainsFunc(m.transactions.Members(), func(c *transaction) bool {
		return c.spilledBytes > 0 || c.hasRecord() && len(c.record.Participants) > 1
	})
}

// Freeze stops the Manager at a statement boundary, and returns the remaining
// chunks of its handoff, which the caller logs after all earlier proposals. A
// transaction is either in the handoff or has a record in those proposals.
//
// Waiting requests are not part of the handoff. Their clients resend them, and
// the age order of the lock queues restores their positions.
func (m *Manager) Freeze() (chunks []*logpb.HandoffChunk) {
	for _, s := range m.services {
		s.Freeze()
	}
	m.leader.Freeze()
	for {
		chunk, isComplete := m.ExportChunk(nil)
		if chunks = append(chunks, chunk); isComplete && len(m.pacing.changed) == 0 {
			chunk.Contexts, chunk.Seal = m.exportPreparedTimers(m.readOnly.exportCommits(chunk.Contexts)), true
			return chunks
		}
	}
}

func (m *Manager) restorePrepared() {
	for prepared := range m.partition.Prepared.All() {
		record := prepared.Record
		c := m.addTransaction(api.TransactionID(record.Id), record.Priority)
		c.setState(statePrepared)
		c.record.Participants, c.leaseKey = record.Participants, lease.Key{SessionID: record.SessionId, Number: record.SessionNumber}
		c.activityTime = m.clients.getTime() - max(m.Loop.Now()-prepared.Time, m.preparedSilences[c.ID])
		m.restoreLocks(c, record.Writes, record.Locks)
		m.escrow.restoreReservations(c, record.Writes)
	}
	m.preparedSilences = nil
}

// ImportStep imports about Settings.BulkBytes of the chunks that follow those passed to
// ImportChunk, and reports whether all of handoff is imported.
func (m *Manager) ImportStep(handoff [][]byte) (isComplete bool) {
	if m.HasPredecessor() {
		m.reclaimTransactions(len(handoff))
	}
	for byteCount := 0; m.importedCount < len(handoff) && byteCount < m.Settings.BulkBytes; {
		byteCount += len(handoff[m.importedCount])
		m.ImportChunk(handoff[m.importedCount])
	}
	return m.importedCount == len(handoff)
}

// ClaimInheritedContext reports, at most once per transaction, whether that of id came from a handoff.
// Only then can a split have given a part of it to a child.
func (m *Manager) ClaimInheritedContext(id api.TransactionID) (isInherited bool) {
	if c := m.transactionsByID[id]; c != nil {
		isInherited, c.isInherited = c.isInherited, false
	}
	return isInherited
}

// restoreIntents attaches intents to their contexts, and aborts
// the transactions whose contexts were lost.
func (m *Manager) restoreIntents() {
	for _, owner := range m.partition.State.Owners {
		if owner.CommitTimestamp != 0 {
			continue
		}
		id := api.TransactionID(owner.Id)
		if c := m.transactionsByID[id]; c != nil {
			c.spilledBytes = m.Settings.SpillBytes
			m.registerIntentLocks(c)
		} else {
			m.logOutcome(m.addTransaction(id, 0), api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_CONTEXT_LOST))
		}
	}
}
