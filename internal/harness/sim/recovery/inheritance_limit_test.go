package recovery

import (
	"fmt"
	"testing"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// commitPuts commits count transactions on partition 1, from concurrent tasks.
func commitPuts(s *sim.Script, count int) {
	const taskCount = 200
	var tasks []*sim.Future
	for taskIndex := range taskCount {
		tasks = append(tasks, s.Control.StartTask(func() error {
			for range count / taskCount {
				if err := s.Store.Begin().Commit(s.NewContext(), client.Put(fmt.Appendf(nil, "b%d", taskIndex), nil)); err != nil {
					return err
				}
			}
			return nil
		}))
	}
	for _, task := range tasks {
		s.RequireSuccess("commit", s.WaitForTask("commit", task))
	}
}

// The child inherits only the latest outcomes, so every record of the payment is on the lost disks.
func TestReportNamesRangeAndPeriodOfPaymentLongBeforeSplit(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount = 6
	outcome := sim.RunScenario(*sim.FirstSeed, sim.GetTraceWriter(), func(c *sim.Cluster) {
		c.StartNodes(config)
		s := &sim.Script{Cluster: c, Store: c.Control.ConnectClient(c.GetClientConfig()), Admin: c.Control.ConnectAdmin()}
		childKey := []byte("d")
		s.PutValue([]byte("e"), "replicated")
		s.SleepFor(sim.SettleDuration)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		id := s.CommitPair(sim.FirstKey, childKey, "acknowledged")
		commitPuts(s, 30_000)
		childID := s.CreateChild(childKey)
		s.CompleteMove(childID, 1, 4)
		s.CompleteMove(childID, 2, 5)
		plan := s.RecoverFromNode1()
		s.RequireValue(s.Store, sim.FirstKey, "")
		s.RequireValue(s.Store, childKey, "acknowledged")

		spans := plan.ListUnlistedSpans()
		s.Require(len(spans) == 1 && spans[0].Partition.Id == childID && spans[0].Reason == unsaferecovery.ReasonSplit, "the spans are %v, expected that of the split-off partition %d", spans, childID)
		s.Require(spans[0].CommittedAfter.UnixNano() < id.StartTime() && id.StartTime() < spans[0].StartedBefore.UnixNano(), "the span is %v, expected it to include %s", spans[0], id)
	})
	if outcome.Failure != nil {
		t.Fatalf("seed %d failed %v", *sim.FirstSeed, outcome.Failure)
	}
}
