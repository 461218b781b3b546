package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func (r *replica) shouldCampaign() bool {
	view := r.worker.view
	return !r.isPaused() && r.leader == nil && r.isVoter() && !r.hasHealthyLeader() &&
		!view[r.worker.nodeID].IsStalled && view.CanReachMajority(r.descriptor) && !r.rejoin.IsSupersededBy(r.getNewestDescriptor())
}

// scheduleElection plans a campaign if the partition has no healthy leader.
func (r *replica) scheduleElection() {
	if r.leader == nil && !r.hasHealthyLeader() && r.findCommittedChange() != 0 {
		r.worker.loop.Post(r.commitKnownChange)
	}
	if r.shouldCampaign() {
		r.election.ScheduleCampaign(r.getElectorate(), r.campaign)
	} else {
		r.election.CancelCampaign()
	}
}

func (r *replica) getElectorate() consensus.Electorate {
	return consensus.Electorate{
		Partition: r.descriptor, View: r.worker.view, LaggingIDs: r.lagging.ListIDs(), HasUnshiftedOrder: !r.worker.directory.IsActive(format.ShiftedCampaigns),
	}
}

func (r *replica) campaign() {
	// An input of this turn may have brought a leader or a candidate. Its output schedules the next campaign.
	if r.group.HasLeadershipChange() || !r.shouldCampaign() {
		r.election.SkipCampaign()
		return
	}
	if r.rejoin.IsBelowFloor(r.log.GetLastPosition()) {
		r.election.FailCampaign()
		r.rejoin.ProbeVoters()
	} else {
		r.election.StartCampaign(r.worker.view)
		r.markDirty()
	}
	r.scheduleElection()
}

// shouldIgnorePeer reports whether a replica that does not lead drops message, which is not from a leader.
// The term of a late response would make it abandon a healthy leader, which could then be deposed.
func (r *replica) shouldIgnorePeer(message consensus.Message) bool {
	if r.group.HasLeadershipChange() {
		// A leader whose append has arrived in this turn is protected too.
		r.processReady()
	}
	return r.isPaused() || r.leader == nil && message.IsResponse() && r.hasHealthyLeader()
}

// checkCandidate reports whether Raft may see a request for a vote or pre-vote.
func (r *replica) checkCandidate(request consensus.Message) bool {
	w, candidateID := r.worker, request.GetFrom()
	if newest := r.getRoute().Partition; !newest.HasReplica(candidateID) {
		r.send(candidateID, env.ClassData, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_Partition{Partition: newest}})
	}
	// A candidate that only lacks a link or a heartbeat must not depose a healthy leader.
	if r.election.InterceptDisruptiveCandidate(request, w.view, r.getRoute().LeaderId) {
		if r.leader != nil {
			r.leader.getFollower(candidateID).RequestHeartbeat()
			r.leader.SendHeartbeats()
		}
		return false
	}
	if r.rejoin.IsBelowFloor(request.GetCandidatePosition()) {
		w.metrics.Increment(metrics.VotesWithheld)
		return false
	}
	if r.election.ObserveCandidate(request, r.getElectorate()) {
		r.campaign()
	}
	return true
}

// answerDeferredPreVote yields to a voter that has suspected the leader earlier.
func (r *replica) answerDeferredPreVote() {
	if !r.shouldCampaign() {
		return
	}
	if request, shouldAnswer := r.election.TakeDeferredPreVote(r.getElectorate()); shouldAnswer && r.checkCandidate(request) {
		r.step(request)
	}
}

// shouldIgnoreLeader reports whether to drop a leader's append or heartbeat.
func (r *replica) shouldIgnoreLeader(message consensus.Message) bool {
	w := r.worker
	// Appends from a leader with a stalled disk would end every pre-vote early.
	if r.election.IsCampaigningAgainst(message, w.view) {
		return r.election.IsAwaitingPreVotes(r.getElectorate())
	}
	// A rejection would make the leader offer a snapshot, which the split will make needless.
	if message.GetKind() == consensus.KindAppend && r.findBlockingAncestor() != nil {
		return true
	}
	// A learner counts in no quorum, so it can save its remaining disk space. It may learn of its promotion only by gossip.
	return message.HasEntries() && !r.isVoter() && !r.lagging.Contains(w.nodeID) && w.runtime.GetDiskState() == api.DiskState_DISK_STATE_EXHAUSTED &&
		!r.getNewestDescriptor().HasVoter(w.nodeID)
}

// campaignIfAsked starts the election of a planned switch once the whole handoff
// has arrived. It skips the pre-vote. A stopping node leaves the handoff to the other
// voters, since it could consume it and exit before its own seal.
func (r *replica) campaignIfAsked() {
	if r.election.ConsumeTakeOver() && !r.rejoin.IsBelowFloor(r.log.GetLastPosition()) && !r.worker.replicaStore.isStopping.Load() {
		r.election.StartPlannedCampaign(r.getElectorate())
		r.markDirty()
	}
}

// findCommittedChange returns the index of a change of members that is above the commit index,
// although the directory shows it as committed, or 0.
func (r *replica) findCommittedChange() (index uint64) {
	if r.isPaused() || r.state == nil {
		return 0
	}
	return r.group.FindCommittedChange(r.getNewestDescriptor())
}

// commitKnownChange raises the commit index of a replica without a leader to findCommittedChange.
func (r *replica) commitKnownChange() {
	// Raft may have replaced entries that r.log still has.
	r.processReady()
	if index := r.findCommittedChange(); index != 0 && r.leader == nil && !r.hasHealthyLeader() {
		r.group.RaiseCommitIndex(index)
		r.markDirty()
		r.processReady()
	}
}

// isBlockedByCommittedChange reports whether a new leader must step down for commitKnownChange,
// because the voters that have elected it do not commit its first entry.
func (l *leader) isBlockedByCommittedChange() bool {
	return l.manager == nil && l.worker.loop.Now() >= l.consumptionTime+maxTermDelay && l.replica.findCommittedChange() != 0
}

// interceptNewerTerm reports whether to drop message, which comes from a replica that is in
// a newer term without leading it. Raft would step down at once, without a handoff.
func (l *leader) interceptNewerTerm(message consensus.Message) (isDropped bool) {
	senderTerm := message.GetTerm()
	switch message.GetKind() {
	case consensus.KindAppend, consensus.KindHeartbeat:
		return false
	case consensus.KindPreVote:
		senderTerm--
	}
	if senderTerm <= l.replica.log.Term || message.IsTransferVote() {
		return false
	}
	if l.replica.processReady(); l.session == 0 || l.replica.getRoute().LeaderId == 0 {
		return false
	}
	l.excludeFollower(message.GetFrom())
	switch {
	case l.manager == nil:
		// The sender's next message finds this leader serving, if the other voters follow it.
		return l.isConsumingHandoff()
	case l.switcher.IsSealed():
		// A sealed switch ends with the target's campaign, or with its own timeout.
		return !l.switcher.IsTarget(message.GetFrom())
	}
	l.startTermAfter(senderTerm)
	return true
}
