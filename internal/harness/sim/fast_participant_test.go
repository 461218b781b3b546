package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func (s *script) setNodeClockOffsets(offset time.Duration) {
	for _, m := range s.machines {
		m.clockOffset = offset
	}
}

// Expected to fail: the status must be expired. The timestamp of the surviving prepare record follows the loss.
func TestKnownIssueParticipantWithFastClockReportsLostCommitAsAborted(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		finishes := s.dropFinishes()
		calls := s.dropPeerMessages(func(_ *packet, message *peerpb.PeerMessage) bool { return message.GetCall() != nil })
		s.getMachine(1).crashProcess(crashKill)
		s.transferLeader(1, 2)
		s.setNodeClockOffsets(time.Hour)
		id := s.commitWithFastClock(secondKey, firstKey)
		s.setNodeClockOffsets(0)
		s.recoverFromNode1()
		s.network.removeFilter(finishes)
		s.network.removeFilter(calls)
		status, err := s.store.GetStatus(s.newContext(), id)
		s.requireSuccess("get the status", err)
		s.expectKnownIssue(status == client.StatusAborted, status)
	})
}

// Expected to fail: partition 2 must refuse a commit whose first copy precedes its loss. Only the home has a tag to check.
func TestKnownIssueParticipantWithFastClockPreparesLostCommitAgain(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		s.control.clockOffset = time.Hour
		_, controlRequest := s.newPutCommit("credit")
		s.sleepFor(time.Second) // The IDs differ only in their start times.
		_, request := s.newPutCommit("credit")
		s.control.clockOffset = 0
		firstCopyTime := s.now
		s.wipeDisks(5, 6)
		s.requireLossReported(secondKey)
		s.recoverPartitions()
		s.putValue([]byte("zz"), "routed")
		resendCommit := func(request *api.Request) api.TransactionState {
			request.PartitionId, request.FirstCopyAgeMs = 2, uint32((s.now - firstCopyTime).Milliseconds())
			request.GetCommit().Participants, request.GetCommit().Mutations[0].Key = []uint64{1, 2}, secondKey
			response, err := s.callNode(s.locatePartition(2).LeaderId, request)
			s.requireSuccess("resend the commit", err)
			return response.GetOutcome().GetState()
		}
		state := resendCommit(controlRequest)
		s.require(state == api.TransactionState_TRANSACTION_STATE_EXPIRED, "the state is %v while the nodes' clocks are correct, expected expired", state)
		s.setNodeClockOffsets(time.Hour)
		state = resendCommit(request)
		s.expectKnownIssue(state == api.TransactionState_TRANSACTION_STATE_PREPARED, state)
	})
}
