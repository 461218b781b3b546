package resolver

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// RequestPeerVote asks the other participant of r for its prepare record, which then
// arrives in one hop instead of two through the client. That connects arbitrary nodes,
// so it is only for a transaction on two partitions that others wait for. If no record
// arrives, the client's Finish ends r as usual.
func (s *Service) RequestPeerVote(r *Record) {
	if len(r.Participants) != 2 {
		return
	}
	peerID := r.Participants[1-slices.Index(r.Participants, s.leader.PartitionID)]
	request := &api.Request{Body: &api.Request_Status{Status: &api.Status{TransactionId: r.ID[:], OwnRecord: true}}}
	s.peers.CallPartition(peerID, request, func(response *api.Response) {
		// After a split, the record lists further participants that may yet refuse.
		vote := response.Outcome
		isComplete := len(vote.GetParticipants()) == 2 && slices.Contains(vote.Participants, s.leader.PartitionID)
		if isComplete && vote.State == api.TransactionState_TRANSACTION_STATE_PREPARED && !s.leader.IsFrozen() {
			r.peerVote = vote
			s.commitIfBothPrepared(r)
			s.leader.RunWoken()
		}
	})
}

// commitIfBothPrepared logs the outcome that the client's Finish would carry.
func (s *Service) commitIfBothPrepared(r *Record) {
	if r.peerVote == nil || !r.Owner.IsPrepared() {
		return
	}
	outcome := s.records.GetPreparedOutcome(r.ID)
	if api.AreDigestsInConflict(outcome.CommitDigest, r.peerVote.CommitDigest) {
		return
	}
	outcome.State, outcome.Timestamp = api.TransactionState_TRANSACTION_STATE_COMMITTED, max(outcome.Timestamp, r.peerVote.Timestamp)
	outcome.LossCounts = nil
	s.transactions.LogOutcome(r, outcome)
}
