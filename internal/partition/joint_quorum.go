package partition

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
)

// A move has four voters for a while. If its source and destination share a zone, a quorum of
// three would need that zone. Such a move uses Raft's joint configuration instead, in which any
// three voters are a quorum, and so are the two that the move does not touch.
//
// Invariant: the only change of a joint descriptor's members is the demotion of the source.

// needsJointQuorum reports whether learnerID would become the fourth voter, in the zone of the leaving one.
func (l *leader) needsJointQuorum(learnerID uint64) bool {
	partition, directory := l.replica.descriptor, l.worker.directory
	zone := directory.GetNode(learnerID).GetZone()
	return len(partition.Voters) == api.ReplicaCount && partition.HasVoter(partition.Leaving) &&
		zone != "" && zone == directory.GetNode(partition.Leaving).GetZone()
}

// enterJointQuorum extends next and change, which promote incomingID.
func enterJointQuorum(next *api.Descriptor, change *pb.ConfChangeV2, incomingID uint64) {
	next.Incoming, change.Transition = incomingID, pb.ConfChangeTransitionJointExplicit.Enum()
	change.Changes = append(change.Changes, &pb.ConfChangeSingle{Type: pb.ConfChangeAddLearnerNode.Enum(), NodeId: new(next.Leaving)})
}

// leaveJointQuorum adapts next and change, which demote the source. Raft does that on an empty change.
func leaveJointQuorum(next *api.Descriptor, change *pb.ConfChangeV2) {
	next.Incoming, change.Changes = 0, nil
}

// newConfState returns Raft's form of the members of partition.
func newConfState(partition *api.Descriptor) *pb.ConfState {
	listVotersWithout := func(excludedID uint64) []uint64 {
		return slices.DeleteFunc(slices.Clone(partition.Voters), func(id uint64) bool { return id == excludedID })
	}
	state := &pb.ConfState{Voters: slices.Clone(partition.Voters), Learners: slices.Clone(partition.Learners)}
	if partition.IsJoint() {
		state.Voters, state.VotersOutgoing = listVotersWithout(partition.Leaving), listVotersWithout(partition.Incoming)
		state.LearnersNext = []uint64{partition.Leaving}
	}
	return pb.EnsureConfState(state)
}
