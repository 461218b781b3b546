package partition

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
)

func (r *replica) getStatus() *api.ReplicaStatus {
	status := &api.ReplicaStatus{Route: r.getRoute(), AppliedIndex: r.getAppliedIndex(), CommitCount: r.commitCount}
	status.CommitsPerSecond = new(r.commitRate.GetRate(float64(r.commitCount), r.worker.loop.Now()))
	isUnreachable := func(nodeID uint64) bool { return !r.worker.view[nodeID].IsReachable }
	status.MarkedVoters, status.LaggingVoters, status.AwaitsSplit = r.rejoin.ListLostVoters(), r.lagging.ListIDs(), r.findBlockingAncestor() != nil
	hasSplitOffRows := r.hasSplitOffRows(status.Route.Partition)
	if hasSplitOffRows || status.Route.LeaderId == 0 || status.MarkedVoters != nil || !r.isVoter() || slices.ContainsFunc(status.Route.Partition.ListReplicas(), isUnreachable) {
		status.Log, status.Detail = r.rejoin.DescribeLog(), r.describeMissingQuorum()
		// A diverged replica may lack commits of any time.
		if r.state != nil && !r.rejoin.HasDiverged() {
			status.Clock, status.HistoryNonces = r.state.State.Clock, r.state.State.DescribeResumedHistory(nil).Nonces
		}
	}
	switch {
	case status.MarkedVoters != nil:
		status.State, status.Detail = api.ReplicaState_REPLICA_STATE_RECOVERING, r.rejoin.DescribeLoss()
	case r.hasJustBegunComparison():
		status.State = api.ReplicaState_REPLICA_STATE_FOLLOWER
	case !r.group.IsStarted():
		status.State, status.Detail = api.ReplicaState_REPLICA_STATE_RECOVERING, r.rejoin.DescribeRecovery()
	case r.state == nil || r.rejoin.HasLostData() || r.rejoin.IsBelowFloor(r.log.GetLastPosition()) || r.isCatchingUp() || r.isReceivingLate():
		status.State, status.Detail = api.ReplicaState_REPLICA_STATE_RECOVERING, cmp.Or(status.Detail, r.describeBlockingAncestor(), r.describeCatchUp())
	case r.leader != nil && r.leader.isServing() && status.Route.LeaderId != 0:
		status.State, status.OpenTransactions = api.ReplicaState_REPLICA_STATE_LEADER, uint64(r.leader.manager.GetOpenCount())
		status.Detail = cmp.Or(status.Detail, r.rejoin.DescribeBlockedGrowth())
		status.FollowerLags = r.leader.listFollowerLags()
		status.Takeover = r.leader.describeTakeover()
		status.CommitBlocker, status.WriteRefusal = r.leader.describeCommitBlocker(), r.leader.describeWriteRefusal()
		status.NamedSnapshots = r.state.State.SnapshotCatalog.GetSnapshots()
	case r.leader != nil && r.leader.switcher.IsActive():
		status.State = api.ReplicaState_REPLICA_STATE_SWITCHING
	case r.group.GetRole() != consensus.RoleFollower:
		status.State = api.ReplicaState_REPLICA_STATE_CANDIDATE
	}
	if hasSplitOffRows {
		r.reportSplitOffRows(status)
	}
	return status
}

// describeMissingQuorum returns which dead replicas the partition needs, or "".
func (r *replica) describeMissingQuorum() string {
	view := r.worker.view
	// A pending demotion commits only on both of the remaining voters.
	partitions := append(r.group.ListPendingDescriptors(), r.getNewestDescriptor())
	// A campaign needs a majority of the applied descriptor, although a later one has committed.
	if r.isVoter() && !r.hasHealthyLeader() {
		partitions = append(partitions, r.descriptor)
	}
	canVote := func(id uint64) bool { return view[id].IsReachable && r.getNewestDescriptor().HasReplica(id) }
	for _, partition := range partitions {
		awaitedIDs := partition.Voters
		if partition.HasQuorum(canVote) {
			awaitedIDs = partition.ListReplicas()
		}
		if remedy := r.rejoin.DescribeRemedy(awaitedIDs); remedy != "" && !partition.CanAcknowledge(canVote) {
			unreachable := slices.DeleteFunc(slices.Sorted(slices.Values(awaitedIDs)), func(id uint64) bool { return view[id].IsReachable })
			return fmt.Sprintf("no majority without nodes %v%s", unreachable, remedy)
		}
	}
	return ""
}

func (r *replica) describeCatchUp() string {
	if r.incoming.LacksSpace() {
		return "its copy does not fit above the reserve of the disk: add space"
	}
	return r.rejoin.DescribeCatchUp(r.hasHealthyLeader())
}
