package partition

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const (
	// rankDelay separates the campaigns of a partition's voters. It exceeds a
	// normal election, so the first voter usually wins alone.
	rankDelay = 30 * time.Millisecond
	// firstRankDelay replaces it in a partition's first election, when the voters
	// become ready at different times, so that leaders start evenly spread.
	firstRankDelay = 400 * time.Millisecond
	// voteDelay is the time given to a healthy candidate that has this replica's vote.
	voteDelay = 200 * time.Millisecond
	// stalledLeaderDelay lets a leader with a stalled disk hand off by itself.
	stalledLeaderDelay = 150 * time.Millisecond
	// drainingDelay makes a draining, full or degraded node campaign only if no other voter can win.
	drainingDelay = time.Second
	// slowVoteDelay is added to voteDelay if the majority needs a degraded voter.
	slowVoteDelay = time.Second
	// maxBackoffShift caps the doubling of delays after failed elections, which
	// lets an election finish on a slow disk.
	maxBackoffShift = 5
)

// election schedules a replica's campaigns.
type election struct {
	// deadline is the time of the next campaign, or 0.
	deadline time.Duration
	// failureCount counts campaigns and terms since a healthy leader was known.
	failureCount int
	campaignTime time.Duration
	// isPreferred ranks the replica first until the partition has had a leader.
	isPreferred bool
	// failoverTerm is the term sought by the last campaign for lack of a healthy leader.
	failoverTerm uint64
	planned      plannedElection
	// deferredPreVote is the last one that came while the leader seemed healthy, or nil.
	deferredPreVote *pb.Message
}

func (r *replica) shouldCampaign() bool {
	view := r.worker.view
	return !r.isPaused() && r.leader == nil && r.isVoter() && !r.hasHealthyLeader() &&
		!view[r.worker.nodeID].IsStalled && view.CanReachMajority(r.descriptor) && !r.isSupersededBy(r.getNewestDescriptor())
}

func (r *replica) restartElectionTimer(isNewTerm bool) {
	if isNewTerm {
		r.election.deadline = 0
	}
	if r.leaderID != 0 {
		r.election.planned = plannedElection{}
	}
	r.scheduleElection()
}

// scheduleElection plans a campaign if the partition has no healthy leader.
func (r *replica) scheduleElection() {
	if r.leader == nil && !r.hasHealthyLeader() && r.findCommittedChange() != 0 {
		r.worker.loop.Post(r.commitKnownChange)
	}
	if !r.shouldCampaign() {
		r.election.deadline = 0
		if r.leaderID != 0 {
			r.election.failureCount = 0
		}
		return
	}
	delay := r.getElectionDelay()
	deadline := r.worker.loop.Now() + delay + 1
	if r.election.deadline != 0 && (r.election.deadline <= deadline || r.election.failureCount > 0) {
		return
	}
	r.election.deadline = deadline
	r.worker.loop.After(delay+1, func() { r.handleElectionTimer(deadline) })
}

// handleElectionTimer postpones a repeated campaign while the loop has many. Each discards the
// votes of the previous one, which may only be queued.
func (r *replica) handleElectionTimer(deadline time.Duration) {
	switch w := r.worker; {
	case r.election.deadline != deadline:
	case r.election.failureCount > 0 && !w.campaignPacer.AllowRetry(w.loop.Now(), deadline):
		w.loop.After(tickInterval, func() { r.handleElectionTimer(deadline) })
	default:
		r.campaign()
	}
}

func (r *replica) getElectionDelay() time.Duration {
	w := r.worker
	self, voters := w.nodeID, r.descriptor.Voters
	rank := 0
	// The order rotates with the partition, so a failed node's leaders spread out.
	candidates, step := voters, firstRankDelay
	if r.log.Term > 1 {
		candidates, step = slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return id != self && (!w.isRivalCandidate(id) || r.isLagging(id)) }), rankDelay
	}
	for candidates[(r.id+uint64(rank))%uint64(len(candidates))] != self {
		rank++
	}
	delay := time.Duration(rank) * step
	if r.election.isPreferred && r.log.Term == 1 {
		delay = 0
	}
	isElecting := r.leaderID == 0 && r.log.Vote != 0 && w.view[r.log.Vote].IsHealthy() && (r.log.Vote != self || r.role == raft.StateCandidate)
	// A follower that has only heard of a new term leaves it to that term's candidate.
	isElecting = isElecting || r.leaderID == 0 && r.log.Vote == 0 && r.log.Term > 1 && r.role == raft.StateFollower
	shift := min(r.election.failureCount, maxBackoffShift)
	switch {
	case isElecting:
		delay += voteDelay << (shift * 2 / 3)
		if w.view.NeedsDegradedNode(r.descriptor) {
			delay += slowVoteDelay
		}
	case w.view[r.leaderID].IsReachable:
		delay += stalledLeaderDelay
	}
	if shift > 0 {
		backoff := rankDelay << (shift - 1)
		delay += backoff + time.Duration(w.runtime.GetRandom()%uint64(backoff))
	}
	acceptsLeaders := func(id uint64) bool { return w.view[id].AcceptsLeaders() }
	isPreferred := func(id uint64) bool { return w.view[id].IsPreferredLeader() }
	if w.view[self].IsDraining && len(candidates) > 1 || w.view[self].IsDiskFull() && slices.ContainsFunc(voters, acceptsLeaders) ||
		w.view[self].IsDegraded && slices.ContainsFunc(voters, isPreferred) {
		delay += drainingDelay
	}
	return delay
}

