package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/admin"
)

func (s *script) recoverFromNode1() *admin.RecoveryPlan {
	s.wipeDisks(2, 3)
	s.getMachine(1).startProcess()
	s.requireLossReported(firstKey)
	return s.recoverPartitions()
}

func TestAcceptedLossReportsRangeThatWasSplitOffAfterLostCommit(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		childKey := []byte("d")
		s.createChild([]byte("y"))
		s.getMachine(1).crashProcess(crashKill)
		s.commitPair(firstKey, childKey, "acknowledged")
		s.sleepFor(settleDuration)
		childID := s.createChild(childKey)
		s.completeMove(childID, 1, 4)
		s.completeMove(childID, 2, 5)
		plan := s.recoverFromNode1()
		s.requireValue(s.store, firstKey, "")
		s.requireValue(s.store, childKey, "acknowledged")
		ranges := plan.ListSplitOffRanges()
		s.require(len(ranges) == 1 && ranges[0].Id == childID, "the report has the ranges %v, expected partition %d", ranges, childID)
		s.require(plan.GetExpiryTime().IsZero(), "the report has the expiry time %v, expected none", plan.GetExpiryTime())
	})
}

func TestAcceptedLossReportsThatRecordsOfLostCommitsHaveExpired(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount, config.settings.Retention = 6, 5*time.Second
	runSeedScript(t, config, func(s *script) {
		s.getMachine(1).crashProcess(crashKill)
		id := s.commitPair(firstKey, secondKey, "acknowledged")
		s.sleepFor(4 * config.settings.Retention)
		expiryTime := s.recoverFromNode1().GetExpiryTime()
		s.require(expiryTime.After(time.Unix(0, id.StartTime())), "the report has the expiry time %v, expected one after the start of %s", expiryTime, id)
	})
}
