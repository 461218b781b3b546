package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

func TestNodeFailureEndsHoldAfterRepeatedPauses(t *testing.T) {
	// Node 2 leads the coordinator's partition.
	for failedID, healthyKey := range map[uint64][]byte{1: secondKey, 2: firstKey} {
		t.Run(fmt.Sprint("node ", failedID), func(t *testing.T) {
			runScriptSeeds(t, newScriptConfig(), scriptSeedCount, func(s *script) {
				s.transferLeader(1, 1)
				s.transferLeader(2, 2)
				latency := s.measurePutAfterFailureInHold(failedID, healthyKey)
				s.require(latency <= 700*time.Millisecond, "a put took %v, expected at most 700ms", latency)
			})
		})
	}
}

// measurePutAfterFailureInHold delays three probes by 150 ms each, which gives the hold a timeout of over
// 2 s. It then pauses node failedID, and returns the latency of a put of key.
func (s *script) measurePutAfterFailureInHold(failedID uint64, key []byte) time.Duration {
	s.putValue(key, "routed")
	holds := s.blockCutStep(api.CutStep_CUT_STEP_HOLD)
	opening := s.control.startTask(func() error { return s.openAndCloseSnapshot(time.Minute) })
	for range 3 {
		probes := s.blockCutStep(api.CutStep_CUT_STEP_PROBE)
		s.sleepFor(150 * time.Millisecond)
		s.network.removeFilter(probes)
	}
	s.sleepFor(30 * time.Millisecond)
	s.require(len(holds.blocked) > 0, "no hold was sent, expected one")
	// A new coordinator would end the hold too, but only if the client resends its pin.
	pins := s.network.addFilter(true, func(p *packet) bool {
		request, _ := p.message.(*api.Request)
		return request.GetPin() != nil
	})
	s.getMachine(failedID).process.isPaused = true
	s.network.removeFilter(holds)
	s.sleepFor(10 * time.Millisecond)
	startTime := s.now
	s.putValue(key, "held")
	latency := s.now - startTime
	s.network.removeFilter(pins)
	s.getMachine(failedID).process.resumeExecution()
	s.requireSuccess("open a snapshot", s.waitForTask("OpenSnapshot", opening))
	return latency
}
