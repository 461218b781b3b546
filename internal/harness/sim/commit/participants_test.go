package commit

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestCommitNamingAbsentPartitionBlocksNobody(t *testing.T) {
	t.Parallel()
	const absentPartitionID = 999
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		id := api.NewTransactionID(s.Control.GetWallTime(), 1, 1)
		mailbox := s.ControlNetwork.NewMailbox()
		defer mailbox.Close()
		mailbox.Send(sim.FormatAddress(1), 0, &api.Request{PartitionId: 1, RangeGeneration: 1, Body: &api.Request_Commit{Commit: &api.Commit{
			Header:       &api.TransactionHeader{Id: id[:], Priority: id.StartTime(), Sequence: 1, TimeoutMs: 60_000},
			Participants: []uint64{1, absentPartitionID},
			Mutations:    []*api.Mutation{{Key: sim.FirstKey, Value: []byte("aborted")}},
		}}})
		s.RequireMaxDuration("a put of the same key", 100*time.Millisecond, func() { s.PutValue(sim.FirstKey, "committed") })

		delivery, _ := mailbox.Receive(s.Control.Ctx, sim.LivenessTimeout)
		actual, expected := delivery.Response.GetOutcome().GetCause(), api.AbortCause_ABORT_CAUSE_UNKNOWN_PARTICIPANT
		s.Require(actual == expected, "response is {%v}, expected cause %s", delivery.Response, expected)
		s.RequireStatus(id, client.StatusAborted)
		s.RequireValue(s.Store, sim.FirstKey, "committed")
	})
}
