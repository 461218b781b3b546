package txn

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// requestPeerVote asks the other participant of c for its prepare record, which then
// arrives in one hop instead of two through the client. That connects arbitrary nodes,
// so it is only for a transaction on two partitions that others wait for. If no record
// arrives, the client's Finish ends c as usual.
func (m *Manager) requestPeerVote(c *transaction) {
	if len(c.participants) != 2 {
		return
	}
	peerID := c.participants[1-slices.Index(c.participants, m.id)]
	request := &api.Request{Body: &api.Request_Status{Status: &api.Status{TransactionId: c.ID[:], OwnRecord: true}}}
	m.peers.CallPartition(peerID, request, func(response *api.Response) {
		// After a split, the record lists further participants that may yet refuse.
		vote := response.Outcome
		isComplete := len(vote.GetParticipants()) == 2 && slices.Contains(vote.Participants, m.id)
		if isComplete && vote.State == api.TransactionState_TRANSACTION_STATE_PREPARED && !m.leader.IsFrozen() {
			c.peerVote = vote
			m.commitIfBothPrepared(c)
			m.runWoken()
		}
	})
}

// commitIfBothPrepared logs the outcome that the client's Finish would carry.
func (m *Manager) commitIfBothPrepared(c *transaction) {
	if c.peerVote == nil || c.state != statePrepared {
		return
	}
	outcome := m.getPreparedOutcome(c)
	if api.AreDigestsInConflict(outcome.CommitDigest, c.peerVote.CommitDigest) {
		return
	}
	outcome.State, outcome.Timestamp = api.TransactionState_TRANSACTION_STATE_COMMITTED, max(outcome.Timestamp, c.peerVote.Timestamp)
	m.logOutcome(c, outcome)
}
