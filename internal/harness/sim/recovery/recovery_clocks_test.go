package recovery

import (
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestLossIsNotDatedByOneFastClock(t *testing.T) {
	t.Parallel()
	for owner, getOffset := range map[string]func(s *sim.Script) *time.Duration{
		"this machine": func(s *sim.Script) *time.Duration { return &s.Control.ClockOffset },
		"node 1":       func(s *sim.Script) *time.Duration { return &s.GetMachine(1).ClockOffset },
	} {
		t.Run(owner, func(t *testing.T) {
			sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
				s.WipeDisks(2, 3)
				s.RequireLossReported(sim.FirstKey)
				*getOffset(s) = time.Hour
				err := unsaferecovery.NewRunner(s.Admin).RecoverPartitions(s.NewContext(), planRecovery(s))
				s.Require(err != nil && strings.Contains(err.Error(), "the clock of "+owner+" is 1h0m0s ahead"), "the recovery returned %v, expected a refusal", err)
				*getOffset(s) = 0
				// This node dates no loss.
				s.GetMachine(3).ClockOffset = time.Hour
				s.RecoverPartitions()
				s.Store = s.Control.ConnectClient(s.GetClientConfig())
				s.PutValue(sim.FirstKey, "later")
			})
		})
	}
}
