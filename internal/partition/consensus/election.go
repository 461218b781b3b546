package consensus

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/util/pacing"
)

const (
	// rankDelay separates the campaigns of a partition's voters. It exceeds a
	// normal election, so the first voter usually wins alone.
	rankDelay = 30 * time.Millisecond
	// firstRankDelay replaces it in a partition's first election, when the voters
	// become ready at different times, so that leaders start evenly spread.
	firstRankDelay = 400 * time.Millisecond
	// voteDelay, plus two round trips, is the time given to a healthy candidate that has this replica's vote.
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
	// pacedRetryDelay is the time after which a postponed campaign is tried again.
	pacedRetryDelay = 100 * time.Millisecond
	// queuePassCount is how often an election waits in the queues of loops: the requests, the answers
	// and the syncs of the pre-vote, the vote and the first append.
	queuePassCount = 8
)

// Scheduler is shared by the elections of one event loop.
type Scheduler struct {
	Loop      *eventloop.Loop
	Metrics   *metrics.Counters
	GetRandom func() uint64
	// pacer spaces the repeated campaigns.
	pacer pacing.Pacer
}

// Electorate is what a node knows of a partition's voters.
type Electorate struct {
	// Partition is the applied descriptor.
	Partition *api.Descriptor
	View      liveness.View
	// LaggingIDs are the voters that have not caught up, and so cannot win.
	LaggingIDs []uint64
	// HasUnshiftedOrder is set until format.ShiftedCampaigns is active.
	HasUnshiftedOrder bool
}

// getRoundTrip returns the longest round trip from selfID to a reachable voter.
func (e Electorate) getRoundTrip(selfID uint64) time.Duration {
	return e.View[selfID].Timings.GetRoundTrip(e.Partition.Voters...)
}

// Election schedules the campaigns of a Group, and protects its leader from those of others.
type Election struct {
	group     *Group
	scheduler *Scheduler
	// deadline is the time of the next campaign, or 0.
	deadline time.Duration
	// failureCount counts campaigns and terms since a healthy leader was known.
	failureCount int
	campaignTime time.Duration
	// isPreferred ranks the replica first until the partition has had a leader.
	isPreferred bool
	// failoverTerm is the term sought by the last campaign for lack of a healthy leader.
	failoverTerm uint64
	// failoverTime is that of the partition's last known failover, if hasFailover.
	failoverTime time.Duration
	hasFailover  bool
	// leaderID is the last known leader, and previousLeaderID the one before it.
	leaderID, previousLeaderID uint64
	// leaderTime and previousLeaderTime are when the replica learned of them.
	leaderTime, previousLeaderTime time.Duration
	planned                        plannedElection
	// deferredPreVote is the last one that came while the leader seemed healthy, or zero.
	deferredPreVote Message
	// takeOver is a request to campaign that awaits its entries, or nil.
	takeOver *peerpb.TakeOver
}

// NewElection returns an Election without a scheduled campaign.
func NewElection(group *Group, scheduler *Scheduler) Election {
	return Election{group: group, scheduler: scheduler}
}

// RankFirst removes the replica's delay in the first election of a new partition.
func (e *Election) RankFirst() { e.isPreferred = true }

// RankLast makes the replica wait for the one that has called RankFirst.
func (e *Election) RankLast() { e.failureCount = 2 }

// IsFailoverTerm reports whether the replica has sought the current term for lack of a healthy leader.
func (e *Election) IsFailoverTerm() bool { return e.failoverTerm == e.group.log.Term }

// RecordFailover records that the replica takes over now, after a failover.
func (e *Election) RecordFailover() { e.failoverTime, e.hasFailover = e.scheduler.Loop.Now(), true }

// GetFailoverAge returns the time since the last failover that this replica has won, or that a leader has
// passed on with its handoff. It is 0 without any.
func (e *Election) GetFailoverAge() time.Duration {
	if !e.hasFailover {
		return 0
	}
	return max(e.scheduler.Loop.Now()-e.failoverTime, 1)
}

