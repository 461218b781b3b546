package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func TestCommitNamingAbsentPartitionBlocksNobody(t *testing.T) {
	const absentPartitionID = 999
	runScript(t, newScriptConfig(), func(s *script) {
		id := api.NewTransactionID(s.control.GetWallTime(), 1, 1)
		mailbox := s.controlNetwork.NewMailbox()
		defer mailbox.Close()
		mailbox.Send(formatAddress(1), 0, &api.Request{PartitionId: 1, RangeGeneration: 1, Body: &api.Request_Commit{Commit: &api.Commit{
			Header:       &api.TransactionHeader{Id: id[:], Priority: id.StartTime(), Sequence: 1, TimeoutMs: 60_000},
			Participants: []uint64{1, absentPartitionID},
			Mutations:    []*api.Mutation{{Key: firstKey, Value: []byte("aborted")}},
		}}})
		s.requireMaxDuration("a put of the same key", 100*time.Millisecond, func() { s.putValue(firstKey, "committed") })

		delivery, _ := mailbox.Receive(s.control.ctx, livenessTimeout)
		actual, expected := delivery.Response.GetOutcome().GetCause(), api.AbortCause_ABORT_CAUSE_UNKNOWN_PARTICIPANT
		s.require(actual == expected, "response is {%v}, expected cause %s", delivery.Response, expected)
		s.requireStatus(id, client.StatusAborted)
		s.requireValue(s.store, firstKey, "committed")
	})
}
