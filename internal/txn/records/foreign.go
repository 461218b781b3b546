package records

import (
	"math"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// The absence of a record proves an abort only for an ID with this cluster's tag. Another
// cluster may have committed any other ID, and a restore brings its rows but not its outcomes.

// MayBeForeign reports whether id may belong to a cluster from whose backup this one
// was restored. So may every ID of a client of format version 1, which adds no tag.
func (v *View) MayBeForeign(id api.TransactionID) bool {
	boundary := v.leader.Partition.State.Restore.GetBoundary()
	return boundary != nil && !v.hasTag(id, api.TransactionTag(boundary.TransactionTag))
}

// hasTag reports whether id has clusterTag, as derived for any unsafe recovery of its coordinator so far.
// For another coordinator it can become true later, once the directory has that unsafe recovery.
func (v *View) hasTag(id api.TransactionID, clusterTag api.TransactionTag) bool {
	maxCount := v.leader.Partition.State.Partition.GetUnsafeRecoveryCount()
	if id.HomePartitionID() != v.leader.PartitionID {
		maxCount = v.leader.GetRoute(id.HomePartitionID()).GetPartition().GetUnsafeRecoveryCount()
	}
	for count := range maxCount + 1 {
		if clusterTag.DeriveForUnsafeRecovery(count).Matches(id) {
			return true
		}
	}
	return false
}

// lacksClusterTag reports whether nothing proves that id began in this cluster. The IDs of the
// metadata partition have no tag, and only their own sender asks for their status.
func (v *View) lacksClusterTag(id api.TransactionID) bool {
	return v.leader.PartitionID != api.MetadataPartitionID && !v.hasTag(id, v.leader.ClusterTag)
}

// PrecedesRestore reports whether the effects of id may be in the restored rows.
func (v *View) PrecedesRestore(id api.TransactionID) bool {
	return id.StartTime() < v.leader.Partition.State.Restore.GetBoundary().GetStartTime() && v.MayBeForeign(id)
}

// isReplacedByRestore reports whether outcome is a commit of this cluster from before its restore.
// The backup may descend from an earlier backup of this cluster, which lacks that commit.
func (v *View) isReplacedByRestore(outcome *api.Outcome) bool {
	replacedTimestamp := v.leader.Partition.State.Restore.GetBoundary().GetReplacedTimestamp()
	return replacedTimestamp > 0 && outcome.IsCommitted() && outcome.Timestamp <= replacedTimestamp
}

// RejectIfPrecedesRestore answers a statement or commit without a context or record. A later
// copy may be admitted, so the answer is not an outcome on which the coordinator could rely.
func (v *View) RejectIfPrecedesRestore(call service.Call, id api.TransactionID) (isRejected bool) {
	if isRejected = v.PrecedesRestore(id); isRejected {
		call.Respond(&api.Response{Outcome: &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_EXPIRED}})
	}
	return isRejected
}

// MayLackForeignRecord reports whether this partition is the coordinator of the transaction of status, and
// another cluster may have its record. It has no context or record here.
func (v *View) MayLackForeignRecord(status *api.Status) bool {
	id := api.TransactionID(status.TransactionId)
	return id.HomePartitionID() == v.leader.PartitionID && !status.Prepared && (v.MayBeForeign(id) || v.lacksClusterTag(id))
}

// GetStartTimeBound exceeds the start time of every transaction whose effects are in the
// rows. After a split, that holds for the highest bound of the two halves.
func (v *View) GetStartTimeBound() int64 {
	latestTime := v.leader.Partition.Outcomes.BoundCommittedStartTimes(v.leader.Runtime.GetWallTime())
	return max(min(latestTime, math.MaxInt64-1)+1, v.leader.Partition.State.Restore.GetBoundary().GetStartTime())
}
