package snapshot

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestNodeFailureEndsHoldAfterRepeatedPauses(t *testing.T) {
	t.Parallel()
	// Node 2 leads the coordinator's partition.
	for failedID, healthyKey := range map[uint64][]byte{1: sim.SecondKey, 2: sim.FirstKey} {
		t.Run(fmt.Sprint("node ", failedID), func(t *testing.T) {
			sim.RunScriptSeeds(t, sim.NewScriptConfig(), sim.ScriptSeedCount, func(s *sim.Script) {
				s.TransferLeader(1, 1)
				s.TransferLeader(2, 2)
				latency := measurePutAfterFailureInHold(s, failedID, healthyKey)
				s.Require(latency <= 700*time.Millisecond, "a put took %v, expected at most 700ms", latency)
			})
		})
	}
}

// measurePutAfterFailureInHold delays three probes by 150 ms each, which gives the hold a timeout of over
// 2 s. It then pauses node failedID, and returns the latency of a put of key.
func measurePutAfterFailureInHold(s *sim.Script, failedID uint64, key []byte) time.Duration {
	s.PutValue(key, "routed")
	holds := blockCutStep(s, api.CutStep_CUT_STEP_HOLD)
	opening := s.Control.StartTask(func() error { return openAndCloseSnapshot(s, time.Minute) })
	for range 3 {
		probes := blockCutStep(s, api.CutStep_CUT_STEP_PROBE)
		s.SleepFor(150 * time.Millisecond)
		s.Network.RemoveFilter(probes)
	}
	s.SleepFor(30 * time.Millisecond)
	s.Require(len(holds.Blocked) > 0, "no hold was sent, expected one")
	// A new coordinator would end the hold too, but only if the client resends its pin.
	pins := s.Network.AddFilter(true, func(p *sim.Packet) bool {
		request, _ := p.Message.(*api.Request)
		return request.GetPin() != nil
	})
	s.GetMachine(failedID).Process.IsPaused = true
	s.Network.RemoveFilter(holds)
	s.SleepFor(10 * time.Millisecond)
	startTime := s.Now
	s.PutValue(key, "held")
	latency := s.Now - startTime
	s.Network.RemoveFilter(pins)
	s.GetMachine(failedID).Process.ResumeExecution()
	s.RequireSuccess("open a snapshot", s.WaitForTask("OpenSnapshot", opening))
	return latency
}
