package partition

import (
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/partition/membership"
	"github.com/handoffdb/handoffdb/internal/partition/replication"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// reportLivenessChange tells the leader, which may be idle, that a replica has died or returned.
func (r *replica) reportLivenessChange(previous liveness.View) {
	if r.leader == nil && r.isVoter() && membership.HasLivenessChange(r.descriptor, previous, r.worker.view) && r.hasHealthyLeader() {
		r.sendHeartbeatResponse(r.group.GetLeaderID())
	}
}

// describeLiveness confirms no death while the replica is about to get a stop receipt. It might not acknowledge
// the demotion any more, and an uncommitted one voids the receipt.
func (r *replica) describeLiveness() *peerpb.LivenessReport {
	w := r.worker
	report := membership.DescribeLiveness(r.descriptor, w.view)
	if report != nil && w.replicaStore.isStopping.Load() && w.directory.AllowsReceipts() && r.rejoin.DescribeStop() != nil {
		report.DeadIds = nil
	}
	return report
}

// sendHeartbeatResponse answers no particular heartbeat, and so confirms no leadership.
func (r *replica) sendHeartbeatResponse(leaderID uint64) {
	r.sendRaftMessage(r.group.NewHeartbeatResponse(leaderID))
}

// requestLivenessReports polls the voters whose reports the leader awaits, and reports whether there are any.
func (l *leader) requestLivenessReports(awaitsAll bool) (isBusy bool) {
	w, shouldSend := l.worker, false
	l.visitFollowers(func(f *replication.Follower) {
		if (awaitsAll || l.links.IsSuspecting(f.NodeID)) && l.replica.descriptor.HasVoter(f.NodeID) && w.view[f.NodeID].IsHealthy() {
			shouldSend, isBusy = !f.NeedsHeartbeat() && f.AllowPoll(&w.pollPacer, w.loop.Now()) || shouldSend, true
			f.RequestHeartbeat()
		}
	})
	if shouldSend {
		l.SendHeartbeats()
	}
	return isBusy
}

// handleLivenessReport acts on the answer of a voter. report is nil if that finds all replicas healthy.
func (l *leader) handleLivenessReport(voterID uint64, report *peerpb.LivenessReport) {
	w := l.worker
	switch l.links.RecordReport(l.replica.descriptor, membership.Liveness{View: w.view, ResponderID: voterID, Report: report}, w.loop.Now()) {
	case membership.LinkSuspected:
		w.activateReplica(l.replica)
	case membership.LinkCut:
		l.switchToConnectedVoter(voterID)
	}
	l.executePlan(l.planMembership(voterID, report))
}

// switchToConnectedVoter makes voterID the leader, since it reaches replicas that this node does not.
func (l *leader) switchToConnectedVoter(voterID uint64) {
	if !l.isServing() {
		return
	}
	for _, id := range l.replica.descriptor.Voters {
		if l.worker.view[id].IsDead && !l.getFollower(id).HasCaughtUp(l.replica.log) {
			l.addLaggingVoter(id)
		}
	}
	if l.switcher.CanSucceed(voterID) {
		l.switcher.StartSwitch(voterID)
	}
}
