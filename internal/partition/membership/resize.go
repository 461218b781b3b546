package membership

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
)

// PlanResize is PlanMove for a move with a partner. The change applies to base, which is partition with its api.Resize.
//
// A removal begins only while the three voters that stay are intact, since every later quorum needs two of them.
func PlanResize(
	partition *api.Descriptor, policy Policy, progress Progress, view liveness.View, move *api.MoveReplica, isBusy bool,
) (base *api.Descriptor, change Change, err error) {
	p := planner{partition, policy, progress, view}
	isRemoval, nodeIDs := move.FromNodeId != 0, []uint64{move.FromNodeId + move.ToNodeId, move.PartnerNodeId}
	base = proto.CloneOf(partition)
	base.Resize = &api.Resize{NodeIds: nodeIDs, IsRemoval: isRemoval}
	expectedCount, change := api.ReplicaCount, Change{Kind: AddLearner, NodeID: nodeIDs[0]}
	if isRemoval {
		expectedCount, change = api.MaxVoterCount, Change{Kind: EnterJointResize}
	}
	switch {
	case isRemoval == (move.ToNodeId != 0) || nodeIDs[0] == nodeIDs[1]:
		err = fmt.Errorf("a move with partner_node_id %d needs exactly one of from_node_id and to_node_id, with another node", move.PartnerNodeId)
	case proto.Equal(base.Resize, partition.Resize):
		change = Change{}
	case isBusy || partition.Resize != nil || partition.Leaving != 0 || len(partition.Learners) > 0 || len(partition.Voters) != expectedCount:
		err = fmt.Errorf("partition %d is changing its leader, range or replicas, or does not have %d voters", partition.Id, expectedCount)
	case slices.ContainsFunc(nodeIDs, func(id uint64) bool { return partition.HasVoter(id) != isRemoval || policy.Nodes.GetNode(id) == nil }):
		err = fmt.Errorf("partition %d has the voters %v, so it cannot gain or lose the nodes %v", partition.Id, partition.Voters, nodeIDs)
	case isRemoval && slices.ContainsFunc(base.ListUnresizedVoters(), p.delaysEndOfMove):
		err = fmt.Errorf("partition %d keeps the nodes %v until the voters %v are healthy and have caught up", partition.Id, nodeIDs, base.ListUnresizedVoters())
	}
	return base, change, err
}

// planResize returns the next step of the api.Resize. Any failure ends a growth that is not joint
// yet, so that the usual demotions and moves can follow.
func (p *planner) planResize() Plan {
	partition, resize := p.partition, p.partition.Resize
	switch {
	case partition.IsJoint() && partition.IsLeaving(p.progress.LeaderID):
		return Plan{NeedsSwitch: true}
	case partition.IsJoint():
		return Plan{Change: Change{Kind: LeaveJointResize}}
	case resize.IsRemoval || slices.ContainsFunc(partition.Voters, p.isDemotable) || slices.ContainsFunc(partition.Learners, p.isUnusableLearner):
		return Plan{Change: Change{Kind: RemoveReplica, NodeID: partition.Learners[0]}}
	case !partition.HasReplica(resize.NodeIds[1]):
		return Plan{Change: Change{Kind: AddLearner, NodeID: resize.NodeIds[1]}}
	}
	first, second := p.planPromotion(resize.NodeIds[0]), p.planPromotion(resize.NodeIds[1])
	if first.IsPromotion() && second.IsPromotion() {
		return Plan{Change: Change{Kind: EnterJointResize}}
	}
	return Plan{UnconfirmedIDs: slices.Concat(first.UnconfirmedIDs, second.UnconfirmedIDs), AwaitsLearner: true}
}

// advanceResize completes next, which has an api.Resize, for a change of kind.
func advanceResize(next *api.Descriptor, kind ChangeKind) {
	switch resize := next.Resize; {
	case kind == EnterJointResize:
		next.Voters, next.Learners = slices.Sorted(slices.Values(next.ListReplicas())), nil
	case kind == LeaveJointResize && resize.IsRemoval:
		next.Voters, next.Learners = next.ListUnresizedVoters(), slices.Sorted(slices.Values(resize.NodeIds))
	case kind == LeaveJointResize || len(next.Learners) == 0:
		next.Resize = nil
	case kind == RemoveReplica:
		resize.IsRemoval = true
	}
}
