package consensus

import (
	"time"

	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
)

// plannedElection is an election that the previous leader has started.
type plannedElection struct {
	candidateID uint64
	deadline    time.Duration
}

// expectLeader protects the election of candidateID until a leader is known. The timeout covers any
// pause that the failure detector tolerates.
func (e *Election) expectLeader(candidateID uint64, electorate Electorate) {
	timeout := electorate.View[e.group.nodeID].Timings.GetResponseTimeout(electorate.Partition.Voters...)
	e.planned = plannedElection{candidateID, e.scheduler.Loop.Now() + timeout}
}

// getProtectedDuration returns how much longer a planned election is protected, which is 0 once its
// candidate is suspected.
func (e *Election) getProtectedDuration(view liveness.View) time.Duration {
	if !view[e.planned.candidateID].IsHealthy() {
		return 0
	}
	return max(e.planned.deadline-e.scheduler.Loop.Now(), 0)
}

// InterceptDisruptiveCandidate reports whether to drop a request for a vote or pre-vote, because
// it competes with a planned election or with servingID, the leader that can serve, or 0. If that
// node has stepped down, its own campaign gets through.
func (e *Election) InterceptDisruptiveCandidate(request Message, view liveness.View, servingID uint64) (isDropped bool) {
	protectedID := servingID
	if e.getProtectedDuration(view) > 0 {
		protectedID = e.planned.candidateID
	}
	if protectedID == 0 || protectedID == request.GetFrom() || request.IsTransferVote() && request.GetTerm() >= e.group.log.Term {
		return false
	}
	if e.group.role != RoleLeader && request.GetKind() == KindPreVote {
		e.deferredPreVote = request
	}
	return true
}

// TakeDeferredPreVote is for a voter that now suspects the leader too. It returns the last
// intercepted pre-vote, unless this voter ranks first. The voter that suspects a node last would
// otherwise win all its partitions.
func (e *Election) TakeDeferredPreVote(electorate Electorate) (request Message, shouldAnswer bool) {
	request, e.deferredPreVote = e.deferredPreVote, Message{}
	return request, request.GetTerm() > e.group.log.Term && e.drawDelay(electorate) > 0
}

// ObserveCandidate takes a request for a vote or pre-vote that the group is about to see. It
// reports whether the replica should campaign at once, because waiting for that candidate is pointless.
func (e *Election) ObserveCandidate(request Message, electorate Electorate) (shouldCampaign bool) {
	g := e.group
	if request.GetTerm() > g.log.Term && (request.IsTransferVote() || request.GetFrom() == g.leaderID) {
		e.expectLeader(request.GetFrom(), electorate)
	}
	isOlder := request.GetCandidatePosition().IsOlderThan(g.log.GetLastPosition())
	return e.failureCount == 0 && isOlder && !electorate.View[g.nodeID].IsDraining || e.shouldEndSplitVote(request, electorate)
}

// shouldEndSplitVote reports whether request comes from a rival candidate whose vote this
// replica needs. Neither can then win the term, so one of the two starts the next at once.
func (e *Election) shouldEndSplitVote(request Message, electorate Electorate) bool {
	g, rivalID := e.group, request.GetFrom()
	if request.GetKind() != KindVote || g.current.role != RoleCandidate || request.GetTerm() != g.current.term ||
		electorate.View.CanReachMajorityWithout(electorate.Partition, rivalID) {
		return false
	}
	position, rivalPosition := g.log.GetLastPosition(), request.GetCandidatePosition()
	winsTie := (g.nodeID < rivalID) == (g.partitionID%2 == 0)
	return rivalPosition.IsOlderThan(position) || winsTie && !position.IsOlderThan(rivalPosition)
}

// IsCampaigningAgainst reports whether the replica asks for pre-votes because the sender of an
// append or heartbeat is unhealthy.
func (e *Election) IsCampaigningAgainst(message Message, view liveness.View) bool {
	return e.group.role == RolePreCandidate && message.GetTerm() == e.group.log.Term && !view[message.GetFrom()].IsHealthy()
}

// IsAwaitingPreVotes reports whether the answers to the last campaign may still be in transit.
func (e *Election) IsAwaitingPreVotes(electorate Electorate) bool {
	return e.scheduler.Loop.Now()-e.campaignTime < rankDelay+electorate.getRoundTrip(e.group.nodeID)
}
