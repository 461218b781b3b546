package recovery

import (
	"testing"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func requireInspectedStatus(s *sim.Script, id client.TransactionID, expected client.Status) {
	actual, err := s.Store.Inspect(s.NewContext(), id)
	s.RequireSuccess("inspect", err)
	s.Require(actual == expected, "transaction %s is inspected as %s, expected %s", id, actual, expected)
}

func TestLostCommitOfClientWithFastClockIsInspectedAsExpired(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.TransferLeader(1, 2)
		id := commitWithFastClock(s, sim.FirstKey)
		s.RecoverFromNode1()
		requireInspectedStatus(s, id, client.StatusExpired)

		laterID, _, err := s.Store.BeginDetached(s.NewContext(), sim.FirstKey, nil)
		s.RequireSuccess("begin", err)
		requireInspectedStatus(s, laterID, client.StatusUndecided)
	})
}

func TestLostVoteForClientWithFastClockIsInspectedAsExpired(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		finishes := s.DropFinishes()
		settlingCalls := s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool {
			return message.GetCall().GetRequest().GetStatus().GetSettle()
		})
		calls := s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool {
			return message.GetCall().GetRequest().GetStatus() != nil
		})
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.TransferLeader(1, 2)
		id := commitWithFastClock(s, sim.SecondKey, sim.FirstKey)
		s.RecoverFromNode1()
		s.Network.RemoveFilter(calls)
		requireInspectedStatus(s, id, client.StatusExpired)
		s.Network.RemoveFilter(finishes)
		s.Network.RemoveFilter(settlingCalls)
	})
}

// The ID lacks the tag of the unsafe recovery, like that of a client that learns of it only after the start.
func TestInspectionAfterLossDoesNotEndUntaggedTransaction(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.RecoverFromNode1()
		id, commit := s.NewPutCommit("later")
		header := commit.GetCommit().Header
		header.HasLossCounts, header.LossCount = true, s.LocatePartition(1).Partition.GetLossCount()
		requireInspectedStatus(s, id, client.StatusExpired)
		response, err := s.CallNode(s.LocatePartition(1).LeaderId, commit)
		s.Require(response.GetOutcome().IsCommitted(), "the commit returned %v, %v, expected it to commit", response, err)
		requireInspectedStatus(s, id, client.StatusCommitted)
	})
}
