package membership

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// NodeTable holds the members of the cluster.
type NodeTable interface {
	// GetNode returns nil for an unknown nodeID.
	GetNode(nodeID uint64) *api.NodeInfo
}

// Policy is the cluster's configuration that applies to the members of a partition.
type Policy struct {
	// MaxVoterCount is the number of replicas to which a partition may grow.
	MaxVoterCount int
	Nodes         NodeTable
}

// Progress is what a leader knows about the logs of its followers.
type Progress struct {
	LeaderID uint64
	// Followers holds all other members.
	Followers []FollowerProgress
	// LaggingIDs are the lagging voters.
	LaggingIDs []uint64
	// AdditionIndex is at or above the last entry that added a replica. A lower applied index
	// may be that of an earlier replica on the same node.
	AdditionIndex uint64
	// StoppedID is a voter whose receipt answers the recoveries of the others, or 0.
	StoppedID uint64
	// HasDiskShortage is set while the partition refuses writes for lack of space.
	HasDiskShortage bool
	// ClusterPolicy is the newest that the leader knows, or nil.
	ClusterPolicy *api.ClusterPolicy
}

// FollowerProgress describes one follower in the current term.
type FollowerProgress struct {
	NodeID, AppliedIndex      uint64
	HasResponded, HasLostData bool
	// MayBeRecovering is set until the follower's first answer in the term, and after its restart.
	MayBeRecovering bool
	// HasCaughtUp is set if the follower keeps up with the log, and IsFarBehind if it lacks
	// megabytes of it. One that has just stopped answering has neither.
	HasCaughtUp, IsFarBehind bool
}

// Liveness is what a leader knows about the health of the members.
type Liveness struct {
	View liveness.View
	// ResponderID is the learner that has just answered, the voter that has just answered a
	// heartbeat with Report, or 0 for a tick.
	ResponderID uint64
	Report      *peerpb.LivenessReport
}

// Plan is the leader's next step.
type Plan struct {
	Change Change
	// IsEarlyPromotion is set if the node of Change becomes a lagging voter.
	IsEarlyPromotion bool
	// NeedsSwitch is set if the next change is that of the leader's own replica.
	NeedsSwitch bool
	// UnconfirmedIDs are the learners that lack only a newer applied index, and need a heartbeat.
	UnconfirmedIDs []uint64
	// AwaitsLearner is set if a learner will be promoted once it is ready.
	AwaitsLearner bool
	// AwaitsReport is set if a voter will be demoted once another one agrees.
	AwaitsReport bool
}

// IsPromotion reports whether the plan adds a voter.
func (p Plan) IsPromotion() bool {
	return p.Change.Kind == PromoteLearner || p.Change.Kind == EnterJointQuorum
}

// IsStable reports whether PlanChange returns the zero Plan whatever the progress, which the
// caller then need not collect.
func IsStable(partition *api.Descriptor, view liveness.View) bool {
	hasFailed := func(id uint64) bool {
		peer := view[id]
		return peer.IsDead || peer.IsDiskExhausted() || peer.IsStopping && partition.Id == api.MetadataPartitionID
	}
	return len(partition.Learners) == 0 && partition.Leaving == 0 && partition.Resize == nil && !slices.ContainsFunc(partition.Voters, hasFailed)
}

// PlanChange returns the next step toward healthy voters and a completed move. The answer of a
// learner can cause only its own promotion, and only the answer of a voter a demotion.
func PlanChange(partition *api.Descriptor, policy Policy, progress Progress, health Liveness) Plan {
	p := planner{partition, policy, progress, health.View}
	switch {
	case !partition.HasVoter(progress.LeaderID):
		// The leader has applied its own demotion. A load of rows can delay the end of its role by some turns.
		return Plan{}
	case partition.Resize != nil:
		return p.planResize()
	case health.ResponderID == 0:
		return p.planTick()
	case partition.HasVoter(health.ResponderID):
		return p.planDemotion(health.ResponderID, health.Report)
	}
	return p.planPromotion(health.ResponderID)
}

// planner holds the arguments of PlanChange.
type planner struct {
	partition *api.Descriptor
	policy    Policy
	progress  Progress
	view      liveness.View
}

func (p *planner) getFollower(nodeID uint64) FollowerProgress {
	followers := p.progress.Followers
	return followers[slices.IndexFunc(followers, func(f FollowerProgress) bool { return f.NodeID == nodeID })]
}

func (p *planner) planTick() Plan {
	plan := p.planPromotion(p.partition.Learners...)
	if plan.IsPromotion() {
		return plan
	}
	plan.AwaitsLearner = slices.ContainsFunc(p.partition.Learners, p.isPromotable)
	plan.AwaitsReport = slices.ContainsFunc(p.partition.Voters, p.isDemotable)
	switch sourceID := p.partition.Leaving; {
	case sourceID == 0:
	case slices.Contains(p.partition.Learners, sourceID) && p.isUnusableLearner(sourceID):
		// That ends the move even if another replica is lost too, so that the next move can begin.
		plan.Change = Change{Kind: RemoveReplica, NodeID: sourceID}
	case !slices.ContainsFunc(listStayingReplicas(p.partition), p.delaysEndOfMove):
		p.dropLeavingReplica(&plan)
	}
	return plan
}

// delaysEndOfMove is false only for a healthy voter that has caught up.
func (p *planner) delaysEndOfMove(nodeID uint64) bool {
	if !p.partition.HasVoter(nodeID) || slices.Contains(p.progress.LaggingIDs, nodeID) || !p.view[nodeID].IsHealthy() {
		return true
	}
	return nodeID != p.progress.LeaderID && (!p.getFollower(nodeID).HasCaughtUp || p.getFollower(nodeID).HasLostData)
}

// isUnusableLearner reports whether learnerID is dead, or cannot become a voter before its disk has space.
func (p *planner) isUnusableLearner(learnerID uint64) bool {
	peer := p.view[learnerID]
	return peer.IsDead || peer.IsDiskExhausted() || peer.IsDiskFull() && (!p.isPromotable(learnerID) || p.getFollower(learnerID).HasLostData)
}

// dropLeavingReplica adds the next step toward the removal of the source of a move to plan.
func (p *planner) dropLeavingReplica(plan *Plan) {
	switch sourceID := p.partition.Leaving; {
	case sourceID == p.progress.LeaderID:
		plan.NeedsSwitch = true
	case p.partition.IsJoint():
		plan.Change = Change{Kind: LeaveJointQuorum, NodeID: sourceID, LeavingID: sourceID}
	default:
		plan.Change = Change{Kind: RemoveReplica, NodeID: sourceID}
	}
}
