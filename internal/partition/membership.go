package partition

import (
	"fmt"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/partition/membership"
	"github.com/handoffdb/handoffdb/internal/partition/replication"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// canChangeMembership reports whether no other change of the descriptor or the
// leader is under way. Each entry carries a whole descriptor, so they must not overlap.
func (l *leader) canChangeMembership() bool {
	return l.isServing() && !l.isChangingMembership && l.split == nil && !l.switcher.HasStartedHandoff()
}

func (w *worker) getMembershipPolicy() membership.Policy {
	policy := membership.Policy{MaxVoterCount: api.ReplicaCount, Nodes: w.directory}
	if w.directory.IsActive(format.FiveVoters) {
		policy.MaxVoterCount = api.MaxVoterCount
	}
	return policy
}

// planMembership takes the answer of responderID, which is 0 for a tick.
func (l *leader) planMembership(responderID uint64, report *peerpb.LivenessReport) membership.Plan {
	w, r := l.worker, l.replica
	if !l.canChangeMembership() || membership.IsStable(r.descriptor, w.view) {
		return membership.Plan{}
	}
	return membership.PlanChange(r.descriptor, w.getMembershipPolicy(), l.collectProgress(), membership.Liveness{View: w.view, ResponderID: responderID, Report: report})
}

// collectProgress returns a result that is valid until the worker's next call.
func (l *leader) collectProgress() membership.Progress {
	w, r := l.worker, l.replica
	w.followerBuffer = w.followerBuffer[:0]
	l.visitFollowers(func(f *replication.Follower) {
		w.followerBuffer = append(w.followerBuffer, membership.FollowerProgress{
			NodeID: f.NodeID, AppliedIndex: f.GetAppliedIndex(), HasResponded: f.GetResponseCount() > 0, HasLostData: f.HasLostData(),
			HasCaughtUp: f.HasCaughtUp(r.log), IsFarBehind: f.IsFarBehind(r.log), MayBeRecovering: f.IsRecovering() || f.GetResponseCount() == 0,
		})
	})
	return membership.Progress{
		LeaderID: w.nodeID, Followers: w.followerBuffer, LaggingIDs: r.lagging.ListIDs(), AdditionIndex: r.additionIndex,
		StoppedID: l.findStoppedVoter(), HasDiskShortage: l.GetDiskShortage().State != api.DiskState_DISK_STATE_NORMAL,
		ClusterPolicy: w.directory.GetPolicy(),
	}
}

func (l *leader) executePlan(plan membership.Plan) {
	for _, id := range plan.UnconfirmedIDs {
		l.getFollower(id).RequestHeartbeat()
	}
	switch {
	case plan.NeedsSwitch:
		l.switcher.SwitchToOtherVoter()
	case plan.IsPromotion():
		l.worker.metrics.Increment(metrics.LearnersPromoted)
	case plan.Change.Kind == membership.DemoteVoter:
		l.worker.metrics.Increment(metrics.VotersDemoted)
	}
	if plan.Change.Kind != membership.NoChange {
		l.proposeMembership(l.replica.descriptor, plan.Change, nil)
	}
	if plan.IsEarlyPromotion {
		l.addLaggingVoter(plan.Change.NodeID)
	}
}

// reconcileMembership takes the next step toward healthy voters and a completed
// move, and reports whether to check again.
func (l *leader) reconcileMembership() (isBusy bool) {
	if !l.canChangeMembership() {
		return true
	}
	l.updateLaggingVoters()
	plan := l.planMembership(0, nil)
	isBusy = plan.IsPromotion() || l.requestLivenessReports(plan.AwaitsReport || !l.replica.canReachQuorum())
	l.executePlan(plan)
	return isBusy || plan.AwaitsLearner || plan.NeedsSwitch || plan.Change.Kind != membership.NoChange
}

func (l *leader) handleMoveReplica(c *call, move *api.MoveReplica) {
	w, r := l.worker, l.replica
	switch base, change, err := l.planMove(move); {
	case err != nil:
		refuseCall(c, "%v", err)
	case change.Kind == membership.NoChange:
		l.respondWithRoute(c)
	case l.rejectIfOutdated(c, move.Generation, r.descriptor.Generation):
	case change.Kind == membership.AddLearner && !r.rejoin.CanAddReplica(change.NodeID):
		refuseCall(c, "node %d is the only voter of partition %d: restart it with a --join that lists %s", w.nodeID, r.id, w.directory.GetNode(change.NodeID).GetAddress())
	default:
		l.proposeMembership(base, change, c)
	}
}

// planMove returns the first change of move, and the descriptor to which it applies.
func (l *leader) planMove(move *api.MoveReplica) (base *api.Descriptor, change membership.Change, err error) {
	w, partition, isBusy := l.worker, l.replica.descriptor, !l.canChangeMembership()
	switch {
	case move.PartnerNodeId == 0:
		change, err = membership.PlanMove(partition, w.getMembershipPolicy(), move, isBusy)
		return partition, change, err
	case !w.directory.IsActive(format.JointResizes):
		return nil, change, fmt.Errorf("partner_node_id needs format version %d", format.JointResizes)
	}
	return membership.PlanResize(partition, w.getMembershipPolicy(), l.collectProgress(), w.view, move, isBusy)
}

// proposeMembership logs change, which applies to base, and answers c, if any, after it.
func (l *leader) proposeMembership(base *api.Descriptor, change membership.Change, c *call) {
	next := membership.ApplyChange(base, change, l.replica.log.Term)
	l.isChangingMembership, l.announcesCommit = true, true
	l.excludedID = membership.FindDepartingVoter(l.replica.descriptor, next)
	l.proposals.AddEntry(consensus.NewChangeEntry(l.replica.descriptor, next, change.NodeID), func(storage.Effects) {
		l.isChangingMembership = false
		if c != nil {
			l.respondWithRoute(c)
		}
	})
	l.worker.activateReplica(l.replica)
}

func (r *replica) applyMembershipChange(change *consensus.Change) {
	r.group.ApplyChange()
	// Without the commit index in the log, a restart would wait for a voter that this
	// change has excluded.
	r.log.WriteRecord(nil)
	wasRegainingVoters := r.descriptor.IsRegainingVoters()
	r.setDescriptor(r.state.State.Partition)
	if r.leader == nil {
		return
	}
	if wasRegainingVoters {
		r.worker.loop.Post(r.dispatchParked)
	}
	r.leader.proposals.SetVoters(r.descriptor.Voters)
	r.leader.excludedID = membership.FindDepartingVoter(r.descriptor, r.group.ListPendingDescriptors()...)
	// An earlier leader may have proposed the removal.
	if removedID := change.GetRemovedID(); removedID != 0 {
		r.leader.dropFollower(removedID)
		r.send(removedID, env.ClassData, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_Partition{Partition: r.descriptor}})
	}
}

// setDescriptor adopts the applied descriptor. children are those of a split.
func (r *replica) setDescriptor(partition *api.Descriptor, children ...*api.Descriptor) {
	if len(partition.ListReplicas()) > len(r.descriptor.ListReplicas()) {
		r.additionIndex = r.getAppliedIndex()
	}
	r.descriptor = partition
	r.worker.replicaStore.claims.UpdateClaims(append(children, partition)...)
	r.rejoin.PruneProgress()
	r.removeIfExcluded(partition)
	r.scheduleElection()
}
