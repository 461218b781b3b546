package sim

import (
	"testing"

	"github.com/handoffdb/handoffdb/internal/admin"
)

// Neither child inherits the record of the payment, and their parent loses it while the payment is complete.
func TestReportNamesSpanWhoseRecordsAnEarlierLossRemoved(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount = 6
	outcome := runScenario(*firstSeed, getTraceWriter(), func(c *cluster) {
		c.startNodes(config)
		s := &script{c, c.control.connectClient(c.getClientConfig()), c.control.connectAdmin()}
		keptKey, lostKey := []byte("d"), []byte("f")
		id := s.commitPair(keptKey, lostKey, "paid")
		s.commitPuts(30_000)
		lostID, keptID := s.createChild(lostKey), s.createChild(keptKey)
		moveReplicas := func(partitionID, firstSourceID, firstDestinationID uint64) {
			for offset := range uint64(3) {
				s.completeMove(partitionID, firstSourceID+offset, firstDestinationID+offset)
			}
		}
		loseFirstNodes := func(key []byte) *admin.RecoveryPlan {
			s.sleepFor(settleDuration)
			s.wipeDisks(1, 2, 3)
			s.requireLossReported(key)
			plan := s.recoverPartitions()
			s.waitUntilHealthy()
			return plan
		}
		moveReplicas(keptID, 1, 4)
		moveReplicas(lostID, 1, 4)
		loseFirstNodes(firstKey)
		moveReplicas(1, 1, 4)
		moveReplicas(lostID, 4, 1)
		spans := loseFirstNodes(lostKey).ListUnlistedSpans()
		s.requireValue(s.store, keptKey, "paid")
		s.requireValue(s.store, lostKey, "")
		s.require(len(spans) == 1 && spans[0].Partition.Id == keptID && spans[0].Reason == admin.ReasonSplit, "the spans are %v, expected that of the split-off partition %d", spans, keptID)
		s.require(spans[0].CommittedAfter.IsZero() && id.StartTime() < spans[0].StartedBefore.UnixNano(), "the span is %v, expected it to include %s", spans[0], id)
	})
	if outcome.failure != nil {
		t.Fatalf("seed %d failed %v", *firstSeed, outcome.failure)
	}
}
