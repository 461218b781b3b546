package recovery

import (
	"testing"

	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// Neither child inherits the record of the payment, and their parent loses it while the payment is complete.
func TestReportNamesSpanWhoseRecordsAnEarlierLossRemoved(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount = 6
	outcome := sim.RunScenario(*sim.FirstSeed, sim.GetTraceWriter(), func(c *sim.Cluster) {
		c.StartNodes(config)
		s := &sim.Script{Cluster: c, Store: c.Control.ConnectClient(c.GetClientConfig()), Admin: c.Control.ConnectAdmin()}
		keptKey, lostKey := []byte("d"), []byte("f")
		id := s.CommitPair(keptKey, lostKey, "paid")
		commitPuts(s, 30_000)
		lostID, keptID := s.CreateChild(lostKey), s.CreateChild(keptKey)
		moveReplicas := func(partitionID, firstSourceID, firstDestinationID uint64) {
			for offset := range uint64(3) {
				s.CompleteMove(partitionID, firstSourceID+offset, firstDestinationID+offset)
			}
		}
		loseFirstNodes := func(key []byte) *unsaferecovery.Plan {
			s.SleepFor(sim.SettleDuration)
			s.WipeDisks(1, 2, 3)
			s.RequireLossReported(key)
			plan := s.RecoverPartitions()
			s.WaitUntilHealthy()
			return plan
		}
		moveReplicas(keptID, 1, 4)
		moveReplicas(lostID, 1, 4)
		loseFirstNodes(sim.FirstKey)
		moveReplicas(1, 1, 4)
		moveReplicas(lostID, 4, 1)
		spans := loseFirstNodes(lostKey).ListUnlistedSpans()
		s.RequireValue(s.Store, keptKey, "paid")
		s.RequireValue(s.Store, lostKey, "")
		s.Require(len(spans) == 1 && spans[0].Partition.Id == keptID && spans[0].Reason == unsaferecovery.ReasonSplit, "the spans are %v, expected that of the split-off partition %d", spans, keptID)
		s.Require(spans[0].CommittedAfter.IsZero() && id.StartTime() < spans[0].StartedBefore.UnixNano(), "the span is %v, expected it to include %s", spans[0], id)
	})
	if outcome.Failure != nil {
		t.Fatalf("seed %d failed %v", *sim.FirstSeed, outcome.Failure)
	}
}
