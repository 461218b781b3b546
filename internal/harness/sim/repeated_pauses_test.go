package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// Expected to fail: pauses must not count as a node's distance, however many probes they delay.
func TestKnownIssueRepeatedPausesExtendHold(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		s.transferLeader(1, 1)
		s.transferLeader(2, 2)
		s.putValue(secondKey, "routed")
		holds := s.blockCutStep(api.CutStep_CUT_STEP_HOLD)
		opening := s.control.startTask(func() error { return s.openAndCloseSnapshot(time.Minute) })
		for range 3 {
			probes := s.blockCutStep(api.CutStep_CUT_STEP_PROBE)
			s.sleepFor(150 * time.Millisecond)
			s.network.removeFilter(probes)
		}
		s.sleepFor(30 * time.Millisecond)
		startTime := s.now
		s.putValue(secondKey, "held")
		s.expectKnownIssue(s.now-startTime > time.Second, s.now-startTime)
		s.network.removeFilter(holds)
		s.requireSuccess("open a snapshot", s.waitForTask("OpenSnapshot", opening))
	})
}
