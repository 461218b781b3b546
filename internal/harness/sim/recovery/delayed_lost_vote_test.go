package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// The client may hold a lost vote of partition 2. Its request has no age.
func TestDelayedFirstCopyDoesNotCompleteLostVote(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		s.Control.ClockOffset = time.Hour
		_, request := s.NewPutCommit("debit")
		s.Control.ClockOffset = 0
		request.GetCommit().Participants, request.GetCommit().Header.HasLossCounts = []uint64{1, 2}, true
		s.WipeDisks(5, 6)
		s.RequireLossReported(sim.SecondKey)
		s.RecoverPartitions()
		response, _ := s.CallNode(s.LocatePartition(1).LeaderId, request)
		s.Require(response.GetOutcome().GetState() == api.TransactionState_TRANSACTION_STATE_ABORTED, "the commit returned %v, expected an abort", response)
	})
}
