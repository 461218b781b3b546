package partition

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/partition/replication"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// A dead voter becomes a learner, which lets the others recover from a restart without it. That
// costs no availability only if they are all needed either way. The leader's own view cannot
// show that: its link may be cut, or the other voters be gone too. It therefore proposes a
// demotion only when a remaining voter answers a heartbeat, and finds the node dead as well.

// linkCutTimeout is how long a voter must reach a replica that the leader finds dead before it
// becomes the leader. It exceeds the time in which all peers notice the return of a node.
const linkCutTimeout = time.Second

func (r *replica) hasMatchingReplica(predicate func(nodeID uint64) bool) bool {
	return slices.ContainsFunc(r.descriptor.Voters, predicate) || slices.ContainsFunc(r.descriptor.Learners, predicate)
}

func (w *worker) isHealthy(nodeID uint64) bool { return w.view[nodeID].IsHealthy() }
func (w *worker) isDead(nodeID uint64) bool    { return w.view[nodeID].IsDead }

func (r *replica) describeLiveness() *peerpb.LivenessReport {
	w := r.worker
	if r.hasMatchingReplica(func(id uint64) bool { return !w.isHealthy(id) }) {
		return &peerpb.LivenessReport{
			UnhealthyIds: slices.DeleteFunc(r.descriptor.ListReplicas(), w.isHealthy),
			DeadIds:      slices.DeleteFunc(r.descriptor.ListReplicas(), func(id uint64) bool { return !w.isDead(id) }),
		}
	}
	return nil
}

// reportLivenessChange tells the leader, which may be idle, that a replica has died or returned.
func (r *replica) reportLivenessChange(previous liveness.View) {
	isChanged := func(id uint64) bool { return r.worker.isDead(id) != previous[id].IsDead }
	if r.leader == nil && r.isVoter() && r.hasMatchingReplica(isChanged) && r.hasHealthyLeader() {
		r.sendHeartbeatResponse(r.group.GetLeaderID())
	}
}

// sendHeartbeatResponse answers no particular heartbeat, and so confirms no leadership.
func (r *replica) sendHeartbeatResponse(leaderID uint64) {
	r.sendRaftMessage(r.group.NewHeartbeatResponse(leaderID))
}

// isDemotable reports whether the leader's own view calls for the demotion of voterID.
func (l *leader) isDemotable(voterID uint64) bool {
	w, voterIDs := l.worker, l.replica.descriptor.Voters
	if len(voterIDs) <= 2 || !w.isDead(voterID) && !l.mustSpareDisk(voterID) {
		return false
	}
	// A demotion commits only on both remaining voters, even if this one returns meanwhile.
	awaitsOther := slices.ContainsFunc(l.replica.lagging.nodeIDs, func(id uint64) bool { return id != voterID })
	return !awaitsOther && l.replica.descriptor.HasMajorityAfterRemoval(voterID, w.isHealthy)
}

// requestLivenessReports polls the voters whose reports the leader awaits, and reports whether there are any.
func (l *leader) requestLivenessReports() (isBusy bool) {
	hasDemotableVoter, shouldSend := slices.ContainsFunc(l.replica.descriptor.Voters, l.isDemotable), false
	l.visitFollowers(func(f *replication.Follower) {
		if l.replica.descriptor.HasVoter(f.NodeID) && l.worker.isHealthy(f.NodeID) && (hasDemotableVoter || f.LinkCutTime != 0) {
			shouldSend = !f.NeedsHeartbeat() && f.AllowPoll(&l.worker.pollPacer, l.worker.loop.Now()) || shouldSend
			f.RequestHeartbeat()
			isBusy = true
		}
	})
	if shouldSend {
		l.SendHeartbeats()
	}
	return isBusy
}

// handleLivenessReport acts on the answer of a voter. report is nil if that finds all replicas healthy.
func (l *leader) handleLivenessReport(sender *replication.Follower, report *peerpb.LivenessReport) {
	l.switchIfLinkIsCut(sender, report)
	for _, id := range l.replica.descriptor.Voters {
		if id == sender.NodeID || !l.isDemotable(id) || !l.canChangeMembership() {
			continue
		}
		if slices.Contains(report.GetDeadIds(), id) || l.mustSpareDisk(id) {
			l.demoteVoter(id)
		}
	}
}

// demoteVoter only ends a joint quorum, after which a later report demotes voterID.
func (l *leader) demoteVoter(voterID uint64) {
	if l.replica.descriptor.IsJoint() {
		l.dropLeavingReplica()
		return
	}
	l.worker.metrics.Increment(metrics.VotersDemoted)
	l.proposeMembership(changeAddLearner, voterID, l.replica.descriptor.Leaving, nil)
}

// switchIfLinkIsCut makes sender the leader if it reaches all replicas, and this node does not.
// The unreachable one would otherwise get no entries, and as a learner no promotion.
func (l *leader) switchIfLinkIsCut(sender *replication.Follower, report *peerpb.LivenessReport) {
	switch now := l.worker.loop.Now(); {
	case len(report.GetUnhealthyIds()) > 0 || !l.replica.hasMatchingReplica(l.worker.isDead):
		sender.LinkCutTime = 0
	case sender.LinkCutTime == 0:
		sender.LinkCutTime = now
		l.worker.activateReplica(l.replica)
	case now-sender.LinkCutTime >= linkCutTimeout && l.isServing():
		for _, id := range l.replica.descriptor.Voters {
			if l.worker.isDead(id) && !l.hasCaughtUp(id) {
				l.addLaggingVoter(id)
			}
		}
		if l.switcher.canSucceed(sender.NodeID) {
			l.switcher.startSwitch(sender.NodeID)
		}
	}
}
