package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/admin"
)

func TestAcceptedLossNamesRangeAndPeriodOfExpiredRecords(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount, config.settings.Retention = 6, 5*time.Second
	runSeedScript(t, config, func(s *script) {
		keptID := s.commitPair(firstKey, secondKey, "kept")
		s.sleepFor(time.Second)
		s.getMachine(1).crashProcess(crashKill)
		s.sleepFor(time.Second)
		lostID := s.commitPair(firstKey, secondKey, "lost")
		s.sleepFor(4 * config.settings.Retention)
		spans := s.recoverFromNode1().ListUnlistedSpans()
		s.require(len(spans) == 1 && spans[0].Partition.Id == 1 && spans[0].Reason == admin.ReasonExpired, "the spans are %v, expected the expired one of partition 1", spans)
		after, before := spans[0].CommittedAfter.UnixNano(), spans[0].StartedBefore.UnixNano()
		s.require(keptID.StartTime() <= after && after < lostID.StartTime() && lostID.StartTime() < before,
			"the span is %v, expected it to exclude %s and include %s", spans[0], keptID, lostID)
	})
}
