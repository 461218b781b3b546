package sim

import (
	"fmt"
	"testing"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// commitPuts commits count transactions on partition 1, from concurrent tasks.
func (s *script) commitPuts(count int) {
	const taskCount = 200
	var tasks []*future
	for taskIndex := range taskCount {
		tasks = append(tasks, s.control.startTask(func() error {
			for range count / taskCount {
				if err := s.store.Begin().Commit(s.newContext(), client.Put(fmt.Appendf(nil, "b%d", taskIndex), nil)); err != nil {
					return err
				}
			}
			return nil
		}))
	}
	for _, task := range tasks {
		s.requireSuccess("commit", s.waitForTask("commit", task))
	}
}

// Expected to fail: the report must list the payment. The child inherits only the latest outcomes.
func TestKnownIssueReportOmitsPaymentLongBeforeSplit(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount = 6
	outcome := runScenario(*firstSeed, getTraceWriter(), func(c *cluster) {
		c.startNodes(config)
		s := &script{c, c.control.connectClient(c.getClientConfig()), c.control.connectAdmin()}
		childKey := []byte("d")
		s.putValue([]byte("e"), "replicated")
		s.sleepFor(settleDuration)
		s.getMachine(1).crashProcess(crashKill)
		id := s.commitPair(firstKey, childKey, "acknowledged")
		s.commitPuts(30_000)
		childID := s.createChild(childKey)
		s.completeMove(childID, 1, 4)
		s.completeMove(childID, 2, 5)
		plan := s.recoverFromNode1()
		s.requireValue(s.store, firstKey, "")
		s.requireValue(s.store, childKey, "acknowledged")
		states := getReportedStates(plan, id)
		s.expectKnownIssue(states == nil, states)

		spans := plan.ListUnlistedSpans()
		s.require(len(spans) == 1 && spans[0].Partition.Id == childID && spans[0].Reason == admin.ReasonSplit, "the spans are %v, expected that of the split-off partition %d", spans, childID)
		s.require(spans[0].CommittedAfter.UnixNano() < id.StartTime() && id.StartTime() < spans[0].StartedBefore.UnixNano(), "the span is %v, expected it to include %s", spans[0], id)
	})
	if outcome.failure != nil {
		t.Fatalf("seed %d failed %v", *firstSeed, outcome.failure)
	}
}
