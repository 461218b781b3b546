package membership

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
)

// minVoterCount is the number of voters that a demotion leaves at least.
//
// Invariant: each committed entry is on two voters, so one may lose its disk.
const minVoterCount = 2

// ChangeKind is what happens to the node of a Change.
type ChangeKind int

const (
	// NoChange is the kind of the zero Change.
	NoChange ChangeKind = iota
	// AddLearner adds a replica.
	AddLearner
	// PromoteLearner makes a learner a voter.
	PromoteLearner
	// DemoteVoter makes a voter a learner.
	DemoteVoter
	// RemoveReplica removes the source of a move.
	RemoveReplica
	// SetLeaving makes another replica the source of the move in progress.
	SetLeaving
	// EnterJointQuorum promotes the destination of a move within a zone or region.
	EnterJointQuorum
	// LeaveJointQuorum demotes the source of that move.
	LeaveJointQuorum
	// EnterJointResize makes both nodes of an api.Resize voters of a joint quorum. Its NodeID is 0.
	EnterJointResize
	// LeaveJointResize ends that quorum, and with a removal makes them learners. Its NodeID is 0.
	LeaveJointResize
)

// Change is a change of one member.
type Change struct {
	Kind   ChangeKind
	NodeID uint64
	// LeavingID is the source of the move in progress after the change, or 0.
	LeavingID uint64
}

// ApplyChange returns the descriptor that follows partition if the leader of term proposes change.
func ApplyChange(partition *api.Descriptor, change Change, term uint64) *api.Descriptor {
	next := proto.CloneOf(partition)
	next.Generation++
	next.Leaving, next.Incoming, next.ChangeGeneration, next.ChangeTerm = change.LeavingID, 0, next.Generation, term
	if change.Kind == SetLeaving {
		return next
	}
	isChanged := func(id uint64) bool { return id == change.NodeID }
	next.Voters, next.Learners = slices.DeleteFunc(next.Voters, isChanged), slices.DeleteFunc(next.Learners, isChanged)
	next.Demoted = slices.DeleteFunc(next.Demoted, isChanged)
	switch change.Kind {
	case AddLearner:
		next.Learners = addSorted(next.Learners, change.NodeID)
	case PromoteLearner:
		next.Voters = addSorted(next.Voters, change.NodeID)
	case EnterJointQuorum:
		next.Voters, next.Incoming = addSorted(next.Voters, change.NodeID), change.NodeID
	case DemoteVoter, LeaveJointQuorum:
		next.Learners, next.Demoted = addSorted(next.Learners, change.NodeID), append(next.Demoted, change.NodeID)
	}
	if next.Resize != nil {
		advanceResize(next, change.Kind)
	}
	return next
}

func addSorted(nodeIDs []uint64, nodeID uint64) []uint64 {
	return slices.Sorted(slices.Values(append(nodeIDs, nodeID)))
}

// FindDepartingVoter returns the voter of applied that the first of the pending descriptors
// drops, if that leaves only two, or 0. The entry must then reach both of those to commit.
func FindDepartingVoter(applied *api.Descriptor, pending ...*api.Descriptor) (nodeID uint64) {
	if len(pending) == 0 || len(pending[0].Voters) != minVoterCount {
		return 0
	}
	for _, id := range applied.Voters {
		if !pending[0].HasVoter(id) {
			return id
		}
	}
	return 0
}

// listStayingReplicas omits the source of a move.
func listStayingReplicas(partition *api.Descriptor) []uint64 {
	return slices.DeleteFunc(partition.ListReplicas(), func(id uint64) bool { return id == partition.Leaving })
}

func hasMatchingReplica(partition *api.Descriptor, predicate func(nodeID uint64) bool) bool {
	return slices.ContainsFunc(partition.Voters, predicate) || slices.ContainsFunc(partition.Learners, predicate)
}
