package snapshot

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestOneSlowProbeDoesNotExtendHold(t *testing.T) {
	t.Parallel()
	checkHoldAfterPausedProbes(t, 1)
}

func TestConcurrentSlowProbesDoNotExtendHold(t *testing.T) {
	t.Parallel()
	checkHoldAfterPausedProbes(t, 8)
}

func checkHoldAfterPausedProbes(t *testing.T, snapshotCount int) {
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		s.TransferLeader(1, 1)
		s.TransferLeader(2, 2)
		s.PutValue(sim.SecondKey, "routed")
		probes, holds := blockCutStep(s, api.CutStep_CUT_STEP_PROBE), blockCutStep(s, api.CutStep_CUT_STEP_HOLD)
		openings := make([]*sim.Future, snapshotCount)
		for index := range openings {
			openings[index] = s.Control.StartTask(func() error {
				_, err := s.Store.OpenSnapshot(s.NewContext(), nil, nil)
				return err
			})
		}
		s.SleepFor(150 * time.Millisecond)
		s.Network.RemoveFilter(probes)
		s.SleepFor(30 * time.Millisecond)
		s.Require(len(holds.Blocked) > 0, "no hold was sent, expected one")
		s.RequireMaxDuration("a put", 200*time.Millisecond, func() { s.PutValue(sim.SecondKey, "held") })
		s.Network.RemoveFilter(holds)
		s.WaitForAll("OpenSnapshot", openings)
	})
}

func blockCutStep(s *sim.Script, step api.CutStep) *sim.Filter {
	return s.Network.AddFilter(true, func(p *sim.Packet) bool {
		message, _ := p.Message.(*peerpb.PeerMessage)
		return message.GetCall().GetRequest().GetCut().GetStep() == step
	})
}
