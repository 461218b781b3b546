package sim

import (
	"strings"
	"testing"
	"time"
)

func TestLossIsNotDatedBySlowSurvivor(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		s.wipeDisks(2, 3)
		s.requireLossReported(firstKey)
		s.getMachine(1).clockOffset, s.control.clockOffset = -time.Hour, -time.Hour
		err := s.admin.RecoverPartitions(s.newContext(), s.planRecovery())
		s.require(err != nil && strings.Contains(err.Error(), "is 1h0m0s ahead of this machine's"), "the recovery returned %v, expected a refusal", err)
		s.getMachine(1).clockOffset, s.control.clockOffset = -5*time.Second, -5*time.Second
		startTime := s.getWallTime(0)
		s.recoverPartitions()
		actual := s.locatePartition(1).Partition.LostBefore
		s.require(actual >= startTime, "the time of the loss is %v before the recovery", time.Duration(startTime-actual))
	})
}
