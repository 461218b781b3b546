package sim

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func (s *script) requireInspectedStatus(id client.TransactionID, expected client.Status) {
	actual, err := s.store.Inspect(s.newContext(), id)
	s.requireSuccess("inspect", err)
	s.require(actual == expected, "transaction %s is inspected as %s, expected %s", id, actual, expected)
}

func TestLostCommitOfClientWithFastClockIsInspectedAsExpired(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		s.getMachine(1).crashProcess(crashKill)
		s.transferLeader(1, 2)
		id := s.commitWithFastClock(firstKey)
		s.recoverFromNode1()
		s.requireInspectedStatus(id, client.StatusExpired)

		laterID, _, err := s.store.BeginDetached(s.newContext(), firstKey, nil)
		s.requireSuccess("begin", err)
		s.requireInspectedStatus(laterID, client.StatusUndecided)
	})
}

func TestLostVoteForClientWithFastClockIsInspectedAsExpired(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		finishes := s.dropFinishes()
		settlingCalls := s.dropPeerMessages(func(_ *packet, message *peerpb.PeerMessage) bool {
			return message.GetCall().GetRequest().GetStatus().GetSettle()
		})
		calls := s.dropPeerMessages(func(_ *packet, message *peerpb.PeerMessage) bool {
			return message.GetCall().GetRequest().GetStatus() != nil
		})
		s.getMachine(1).crashProcess(crashKill)
		s.transferLeader(1, 2)
		id := s.commitWithFastClock(secondKey, firstKey)
		s.recoverFromNode1()
		s.network.removeFilter(calls)
		s.requireInspectedStatus(id, client.StatusExpired)
		s.network.removeFilter(finishes)
		s.network.removeFilter(settlingCalls)
	})
}

// The ID lacks the tag of the resumption, like those of a released client.
func TestInspectionAfterLossDoesNotEndUntaggedTransaction(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		s.getMachine(1).crashProcess(crashKill)
		s.recoverFromNode1()
		id, commit := s.newPutCommit("later")
		s.requireInspectedStatus(id, client.StatusExpired)
		response, err := s.callNode(s.locatePartition(1).LeaderId, commit)
		s.require(response.GetOutcome().IsCommitted(), "the commit returned %v, %v, expected it to commit", response, err)
		s.requireInspectedStatus(id, client.StatusCommitted)
	})
}

// Expected to fail: the state must be expired, since a client of format version 1 or 2 reads nothing else.
func TestKnownIssueLostCommitOfReleasedClientWithFastClockIsInspectedAsUndecided(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		s.getMachine(1).crashProcess(crashKill)
		s.transferLeader(1, 2)
		id := s.commitWithFastClock(firstKey)
		s.recoverFromNode1()
		query := &api.Request{PartitionId: 1, Body: &api.Request_Status{Status: &api.Status{TransactionId: id[:]}}}
		response, err := s.callNode(s.locatePartition(1).LeaderId, query)
		s.requireSuccess("inspect", err)
		s.expectKnownIssue(!response.Outcome.IsFinal(), response)
	})
}
