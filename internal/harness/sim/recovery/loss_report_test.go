package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestAcceptedLossReportsRangeThatWasSplitOffAfterLostCommit(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		childKey := []byte("d")
		s.CreateChild([]byte("y"))
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.CommitPair(sim.FirstKey, childKey, "acknowledged")
		s.SleepFor(sim.SettleDuration)
		childID := s.CreateChild(childKey)
		s.CompleteMove(childID, 1, 4)
		s.CompleteMove(childID, 2, 5)
		plan := s.RecoverFromNode1()
		s.RequireValue(s.Store, sim.FirstKey, "")
		s.RequireValue(s.Store, childKey, "acknowledged")
		ranges := plan.ListSplitOffRanges()
		s.Require(len(ranges) == 1 && ranges[0].Id == childID, "the report has the ranges %v, expected partition %d", ranges, childID)
		s.Require(plan.GetExpiryTime().IsZero(), "the report has the expiry time %v, expected none", plan.GetExpiryTime())
	})
}

func TestAcceptedLossReportsThatRecordsOfLostCommitsHaveExpired(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount, config.Settings.Retention = 6, 5*time.Second
	runSeedScript(t, config, func(s *sim.Script) {
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		id := s.CommitPair(sim.FirstKey, sim.SecondKey, "acknowledged")
		s.SleepFor(4 * config.Settings.Retention)
		expiryTime := s.RecoverFromNode1().GetExpiryTime()
		s.Require(expiryTime.After(time.Unix(0, id.StartTime())), "the report has the expiry time %v, expected one after the start of %s", expiryTime, id)
	})
}
