package sim

import (
	"strings"
	"testing"
	"time"
)

func TestLossIsNotDatedByOneFastClock(t *testing.T) {
	for owner, getOffset := range map[string]func(s *script) *time.Duration{
		"this machine": func(s *script) *time.Duration { return &s.control.clockOffset },
		"node 1":       func(s *script) *time.Duration { return &s.getMachine(1).clockOffset },
	} {
		t.Run(owner, func(t *testing.T) {
			runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
				s.wipeDisks(2, 3)
				s.requireLossReported(firstKey)
				*getOffset(s) = time.Hour
				err := s.admin.RecoverPartitions(s.newContext(), s.planRecovery())
				s.require(err != nil && strings.Contains(err.Error(), "the clock of "+owner+" is 1h0m0s ahead"), "the recovery returned %v, expected a refusal", err)
				*getOffset(s) = 0
				// This node dates no loss.
				s.getMachine(3).clockOffset = time.Hour
				s.recoverPartitions()
				s.store = s.control.connectClient(s.getClientConfig())
				s.putValue(firstKey, "later")
			})
		})
	}
}
