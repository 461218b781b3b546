package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func setNodeClockOffsets(s *sim.Script, offset time.Duration) {
	for _, m := range s.Machines {
		m.ClockOffset = offset
	}
}

// loseCommitOfFastNodes loses the coordinator's record of a commit. The timestamp of the surviving prepare record follows the loss.
func loseCommitOfFastNodes(s *sim.Script) client.TransactionID {
	finishes := s.DropFinishes()
	calls := s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool { return message.GetCall() != nil })
	s.GetMachine(1).CrashProcess(sim.CrashKill)
	s.TransferLeader(1, 2)
	setNodeClockOffsets(s, time.Hour)
	id := commitWithFastClock(s, sim.SecondKey, sim.FirstKey)
	setNodeClockOffsets(s, 0)
	s.RecoverFromNode1()
	s.Network.RemoveFilter(finishes)
	s.Network.RemoveFilter(calls)
	return id
}

func TestParticipantWithFastClockReportsLostCommitAsExpired(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) { s.RequireStatus(loseCommitOfFastNodes(s), client.StatusExpired) })
}

func TestLostCommitIsReportedExpiredBeforeFormatVersion4(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.FormatVersion = 3
	sim.RunConfiguredDisjointScript(t, config, func(s *sim.Script) { s.RequireStatus(loseCommitOfFastNodes(s), client.StatusExpired) })
}

// Only the home has a tag to check. The control request, like one of format version 3, has no loss counts.
func TestParticipantWithFastClockDoesNotPrepareLostCommitAgain(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		s.Control.ClockOffset = time.Hour
		_, controlRequest := s.NewPutCommit("credit")
		s.SleepFor(time.Second) // The IDs differ only in their start times.
		_, request := s.NewPutCommit("credit")
		s.Control.ClockOffset = 0
		firstCopyTime := s.Now
		s.WipeDisks(5, 6)
		s.RequireLossReported(sim.SecondKey)
		s.RecoverPartitions()
		s.PutValue([]byte("zz"), "routed")
		resendCommit := func(request *api.Request) api.TransactionState {
			request.PartitionId, request.FirstCopyAgeMs = 2, uint32((s.Now - firstCopyTime).Milliseconds())
			request.GetCommit().Participants, request.GetCommit().Mutations[0].Key = []uint64{1, 2}, sim.SecondKey
			response, err := s.CallNode(s.LocatePartition(2).LeaderId, request)
			s.RequireSuccess("resend the commit", err)
			return response.GetOutcome().GetState()
		}
		state := resendCommit(controlRequest)
		s.Require(state == api.TransactionState_TRANSACTION_STATE_EXPIRED, "the state is %v while the nodes' clocks are correct, expected expired", state)
		setNodeClockOffsets(s, time.Hour)
		request.GetCommit().Header.HasLossCounts = true
		state = resendCommit(request)
		s.Require(state == api.TransactionState_TRANSACTION_STATE_EXPIRED, "the state is %v while the nodes' clocks are ahead, expected expired", state)
	})
}
