package recovery

import (
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestLossIsNotDatedBySlowSurvivor(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		s.WipeDisks(2, 3)
		s.RequireLossReported(sim.FirstKey)
		s.GetMachine(1).ClockOffset, s.Control.ClockOffset = -time.Hour, -time.Hour
		err := unsaferecovery.NewRunner(s.Admin).RecoverPartitions(s.NewContext(), planRecovery(s))
		s.Require(err != nil && strings.Contains(err.Error(), "is 1h0m0s ahead of this machine's"), "the recovery returned %v, expected a refusal", err)
		s.GetMachine(1).ClockOffset, s.Control.ClockOffset = -5*time.Second, -5*time.Second
		startTime := s.GetWallTimeAt(0)
		s.RecoverPartitions()
		actual := s.LocatePartition(1).Partition.LostBefore
		s.Require(actual >= startTime, "the time of the loss is %v before the recovery", time.Duration(startTime-actual))
	})
}
