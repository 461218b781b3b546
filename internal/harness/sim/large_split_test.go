package sim

import (
	"testing"
	"time"
)

// On these loops, writing the whole handoff for the child would take over a second.
func TestSplitWithLargeHandoffStallsNoNode(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		const transactionCount, valueBytes, cpuSlowdown = 120, 200_000, 25
		commitParent := s.openIdleTransactions("c", transactionCount, valueBytes)
		commitChild := s.openIdleTransactions("e", transactionCount, valueBytes)
		for _, m := range s.machines {
			m.cpuSlowdown = cpuSlowdown
		}
		split := s.control.startTask(func() error {
			_, err := s.admin.SplitPartition(s.newContext(), []byte("d"))
			return err
		})
		for ; !split.isDone; s.sleepFor(20 * time.Millisecond) {
			s.requireMaxDuration("a commit on another partition", 500*time.Millisecond, func() { s.putValue(secondKey, "during the split") })
		}
		s.requireSuccess("split", split.err)
		for _, m := range s.machines {
			m.cpuSlowdown = 0
		}
		commitParent()
		commitChild()
	})
}
