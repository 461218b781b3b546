package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestOneSlowProbeDoesNotExtendHold(t *testing.T) { checkHoldAfterPausedProbes(t, 1) }

func TestConcurrentSlowProbesDoNotExtendHold(t *testing.T) { checkHoldAfterPausedProbes(t, 8) }

func checkHoldAfterPausedProbes(t *testing.T, snapshotCount int) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		s.transferLeader(1, 1)
		s.transferLeader(2, 2)
		s.putValue(secondKey, "routed")
		probes, holds := s.blockCutStep(api.CutStep_CUT_STEP_PROBE), s.blockCutStep(api.CutStep_CUT_STEP_HOLD)
		openings := make([]*future, snapshotCount)
		for index := range openings {
			openings[index] = s.control.startTask(func() error {
				_, err := s.store.OpenSnapshot(s.newContext(), nil, nil)
				return err
			})
		}
		s.sleepFor(150 * time.Millisecond)
		s.network.removeFilter(probes)
		s.sleepFor(30 * time.Millisecond)
		s.require(len(holds.blocked) > 0, "no hold was sent, expected one")
		s.requireMaxDuration("a put", 200*time.Millisecond, func() { s.putValue(secondKey, "held") })
		s.network.removeFilter(holds)
		s.waitForAll("OpenSnapshot", openings)
	})
}

func (s *script) blockCutStep(step api.CutStep) *filter {
	return s.network.addFilter(true, func(p *packet) bool {
		message, _ := p.message.(*peerpb.PeerMessage)
		return message.GetCall().GetRequest().GetCut().GetStep() == step
	})
}