// GetPreviousLeaderID returns the leader that the replica knew before the current one, or 0.
func (e *Election) GetPreviousLeaderID() uint64 { return e.previousLeaderID }

// GetPreviousLeaderAge returns the time since the replica learned of the previous leader, or 0 if it knew none.
func (e *Election) GetPreviousLeaderAge() time.Duration {
	if e.previousLeaderID == 0 {
		return 0
	}
	return e.scheduler.Loop.Now() - e.previousLeaderTime
}

// HandleLeadershipChange follows an Output with IsLeadershipChanged. The caller must then call
// ScheduleCampaign or CancelCampaign.
func (e *Election) HandleLeadershipChange(isNewTerm bool) {
	if isNewTerm {
		e.deadline = 0
	}
	if e.group.leaderID != 0 {
		e.planned, e.leaderID, e.previousLeaderID = plannedElection{}, e.group.leaderID, e.leaderID
		e.leaderTime, e.previousLeaderTime = e.scheduler.Loop.Now(), e.leaderTime
	}
}

// CancelCampaign is for a replica that has a healthy leader or cannot win.
func (e *Election) CancelCampaign() {
	e.deadline = 0
	if e.group.leaderID != 0 {
		e.failureCount = 0
	}
}

// ScheduleCampaign calls campaign when it is this voter's turn, unless an earlier call is scheduled.
func (e *Election) ScheduleCampaign(electorate Electorate, campaign func()) {
	loop, delay := e.scheduler.Loop, e.drawDelay(electorate)
	deadline := loop.Now() + delay + 1
	if e.deadline != 0 && (e.deadline <= deadline || e.failureCount > 0) {
		return
	}
	e.deadline = deadline
	loop.After(delay+1, func() { e.handleTimer(deadline, delay, campaign) })
}

// handleTimer postpones a repeated campaign while the loop has many. Each discards the
// votes of the previous one, which may only be queued. delay is the result of drawDelay.
func (e *Election) handleTimer(deadline, delay time.Duration, campaign func()) {
	switch s := e.scheduler; {
	case e.deadline != deadline:
	case delay > 0 && s.mayHaveQueuedElection(deadline-delay) || e.failureCount > 0 && !s.pacer.AllowRetry(s.Loop.Now(), deadline):
		s.Loop.After(pacedRetryDelay, func() { e.handleTimer(deadline, delay, campaign) })
	default:
		campaign()
	}
}

// mayHaveQueuedElection reports whether the loop's queue is so long that an election which began at startTime
// cannot have ended. Another campaign would then interrupt that one, and lengthen the queue.
func (s *Scheduler) mayHaveQueuedElection(startTime time.Duration) bool {
	queueDelay := s.Loop.GetClassDelay(eventloop.ClassUrgent)
	return queueDelay > pacedRetryDelay && s.Loop.Now()-startTime < queuePassCount*queueDelay
}

