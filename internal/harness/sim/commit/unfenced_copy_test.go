package commit

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func callLeaderOfFirstPartition(s *sim.Script, request *api.Request) *api.Response {
	request.PartitionId, request.RangeGeneration = 1, 1
	response, _ := s.CallNode(s.LocatePartition(1).LeaderId, request)
	s.SleepFor(time.Second)
	return response
}

func TestKnownIssueLateCopyPinsClosedSnapshot(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		pin := &api.Request{Body: &api.Request_Pin{Pin: &api.Pin{SnapshotId: 1, TimeoutMs: 10_000}}}
		callLeaderOfFirstPartition(s, pin)
		callLeaderOfFirstPartition(s, &api.Request{Body: &api.Request_Unpin{Unpin: &api.Unpin{SnapshotId: 1}}})
		response := callLeaderOfFirstPartition(s, pin)
		s.ExpectKnownIssue(response != nil && response.Error == nil, response)
	})
}

func TestKnownIssueLateCopyRepeatsUndoneSwitchOrMove(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		s.TransferLeader(1, 2)
		s.TransferLeader(1, 1)
		callLeaderOfFirstPartition(s, &api.Request{Body: &api.Request_TransferLeader{TransferLeader: &api.TransferLeader{NodeId: 2}}})
		s.ExpectKnownIssue(s.LocatePartition(1).LeaderId == 2, s.LocatePartition(1))

		joinedID := s.JoinNode().ID
		s.CompleteMove(1, 3, joinedID)
		s.CompleteMove(1, joinedID, 3)
		callLeaderOfFirstPartition(s, &api.Request{Body: &api.Request_MoveReplica{MoveReplica: &api.MoveReplica{FromNodeId: 3, ToNodeId: joinedID}}})
		s.ExpectKnownIssue(s.LocatePartition(1).Partition.HasReplica(joinedID), s.LocatePartition(1))
	})
}
