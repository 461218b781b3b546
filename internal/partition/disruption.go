package partition

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/internal/base/env"
)

// The nodes' views differ whenever a node returns, so a voter may campaign against a leader
// that works. That would lose its transactions, even if it has not served yet: the first
// entry of a term consumes the handoff. The rules here only drop messages and start terms,
// so Raft's safety does not depend on them. See journal/disruptive-candidates.md.

// transferContext is Raft's context in the vote requests of a planned switch.
const transferContext = "CampaignTransfer"

func isTransferVote(message *pb.Message) bool {
	return message.GetType() == pb.MsgVote && string(message.Context) == transferContext
}

// getConnectionClass sends votes and their requests behind the pings, so a node wins only
// if its pings and those of a majority get through. Otherwise the target of a switch could take
// over with pings that are still delayed by a pause or cut, and be suspected at once.
func getConnectionClass(message *pb.Message) env.Class {
	if message.GetType() == pb.MsgVote || message.GetType() == pb.MsgVoteResp {
		return env.ClassControl
	}
	return env.ClassData
}

// plannedElection is an election that the previous leader has started.
type plannedElection struct {
	candidateID uint64
	deadline    time.Duration
}

// expectLeader protects the election of candidateID for voteDelay, or until a leader is known.
func (r *replica) expectLeader(candidateID uint64) {
	r.election.planned = plannedElection{candidateID, r.worker.loop.Now() + voteDelay}
}

// getProtectedLeader returns the healthy node that leads or is expected to, or 0.
func (r *replica) getProtectedLeader() (nodeID uint64) {
	if planned := r.election.planned; r.worker.loop.Now() < planned.deadline && r.worker.view[planned.candidateID].IsHealthy() {
		return planned.candidateID
	}
	return r.getRoute().LeaderId
}

// isDisruptiveCandidate reports whether a request for a vote or pre-vote competes with the
// protected leader. If that node has stepped down, its own campaign gets through.
func (r *replica) isDisruptiveCandidate(request *pb.Message) bool {
	leaderID, isPlanned := r.getProtectedLeader(), isTransferVote(request) && request.GetTerm() >= r.log.Term
	return leaderID != 0 && leaderID != request.GetFrom() && !isPlanned
}

// interceptNewerTerm reports whether to drop message, which comes from a replica that is in
// a newer term without leading it. Raft would step down at once, without a handoff.
func (l *leader) interceptNewerTerm(message *pb.Message) (isDropped bool) {
	senderTerm := message.GetTerm()
	switch message.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat:
		return false
	case pb.MsgPreVote:
		senderTerm--
	}
	if senderTerm <= l.replica.log.Term || isTransferVote(message) {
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
	case l.switcher.isInPhase(phaseSealed):
		// A sealed switch ends with the target's campaign, or with its own timeout.
		return !l.switcher.isTarget(message.GetFrom())
	}
	l.startTermAfter(senderTerm)
	return true
}
