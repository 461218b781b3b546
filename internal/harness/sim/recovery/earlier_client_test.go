package recovery

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// newFastClientCommit returns a commit like that of a client of format version 3, whose clock is an hour ahead.
func newFastClientCommit(s *sim.Script, participants ...uint64) *api.Request {
	s.Control.ClockOffset = time.Hour
	_, request := s.NewPutCommit("paid")
	s.Control.ClockOffset, request.GetCommit().Participants = 0, participants
	// The next ID needs another start time.
	s.SleepFor(time.Millisecond)
	return request
}

func callLeader(s *sim.Script, request *api.Request) *api.Response {
	response, _ := s.CallNode(s.LocatePartition(request.PartitionId).LeaderId, proto.CloneOf(request))
	return response
}

func TestCoordinatorRequiresTagFromEarlierClientAfterLoss(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		lost := newFastClientCommit(s, 1)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.TransferLeader(1, 2)
		s.PutValue([]byte("b"), "routed")
		s.Require(callLeader(s, lost).GetOutcome().IsCommitted(), "the commit before the loss failed")
		s.RecoverFromNode1()
		response := callLeader(s, lost)
		s.Require(response.GetOutcome().IsLost(), "the delayed copy returned %v, expected a lost outcome", response)
		s.RequireValue(s.Store, sim.FirstKey, "")

		later := newFastClientCommit(s, 1)
		tag := api.NewTransactionTag(s.Store.GetClusterIdentity()).DeriveForUnsafeRecovery(response.Route.Partition.GetUnsafeRecoveryCount())
		id := tag.Mark(api.TransactionID(later.GetCommit().Header.Id))
		later.GetCommit().Header.Id = id[:]
		response = callLeader(s, later)
		s.Require(response.GetOutcome().IsCommitted(), "the commit with the new tag returned %v, expected it to commit", response)
	})
}

func TestEarlierClientCannotCommitOnOtherParticipantAfterLoss(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		debit, firstCredit, resentCredit := newFastClientCommit(s, 1, 2), newFastClientCommit(s, 1, 2), newFastClientCommit(s, 1, 2)
		for _, credit := range []*api.Request{firstCredit, resentCredit} {
			credit.PartitionId, credit.GetCommit().Mutations[0].Key = 2, sim.SecondKey
		}
		firstCopyTime := s.Now
		s.WipeDisks(5, 6)
		s.RequireLossReported(sim.SecondKey)
		s.RecoverPartitions()
		s.PutValue([]byte("zz"), "routed")
		setNodeClockOffsets(s, time.Hour)

		resentCredit.FirstCopyAgeMs = api.ConvertToMilliseconds(s.Now - firstCopyTime)
		response := callLeader(s, resentCredit)
		s.Require(response.GetOutcome().IsLost(), "the resent copy returned %v, expected a lost outcome", response)
		response = callLeader(s, firstCredit)
		s.Require(response.GetOutcome() == nil, "the delayed first copy returned %v, expected an error", response)
		// The client may hold the lost vote of partition 2.
		response = callLeader(s, debit)
		s.Require(response.GetOutcome().GetState() == api.TransactionState_TRANSACTION_STATE_ABORTED, "the coordinator returned %v, expected an abort", response)
	})
}
