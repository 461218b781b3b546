package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// Expected to fail: partition 1 must refuse, since the client may hold a lost vote of partition 2. Its request has no age.
func TestKnownIssueReleasedClientWithFastClockCompletesLostVote(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		s.Control.ClockOffset = time.Hour
		_, request := s.NewPutCommit("debit")
		s.Control.ClockOffset = 0
		request.GetCommit().Participants = []uint64{1, 2}
		s.WipeDisks(5, 6)
		s.RequireLossReported(sim.SecondKey)
		s.RecoverPartitions()
		response, _ := s.CallNode(s.LocatePartition(1).LeaderId, request)
		s.ExpectKnownIssue(response.GetOutcome().GetState() == api.TransactionState_TRANSACTION_STATE_PREPARED, response)
	})
}
