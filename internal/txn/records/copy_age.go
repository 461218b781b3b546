package records

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// Clients and nodes of format version 3 send no loss counts. For their requests, clocks approximate
// the checks of loss_counts.go, and miss a loss if they are ahead by more than its outage lasted.

// MayHaveLostCommit reports whether an earlier copy of the commit of id may precede the loss. A detached
// commit has no age, so its coordinator judges it by the tag. Its other participants get it only with
// an epoch, or after the coordinator has reported it as undecided.
func (v *View) MayHaveLostCommit(call service.Call, id api.TransactionID) (mayBeLost bool) {
	request, lostBefore := call.GetRequest(), v.leader.Partition.State.LostBefore
	if request.FirstCopyAgeMs == 0 || lostBefore == 0 || service.GetHeader(request).HasLossCounts {
		return false
	}
	mayBeLost = v.leader.ClusterTag != 0 && v.lacksUnsafeRecoveryTag(id)
	if request.FirstCopyAgeMs != api.UnknownCopyAgeMs {
		age := v.getFirstCopyAge(call)
		// This node's wall clock may be ahead. Without the tag, only LoadTime then proves that the first copy follows the loss.
		mayBeLost = v.leader.Loop.Now()-age < v.leader.Partition.LoadTime && (mayBeLost || v.leader.Runtime.GetWallTime()-int64(age) < lostBefore)
	}
	return mayBeLost
}

// isFirstCopyBefore reports whether the first copy of the commit of call was sent before lossTime.
// This node's clock tells nothing while it is behind lossTime.
func (v *View) isFirstCopyBefore(call service.Call, lossTime int64) bool {
	sinceLoss := time.Duration(v.leader.Runtime.GetWallTime() - lossTime)
	return sinceLoss >= 0 && sinceLoss < v.getFirstCopyAge(call)
}

// getFirstCopyAge returns the least time that has passed since the first copy of a commit was sent.
func (v *View) getFirstCopyAge(call service.Call) time.Duration {
	age := v.leader.Loop.Now() - call.GetArrivalTime()
	if ageMs := call.GetRequest().FirstCopyAgeMs; ageMs != api.UnknownCopyAgeMs {
		age += time.Duration(ageMs) * time.Millisecond
	}
	return age
}

func (v *View) isPreparedBeforeLoss(status *api.Status) bool {
	return status.PrepareTimestamp < v.leader.Partition.State.LostBefore
}
