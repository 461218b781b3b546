package seeds

import (
	"io"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestAddedParticipantSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runAddedParticipantSeed, *sim.SeedCount/4, []string{"partitions_resumed_with_loss"})
}

var plantedAddedParticipantBugs = []plantedBug{
	{"a vote for other loss counts", "txn/records/view.go", []replacement{{
		"v.hasOtherLossCounts(id, commit)",
		"false",
	}}},
	{"a commit before the home has fixed the loss counts", "../client/driver.go", []replacement{{
		"t.deferUnfixedParticipants()",
		"t.participants",
	}}},
}

// runAddedParticipantSeed loses the vote of a participant that only a detached commit has added, and resends that
// commit while its coordinator is still prepared. TestLossCountSeeds reaches this once in thousands of seeds.
func runAddedParticipantSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		config := sim.NewScriptConfig()
		config.NodeCount = 6
		s := startScript(c, config)
		s.GetMachine(4).CrashProcess(sim.CrashKill)
		s.TransferLeader(2, 5)
		finishes := s.DropFinishes()
		queries := s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool {
			return message.GetCall().GetRequest().GetStatus() != nil
		})
		s.Control.ClockOffset = time.Hour
		_, token, err := s.Store.BeginDetached(s.NewContext(), sim.FirstKey, nil)
		s.RequireSuccess("begin", err)
		s.Control.ClockOffset = 0
		operations := sim.NewIncrements([][]byte{sim.FirstKey, sim.SecondKey})
		s.RequireSuccess("commit", s.Store.CommitDetached(s.NewContext(), token, operations...))

		s.WipeDisks(5, 6)
		s.GetMachine(4).StartProcess()
		s.RequireLossReported(sim.SecondKey)
		s.RecoverPartitions()
		// The copy continues only if an inspection finds the transaction undecided.
		s.Network.RemoveFilter(queries)
		queries = s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool {
			return message.GetCall().GetRequest().GetStatus().GetSettle()
		})
		s.SleepFor(s.DrawDuration(0, time.Second))
		gateway := s.Control.ConnectClient(s.GetClientConfig())
		resent := s.Control.StartTask(func() error { return gateway.CommitDetached(s.NewContext(), token, operations...) })
		s.SleepFor(s.DrawDuration(0, 8*time.Second))
		s.Network.RemoveFilter(queries)
		s.Network.RemoveFilter(finishes)
		_ = s.WaitForTask("the resent commit", resent) // Its outcome may be unknown.
		s.RequireValue(gateway, sim.SecondKey, "")
	})
}