func (r *replica) campaign() {
	r.election.deadline = 0
	if !r.shouldCampaign() {
		return
	}
	r.election.failureCount++
	if r.isBelowFloor(r.log.GetLastPosition()) {
		// The voter with the newer log may have lost its whole replica since. A probe
		// makes it create an empty one, whose own probe lowers the floor.
		for _, id := range r.descriptor.Voters {
			if id != r.worker.nodeID {
				r.sendRecoveryProbe(id)
			}
		}
	} else {
		r.election.campaignTime, r.election.failoverTerm = r.worker.loop.Now(), r.log.Term+1
		r.worker.metrics.Increment(metrics.Campaigns)
		_ = r.raft.Campaign()
		r.markDirty()
	}
	r.scheduleElection()
}

// checkCandidate reports whether Raft may see a request for a vote or pre-vote.
func (r *replica) checkCandidate(request *pb.Message) bool {
	w, candidateID := r.worker, request.GetFrom()
	if newest := r.getRoute().Partition; !newest.HasReplica(candidateID) {
		r.send(candidateID, env.ClassData, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_Partition{Partition: newest}})
	}
	// A candidate that only lacks a link or a heartbeat must not depose a healthy leader.
	if r.isDisruptiveCandidate(request) {
		if r.leader != nil {
			r.leader.getFollower(candidateID).RequestHeartbeat()
			r.leader.SendHeartbeats()
		} else if request.GetType() == pb.MsgPreVote {
			r.election.deferredPreVote = request
		}
		return false
	}
	position := &api.LogPosition{Term: request.GetLogTerm(), Index: request.GetIndex()}
	if r.isBelowFloor(position) {
		w.metrics.Increment(metrics.VotesWithheld)
		return false
	}
	if request.GetTerm() > r.log.Term && (isTransferVote(request) || candidateID == r.leaderID) {
		r.expectLeader(candidateID)
	}
	// The candidate cannot win this replica's vote, so waiting for it is pointless.
	if r.election.failureCount == 0 && position.IsOlderThan(r.log.GetLastPosition()) && !w.view[w.nodeID].IsDraining || r.shouldEndSplitVote(request, position) {
		r.campaign()
	}
	return true
}

// answerDeferredPreVote yields to a voter that suspected the leader earlier, unless this one
// ranks first. The voter that suspects a node last would otherwise win all its partitions.
func (r *replica) answerDeferredPreVote() {
	request := r.election.deferredPreVote
	if request == nil || !r.shouldCampaign() {
		return
	}
	if r.election.deferredPreVote = nil; request.GetTerm() > r.log.Term && r.getElectionDelay() > 0 && r.checkCandidate(request) {
		r.step(request)
	}
}

// shouldEndSplitVote reports whether request comes from a rival candidate whose vote this
// replica needs. Neither can then win the term, so one of the two starts the next at once.
func (r *replica) shouldEndSplitVote(request *pb.Message, rivalPosition *api.LogPosition) bool {
	status, rivalID := r.raft.BasicStatus(), request.GetFrom()
	if request.GetType() != pb.MsgVote || status.RaftState != raft.StateCandidate || request.GetTerm() != status.GetTerm() ||
		r.worker.view.CanReachMajorityWithout(r.descriptor, rivalID) {
		return false
	}
	position := r.log.GetLastPosition()
	winsTie := (r.worker.nodeID < rivalID) == (r.id%2 == 0)
	return rivalPosition.IsOlderThan(position) || winsTie && !position.IsOlderThan(rivalPosition)
}

// shouldIgnoreLeader reports whether to drop a leader's append or heartbeat.
func (r *replica) shouldIgnoreLeader(message *pb.Message) bool {
	w := r.worker
	// Appends from a leader with a stalled disk would end every pre-vote early.
	if r.role == raft.StatePreCandidate && message.GetTerm() == r.log.Term && !w.view[message.GetFrom()].IsHealthy() {
		return w.loop.Now()-r.election.campaignTime < rankDelay
	}
	// A rejection would make the leader offer a snapshot, which the split will make needless.
	if message.GetType() == pb.MsgApp && r.findBlockingAncestor() != nil {
		return true
	}
	// A learner counts in no quorum, so it can save its remaining disk space.
	return len(message.Entries) > 0 && !r.isVoter() && !r.isLagging(w.nodeID) && w.runtime.GetDiskState() == api.DiskState_DISK_STATE_EXHAUSTED
}

// campaignIfAsked starts the election of a planned switch once the whole handoff
// has arrived. It skips the pre-vote. A stopping node leaves the handoff to the other
// voters, since it could consume it and exit before its own seal.
func (r *replica) campaignIfAsked() {
	request := r.takeOver
	if request == nil || request.Term == r.log.Term && r.log.GetTerm(request.SealIndex) != request.Term {
		return
	}
	r.takeOver = nil
	if request.Term == r.log.Term && r.role != raft.StateCandidate && !r.isBelowFloor(r.log.GetLastPosition()) && !r.worker.replicaStore.isStopping.Load() {
		r.election.failoverTerm = 0
		r.expectLeader(r.worker.nodeID)
		r.step(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(r.leaderID), Term: new(request.Term)})
	}
}
