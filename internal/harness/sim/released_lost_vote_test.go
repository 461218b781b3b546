package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// Expected to fail: partition 1 must refuse, since the client may hold a lost vote of partition 2. Its request has no age.
func TestKnownIssueReleasedClientWithFastClockCompletesLostVote(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		s.control.clockOffset = time.Hour
		_, request := s.newPutCommit("debit")
		s.control.clockOffset = 0
		request.GetCommit().Participants = []uint64{1, 2}
		s.wipeDisks(5, 6)
		s.requireLossReported(secondKey)
		s.recoverPartitions()
		response, _ := s.callNode(s.locatePartition(1).LeaderId, request)
		s.expectKnownIssue(response.GetOutcome().GetState() == api.TransactionState_TRANSACTION_STATE_PREPARED, response)
	})
}
