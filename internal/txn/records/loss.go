package records

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// After an operator has accepted the loss of a partition's data, the absence of an earlier
// transaction's record there proves nothing. It may have been acknowledged as committed,
// or as aborted. A participant that is still prepared discards its writes, so that the
// transaction is lost as a whole, and logs an outcome that does not claim an abort.

// PrecedesLoss reports whether the latest loss has expired id. A later start time proves nothing.
func (v *View) PrecedesLoss(id api.TransactionID) bool {
	return id.StartTime() < v.leader.Partition.State.LostBefore
}

// lacksUnsafeRecoveryTag reports whether this partition is the coordinator of id and has had a loss, of which
// the client did not know at the start. Its clock may be ahead, so PrecedesLoss can miss such an ID.
func (v *View) lacksUnsafeRecoveryTag(id api.TransactionID) bool {
	state := v.leader.Partition.State
	return state.LostBefore != 0 && id.HomePartitionID() == v.leader.PartitionID && v.mayPrecedeLoss(id, state.Partition)
}

// NeedsResumedRoute reports whether the sender of request needs the partition's route for its tags and loss counts.
// A pin needs it too: it has no key by which a leader could notice the range of a discarded split.
func (v *View) NeedsResumedRoute(request *api.Request) bool {
	if v.leader.Partition.State.LostBefore == 0 {
		return false
	}
	if request.GetPin() != nil || request.GetSyncSnapshots() != nil {
		return true
	}
	lacksTag := func(id []byte) bool {
		return len(id) == api.TransactionIDBytes && v.lacksUnsafeRecoveryTag(api.TransactionID(id))
	}
	if header := service.GetHeader(request); header != nil {
		return v.isLossCountStale(header.LossCount) || lacksTag(header.Id)
	}
	return lacksTag(request.GetStatus().GetTransactionId())
}