// drawDelay returns the time until this voter's turn, which includes a random backoff.
func (e *Election) drawDelay(electorate Electorate) time.Duration {
	g, log, view := e.group, e.group.log, electorate.View
	self, voters := g.nodeID, electorate.Partition.Voters
	candidates, step := voters, firstRankDelay
	if log.Term > 1 {
		candidates, step = slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return id != self && !electorate.isRival(self, id) }), rankDelay
	}
	delay := time.Duration(electorate.rankCandidate(g.partitionID, self, candidates)) * step
	if e.isPreferred && log.Term == 1 {
		delay = 0
	}
	isElecting := g.leaderID == 0 && log.Vote != 0 && view[log.Vote].IsHealthy() && (log.Vote != self || g.role == RoleCandidate)
	// A follower that has only heard of a new term leaves it to that term's candidate.
	isElecting = isElecting || g.leaderID == 0 && log.Vote == 0 && log.Term > 1 && g.role == RoleFollower
	shift := min(e.failureCount, maxBackoffShift)
	switch {
	case isElecting:
		delay += max(voteDelay<<(shift*2/3)+2*electorate.getRoundTrip(self), e.getProtectedDuration(view))
		if view.NeedsDegradedNode(electorate.Partition) {
			delay += slowVoteDelay
		}
	case view[g.leaderID].IsReachable:
		delay += stalledLeaderDelay
	}
	if shift > 0 {
		backoff := rankDelay << (shift - 1)
		delay += backoff + time.Duration(e.scheduler.GetRandom()%uint64(backoff))
	}
	acceptsLeaders := func(id uint64) bool { return view[id].AcceptsLeaders() }
	isPreferred := func(id uint64) bool { return view[id].IsPreferredLeader() }
	if view[self].IsDraining && len(candidates) > 1 || view[self].IsDiskFull() && slices.ContainsFunc(voters, acceptsLeaders) ||
		view[self].IsDegraded && slices.ContainsFunc(voters, isPreferred) {
		delay += drainingDelay
	}
	return delay
}

// isRival reports whether selfID ranks its campaigns against those of voterID.
// Full or degraded nodes rank themselves among each other, or they would all campaign at once.
func (e Electorate) isRival(selfID, voterID uint64) bool {
	if slices.Contains(e.LaggingIDs, voterID) {
		return false
	}
	peer, self := e.View[voterID], e.View[selfID]
	return peer.IsPreferredLeader() || peer.AcceptsLeaders() && self.IsDegraded || peer.IsHealthy() && !peer.IsDraining && self.IsDiskFull()
}

// SkipCampaign ends the scheduled campaign of a replica that no longer needs it.
func (e *Election) SkipCampaign() { e.deadline = 0 }

// FailCampaign ends the scheduled campaign of a replica that must not lead yet, and delays the next.
func (e *Election) FailCampaign() {
	e.deadline = 0
	e.failureCount++
}

// StartCampaign asks for pre-votes. It counts as failed until a leader is known.
func (e *Election) StartCampaign(view liveness.View) {
	e.FailCampaign()
	e.campaignTime = e.scheduler.Loop.Now()
	// A planned election that has only timed out is no failover.
	if !view[e.planned.candidateID].IsHealthy() {
		e.failoverTerm = e.group.log.Term + 1
	}
	e.requestPreVotes()
}

// StepDownAndCampaign makes a leader seek the term after term, which must exceed its own.
func (e *Election) StepDownAndCampaign(term uint64, electorate Electorate) {
	e.expectLeader(e.group.nodeID, electorate)
	if term > e.group.current.term {
		e.group.becomeFollower(term, 0)
	}
	e.requestPreVotes()
}

func (e *Election) requestPreVotes() {
	e.scheduler.Metrics.Increment(metrics.Campaigns)
	e.group.requestPreVotes()
}

// RequestTakeOver records that the leader has chosen this replica as its successor.
func (e *Election) RequestTakeOver(request *peerpb.TakeOver) {
	if e.takeOver = request; request.FailoverAge > 0 {
		e.failoverTime, e.hasFailover = e.scheduler.Loop.Now()-time.Duration(request.FailoverAge), true
	}
}

// ConsumeTakeOver reports, once, that the whole handoff of a current request has arrived.
func (e *Election) ConsumeTakeOver() (isDue bool) {
	request, log := e.takeOver, e.group.log
	if request == nil || request.Term == log.Term && log.GetTerm(request.SealIndex) != request.Term {
		return false
	}
	e.takeOver = nil
	return request.Term == log.Term && e.group.role != RoleCandidate
}

// StartPlannedCampaign asks for votes at once, after ConsumeTakeOver.
func (e *Election) StartPlannedCampaign(electorate Electorate) {
	g := e.group
	e.failoverTerm = 0
	e.expectLeader(g.nodeID, electorate)
	g.requestVotes(g.log.Term)
}
