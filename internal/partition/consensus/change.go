package consensus

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
)

// Change is a decoded entry that replaces the descriptor.
type Change struct {
	Partition *api.Descriptor
	raft      *pb.ConfChangeV2
}

// NewChangeEntry returns the entry that replaces current by next. Their members may differ only in
// the role of nodeID, or of the two nodes of an api.Resize. If current is joint, next must have only the voters that stay.
func NewChangeEntry(current, next *api.Descriptor, nodeID uint64) raftlog.Entry {
	change := &pb.ConfChangeV2{Context: api.MustMarshal(next)}
	addStep := func(kind pb.ConfChangeType, nodeID uint64) {
		change.Changes = append(change.Changes, &pb.ConfChangeSingle{Type: &kind, NodeId: &nodeID})
	}
	switch {
	case current.IsJoint():
		// Raft leaves a joint configuration on an empty change.
	case next.HasJointResize():
		change.Transition = pb.ConfChangeTransitionJointExplicit.Enum()
		for _, id := range next.Resize.NodeIds {
			if next.Resize.IsRemoval {
				addStep(pb.ConfChangeAddLearnerNode, id)
			} else {
				addStep(pb.ConfChangeAddNode, id)
			}
		}
	case next.IsJoint():
		change.Transition = pb.ConfChangeTransitionJointExplicit.Enum()
		addStep(pb.ConfChangeAddNode, nodeID)
		addStep(pb.ConfChangeAddLearnerNode, next.Leaving)
	case current.HasReplica(nodeID) == next.HasReplica(nodeID) && current.HasVoter(nodeID) == next.HasVoter(nodeID):
		addStep(pb.ConfChangeUpdateNode, nodeID)
	case !next.HasReplica(nodeID):
		addStep(pb.ConfChangeRemoveNode, nodeID)
	case next.HasVoter(nodeID):
		addStep(pb.ConfChangeAddNode, nodeID)
	default:
		addStep(pb.ConfChangeAddLearnerNode, nodeID)
	}
	// Invariant: the library, which checks that the quorums overlap and runs on the replicas of
	// earlier releases, derives the members of next from the steps.
	derived := newLibraryNode(current.Voters[0], current, &api.LogPosition{}, 0, 0).ApplyConfChange(change)
	if err := derived.Equivalent(newConfState(next)); err != nil {
		panic(fmt.Errorf("change the role of node %d in partition %d: %w", nodeID, current.Id, err))
	}
	return raftlog.Entry{IsConfiguration: true, Data: api.MustMarshal(change)}
}

// DecodeChange decodes an entry that has IsConfiguration set.
func DecodeChange(entry raftlog.Entry) *Change {
	change := api.MustUnmarshal(entry.Data, &pb.ConfChangeV2{})
	return &Change{Partition: api.MustUnmarshal(change.Context, &api.Descriptor{}), raft: change}
}

// GetRemovedID returns the node whose replica the change removes, or 0.
func (c *Change) GetRemovedID() uint64 {
	for _, step := range c.raft.Changes {
		if step.GetType() == pb.ConfChangeRemoveNode {
			return step.GetNodeId()
		}
	}
	return 0
}

// ListPendingDescriptors returns those of the unapplied changes, in log order.
func (g *Group) ListPendingDescriptors() (pending []*api.Descriptor) {
	for _, entry := range g.log.ListAfter(g.getAppliedIndex()) {
		if entry.IsConfiguration {
			pending = append(pending, DecodeChange(entry).Partition)
		}
	}
	return pending
}

// FindCommittedChange returns the index of the entry that gave the committed descriptor its
// members, if that is above the commit index, or 0.
//
// Invariant: a term has at most one entry per generation, so both together identify the entry,
// and with it the log before it. An equal descriptor alone may be that of an overwritten entry.
func (g *Group) FindCommittedChange(committed *api.Descriptor) (index uint64) {
	applied := g.getAppliedState().GetPartition()
	if committed.ChangeGeneration <= applied.GetGeneration() || committed.GetUnsafeRecoveryCount() != applied.GetUnsafeRecoveryCount() {
		return 0
	}
	for _, entry := range g.log.ListAfter(g.getAppliedIndex()) {
		if entry.IsConfiguration && entry.Term == committed.ChangeTerm && entry.Index > g.log.Commit &&
			DecodeChange(entry).Partition.Generation == committed.ChangeGeneration {
			return entry.Index
		}
	}
	return 0
}

// RaiseCommitIndex commits up to a result of FindCommittedChange on a replica without a leader.
func (g *Group) RaiseCommitIndex(index uint64) {
	if g.current.role != RoleLeader && g.current.term == g.log.Term {
		g.becomeFollower(g.current.term, 0)
		g.commitThrough(index)
	}
}

// newConfState returns Raft's form of the members of partition, which may be nil.
func newConfState(partition *api.Descriptor) *pb.ConfState {
	if partition == nil {
		return pb.EnsureConfState(nil)
	}
	listVotersWithout := func(excludedID uint64) []uint64 {
		return slices.DeleteFunc(slices.Clone(partition.Voters), func(id uint64) bool { return id == excludedID })
	}
	state := &pb.ConfState{Voters: slices.Clone(partition.Voters), Learners: slices.Clone(partition.Learners)}
	switch {
	case partition.HasJointResize() && partition.Resize.IsRemoval:
		state.Voters, state.VotersOutgoing, state.LearnersNext = partition.ListUnresizedVoters(), state.Voters, slices.Clone(partition.Resize.NodeIds)
	case partition.HasJointResize():
		state.VotersOutgoing = partition.ListUnresizedVoters()
	case partition.IsJoint():
		state.Voters, state.VotersOutgoing = listVotersWithout(partition.Leaving), listVotersWithout(partition.Incoming)
		state.LearnersNext = []uint64{partition.Leaving}
	}
	return pb.EnsureConfState(state)
}
