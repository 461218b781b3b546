package records

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// Loss counts (api.Descriptor.GetLossCount) order a transaction against the accepted losses of
// its participants, without a clock. The client fixes each count before its first commit request.
// A count is stale if it is below the partition's current one. This file enforces the invariants:
//
//  1. A partition logs nothing for a request with a stale count. It may have lost a record that
//     a second execution would contradict.
//  2. A partition does not prepare a commit with a stale count of another participant. The client
//     may hold that one's lost vote, and would commit the remaining part.
//  3. A missing record proves an abort only to a query whose count is not stale.
//  4. A vote decides only for a copy of the commit with the counts of the prepare record.

func (v *View) isLossCountStale(count uint64) bool {
	return count < v.leader.Partition.State.Partition.GetLossCount()
}

// HasStaleLossCount reports whether this partition has had a loss since the client fixed its count.
func (v *View) HasStaleLossCount(header *api.TransactionHeader) bool {
	return header.HasLossCounts && v.isLossCountStale(header.LossCount)
}

// RejectStaleLossCount enforces invariant 1 for a request without a record. It admits a statement
// that precedes the commit, whose answer gives the client the current count.
func (v *View) RejectStaleLossCount(call service.Call, header *api.TransactionHeader) (isRejected bool) {
	request := call.GetRequest()
	if isRejected = v.HasStaleLossCount(header) && (request.GetCommit() != nil || request.FirstCopyAgeMs != 0); isRejected {
		call.Respond(&api.Response{Outcome: api.NewLostOutcome(nil), HasStaleLossCount: true})
	}
	return isRejected
}

// ListStaleRoutes enforces invariant 2. It returns the other participants of the commit of call
// whose vote may precede their loss.
func (v *View) ListStaleRoutes(call service.Call) (staleRoutes []*api.Route) {
	commit := call.GetRequest().GetCommit()
	for index, partitionID := range commit.Participants {
		if partitionID == v.leader.PartitionID {
			continue
		}
		route := v.leader.GetRoute(partitionID)
		lostBefore := route.GetPartition().GetLostBefore()
		if lostBefore == 0 {
			continue
		}
		isStale := api.GetLossCountAt(commit, index) < route.Partition.GetLossCount()
		if !commit.Header.HasLossCounts {
			isStale = v.mayPrecedeLoss(api.TransactionID(commit.Header.Id), route.Partition)
		}
		// An earlier start time has expired on that participant.
		if isStale || api.TransactionID(commit.Header.Id).StartTime() < lostBefore {
			staleRoutes = append(staleRoutes, route)
		}
	}
	return staleRoutes
}

// MayHaveLostRecord enforces invariant 3. A client's query has only the ID, whose tag stands for the count.
func (v *View) MayHaveLostRecord(status *api.Status) bool {
	switch {
	case status.LossCount != nil:
		return v.isLossCountStale(*status.LossCount)
	case status.Prepared:
		return v.mayBePreparedBeforeLoss(status)
	}
	return v.lacksUnsafeRecoveryTag(api.TransactionID(status.TransactionId))
}

// hasOtherLossCounts enforces invariant 4 for prepared transaction id.
func (v *View) hasOtherLossCounts(id api.TransactionID, commit *api.Commit) bool {
	record := v.leader.Partition.Prepared.Get(id).Record
	if len(record.LossCounts)+len(commit.LossCounts) == 0 || !commit.Header.HasLossCounts {
		return false
	}
	for index, partitionID := range record.Participants {
		if commitIndex := slices.Index(commit.Participants, partitionID); commitIndex >= 0 && api.GetLossCountAt(commit, commitIndex) != api.GetLossCountAt(record, index) {
			return true
		}
	}
	return false
}

// ListLoggedLossCounts returns the counts for the prepare record of commit. Those of the directory
// replace the missing ones of an earlier client, whose commit has passed the checks of earlier_clients.go.
func (v *View) ListLoggedLossCounts(commit *api.Commit) []uint64 {
	if commit.Header.HasLossCounts {
		return commit.LossCounts
	}
	return api.CollectLossCounts(len(commit.Participants), func(index int) uint64 {
		return v.leader.GetRoute(commit.Participants[index]).GetPartition().GetLossCount()
	})
}

// MayHaveLostOutcome reports whether the prepare record of id has survived a loss of this partition.
func (v *View) MayHaveLostOutcome(id api.TransactionID) bool {
	return v.PrecedesLoss(id) || v.isLossCountStale(api.FindLossCount(v.leader.Partition.Prepared.Get(id).Record, v.leader.PartitionID))
}
