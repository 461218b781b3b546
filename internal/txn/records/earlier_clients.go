package records

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// Clients and nodes of format version 3 send no loss counts. The tag of an ID stands for the count of its
// coordinator. Nothing but a clock orders their commits against a loss of another participant, so those are refused.

// mayPrecedeLoss reports whether transaction id, without loss counts, may have begun before a loss of partition.
func (v *View) mayPrecedeLoss(id api.TransactionID, partition *api.Descriptor) bool {
	return id.HomePartitionID() != partition.Id || !v.leader.ClusterTag.DeriveForUnsafeRecovery(partition.GetUnsafeRecoveryCount()).Matches(id)
}

// MayHaveLostCommit reports whether this partition may have lost another copy of the commit of id, which call
// is or may follow. Even the first copy can arrive after the loss of a later one.
func (v *View) MayHaveLostCommit(call service.Call, id api.TransactionID) bool {
	request, state := call.GetRequest(), v.leader.Partition.State
	if state.LostBefore == 0 || service.GetHeader(request).HasLossCounts {
		return false
	}
	isLoggedCommit := request.GetCommit() != nil && !request.GetCommit().ReadOnly
	return (isLoggedCommit || request.FirstCopyAgeMs != 0) && v.mayPrecedeLoss(id, state.Partition)
}

// mayBePreparedBeforeLoss enforces invariant 3 of loss_counts.go for the query of an earlier node, which has no count.
// Its timestamp may be from a fast clock, so only the tag can prove that the transaction follows the loss.
func (v *View) mayBePreparedBeforeLoss(status *api.Status) bool {
	state := v.leader.Partition.State
	return status.PrepareTimestamp < state.LostBefore || state.LostBefore != 0 && v.mayPrecedeLoss(api.TransactionID(status.TransactionId), state.Partition)
}
