package membership

import (
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// PlanMove returns the change that starts move, the zero Change if it has started already, or
// why it is refused. A move without a source adds a replica, and one without a destination removes
// one. isBusy is set while the partition changes its leader, range or members.
func PlanMove(partition *api.Descriptor, policy Policy, move *api.MoveReplica, isBusy bool) (change Change, err error) {
	switch from, to := move.FromNodeId, move.ToNodeId; {
	case from == to:
		err = fmt.Errorf("the source and destination of the move are both node %d", from)
	case (to == 0 || partition.HasReplica(to)) && (partition.Leaving == from || !partition.HasReplica(from)):
	case !isBusy && partition.IsResized(from) && slices.Contains(partition.Learners, from):
		// The learner cannot catch up or its node is leaving, so the growth ends.
		change = Change{Kind: RemoveReplica, NodeID: from}
	case from == 0 && len(partition.ListReplicas()) >= policy.MaxVoterCount:
		err = fmt.Errorf("partition %d already has %d replicas", partition.Id, len(partition.ListReplicas()))
	case from != 0 && !partition.HasReplica(from):
		err = fmt.Errorf("node %d has no replica of partition %d", from, partition.Id)
	case partition.HasVoter(from) && len(listStayingReplicas(partition)) < api.ReplicaCount:
		err = fmt.Errorf("partition %d moves a voter only once it has %d replicas; add nodes first", partition.Id, api.ReplicaCount)
	case to == 0 && len(partition.ListReplicas()) <= api.ReplicaCount:
		err = fmt.Errorf("partition %d must keep %d replicas, so the move needs a destination", partition.Id, api.ReplicaCount)
	case isBusy || partition.IsJoint() || partition.Resize != nil:
		err = fmt.Errorf("partition %d is changing its leader, range or replicas", partition.Id)
	case partition.Leaving == to:
		// This starts a removal, reverses a move, or lets another replica leave instead.
		change = Change{Kind: SetLeaving, NodeID: from, LeavingID: from}
	case partition.Leaving != 0:
		err = fmt.Errorf("partition %d is already moving its replica from node %d", partition.Id, partition.Leaving)
	case partition.HasReplica(to):
		err = fmt.Errorf("node %d already has a replica of partition %d", to, partition.Id)
	case policy.Nodes.GetNode(to) == nil:
		err = fmt.Errorf("node %d is not a member of the cluster", to)
	default:
		change = Change{Kind: AddLearner, NodeID: to, LeavingID: from}
	}
	return change, err
}
