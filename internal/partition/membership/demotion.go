package membership

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// planDemotion demotes the first voter about which the leader and reporterID agree. It only ends
// a joint quorum, after which a later report demotes that voter.
func (p *planner) planDemotion(reporterID uint64, report *peerpb.LivenessReport) (plan Plan) {
	index := slices.IndexFunc(p.partition.Voters, func(id uint64) bool {
		isConfirmed := id != reporterID && (slices.Contains(report.GetDeadIds(), id) || p.mustSpareDisk(id))
		return p.isDemotable(id) && (isConfirmed || p.isDemotedAtStop(id))
	})
	switch {
	case index < 0:
	case p.partition.IsJoint():
		p.dropLeavingReplica(&plan)
	default:
		plan.Change = Change{Kind: DemoteVoter, NodeID: p.partition.Voters[index], LeavingID: p.partition.Leaving}
	}
	return plan
}

// isDemotable reports whether the leader's own view calls for the demotion of voterID.
func (p *planner) isDemotable(voterID uint64) bool {
	if len(p.partition.Voters) <= minVoterCount || voterID == p.progress.StoppedID || !p.view[voterID].IsDead && !p.mustSpareDisk(voterID) && !p.isDemotedAtStop(voterID) {
		return false
	}
	// The remaining quorum must not wait for a lagging voter, since this one no longer counts even if it returns.
	// Nor for a recovering one: the entry would stay in the log, and might commit after other voters have failed.
	isCurrent := func(id uint64) bool {
		return p.view[id].IsHealthy() && !slices.Contains(p.progress.LaggingIDs, id) && (id == p.progress.LeaderID || !p.getFollower(id).MayBeRecovering)
	}
	return p.partition.HasMajorityAfterRemoval(voterID, isCurrent)
}

// IsDemotedAtStop reports whether nodeID is about to exit, and would wait for all of five voters at its return. It
// loses its vote while it can still help to commit that, unless most replicas stop, as in a stop of the cluster.
func IsDemotedAtStop(partition *api.Descriptor, policy *api.ClusterPolicy, view liveness.View, nodeID uint64) bool {
	isStopping := func(id uint64) bool { return view[id].IsStopping }
	return isStopping(nodeID) && partition.NeedsRecoveryCounts() && !policy.AllowsOmission(partition.Id) && partition.CountReplicas(isStopping) < partition.GetMinCopyCount()
}

func (p *planner) isDemotedAtStop(nodeID uint64) bool {
	return nodeID != p.progress.LeaderID && IsDemotedAtStop(p.partition, p.progress.ClusterPolicy, p.view, nodeID)
}

// mustSpareDisk reports whether further writes would fill the last space of a voter. It
// then becomes a learner, which may drop them. Without such writes it stays, so that it
// receives the deletes. It also stays while another voter is far behind: nothing commits
// after the demotion until that one has caught up, which can take a snapshot that does not fit.
func (p *planner) mustSpareDisk(voterID uint64) bool {
	blocksDemotion := func(id uint64) bool {
		return id != voterID && id != p.progress.LeaderID && p.getFollower(id).IsFarBehind
	}
	return p.view[voterID].IsDiskExhausted() && !p.progress.HasDiskShortage && !p.needsCopyOn(voterID) && !slices.ContainsFunc(p.partition.Voters, blocksDemotion)
}
