package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestAcceptedLossNamesRangeAndPeriodOfExpiredRecords(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount, config.Settings.Retention = 6, 5*time.Second
	runSeedScript(t, config, func(s *sim.Script) {
		keptID := s.CommitPair(sim.FirstKey, sim.SecondKey, "kept")
		s.SleepFor(time.Second)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.SleepFor(time.Second)
		lostID := s.CommitPair(sim.FirstKey, sim.SecondKey, "lost")
		s.SleepFor(4 * config.Settings.Retention)
		spans := s.RecoverFromNode1().ListUnlistedSpans()
		s.Require(len(spans) == 1 && spans[0].Partition.Id == 1 && spans[0].Reason == unsaferecovery.ReasonExpired, "the spans are %v, expected the expired one of partition 1", spans)
		after, before := spans[0].CommittedAfter.UnixNano(), spans[0].StartedBefore.UnixNano()
		s.Require(keptID.StartTime() <= after && after < lostID.StartTime() && lostID.StartTime() < before,
			"the span is %v, expected it to exclude %s and include %s", spans[0], keptID, lostID)
	})
}
