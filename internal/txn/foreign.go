package txn

import (
	"math"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// The absence of a record proves an abort only for an ID with this cluster's tag. Another
// cluster may have committed any other ID, and a restore brings its rows but not its outcomes.

// mayBeForeign reports whether id may belong to a cluster from whose backup this one
// was restored. So may every ID of a client of format version 1, which adds no tag.
func (m *Manager) mayBeForeign(id api.TransactionID) bool {
	boundary := m.partition.State.Restore.GetBoundary()
	return boundary != nil && !m.hasTag(id, api.TransactionTag(boundary.TransactionTag))
}

// hasTag reports whether id has clusterTag, as derived for any resumption of its home so far.
// For another home it can become true later, once the directory has that resumption.
func (m *Manager) hasTag(id api.TransactionID, clusterTag api.TransactionTag) bool {
	maxCount := m.partition.State.Partition.GetResumptionCount()
	if id.HomePartitionID() != m.id {
		maxCount = m.GetRoute(id.HomePartitionID()).GetPartition().GetResumptionCount()
	}
	for count := range maxCount + 1 {
		if clusterTag.DeriveForResumption(count).Matches(id) {
			return true
		}
	}
	return false
}

// lacksClusterTag reports whether nothing proves that id began in this cluster. The IDs of the
// metadata partition have no tag, and only their own sender asks for their status.
func (m *Manager) lacksClusterTag(id api.TransactionID) bool {
	return m.id != api.MetadataPartitionID && !m.hasTag(id, m.ClusterTag)
}

// precedesRestore reports whether the effects of id may be in the restored rows.
func (m *Manager) precedesRestore(id api.TransactionID) bool {
	return id.StartTime() < m.partition.State.Restore.GetBoundary().GetStartTime() && m.mayBeForeign(id)
}

// isReplacedByRestore reports whether outcome is a commit of this cluster from before its restore.
// The backup may descend from an earlier backup of this cluster, which lacks that commit.
func (m *Manager) isReplacedByRestore(outcome *api.Outcome) bool {
	replacedTimestamp := m.partition.State.Restore.GetBoundary().GetReplacedTimestamp()
	return replacedTimestamp > 0 && outcome.IsCommitted() && outcome.Timestamp <= replacedTimestamp
}

// getRecordedOutcome returns the answer for a transaction without a context, or nil if
// it can still commit. An abort from before the restore says nothing about the original.
func (m *Manager) getRecordedOutcome(id api.TransactionID) *api.Outcome {
	outcome := m.partition.Outcomes.Get(id)
	if outcome == nil && m.precedesLoss(id) {
		return api.NewLostOutcome(nil)
	}
	// Without a record, precedesRestore is final only at the home.
	cannotCommit := outcome != nil && !outcome.IsCommitted() || outcome == nil && id.HomePartitionID() == m.id
	if outcome == nil && id.StartTime() < m.partition.State.ExpiryTimestamp || cannotCommit && m.precedesRestore(id) || m.isReplacedByRestore(outcome) {
		return &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_EXPIRED}
	}
	return outcome
}

// rejectIfPrecedesRestore answers a statement or commit without a context or record. A later
// copy may be admitted, so the answer is not an outcome on which the home could rely.
func (m *Manager) rejectIfPrecedesRestore(call Call, id api.TransactionID) (isRejected bool) {
	if isRejected = m.precedesRestore(id); isRejected {
		call.Respond(&api.Response{Outcome: &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_EXPIRED}})
	}
	return isRejected
}

// mayLackForeignRecord reports whether this partition is the home of the transaction of status, and
// another cluster may have its record. It has no context or record here.
func (m *Manager) mayLackForeignRecord(status *api.Status) bool {
	id := api.TransactionID(status.TransactionId)
	return id.HomePartitionID() == m.id && !status.Prepared && (m.mayBeForeign(id) || m.lacksClusterTag(id))
}

// refuseIfForeign handles a settling query for a transaction without a context or record.
// If that may be foreign, its home logs a refusal as usual, but with the state expired.
func (m *Manager) refuseIfForeign(call Call, id api.TransactionID) (isRefused bool) {
	if !m.mayLackForeignRecord(call.GetRequest().GetStatus()) {
		return false
	}
	c := m.addTransaction(id, 0)
	c.addObserver(call)
	m.logOutcome(c, &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_EXPIRED})
	return true
}

// discardForeignTransactions leaves the answers for aborted contexts to getRecordedOutcome.
func (m *Manager) discardForeignTransactions() {
	for _, c := range slices.Clone(m.transactions.Members()) {
		if c.state == stateAborted && m.precedesRestore(c.ID) {
			m.discardTransaction(c)
		}
	}
}

// getStartTimeBound exceeds the start time of every transaction whose effects are in the
// rows. After a split, that holds for the highest bound of the two halves.
func (m *Manager) getStartTimeBound() int64 {
	latestTime := m.partition.Outcomes.BoundCommittedStartTimes(m.Runtime.GetWallTime())
	return max(min(latestTime, math.MaxInt64-1)+1, m.partition.State.Restore.GetBoundary().GetStartTime())
}
