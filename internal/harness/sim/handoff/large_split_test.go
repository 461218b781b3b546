package handoff

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// On these loops, writing the whole handoff for the child would take over a second.
func TestSplitWithLargeHandoffStallsNoNode(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		const transactionCount, valueBytes, cpuSlowdown = 120, 200_000, 25
		commitParent := openIdleTransactions(s, "c", transactionCount, valueBytes)
		commitChild := openIdleTransactions(s, "e", transactionCount, valueBytes)
		for _, m := range s.Machines {
			m.CPUSlowdown = cpuSlowdown
		}
		split := s.Control.StartTask(func() error {
			_, err := s.Admin.SplitPartition(s.NewContext(), []byte("d"))
			return err
		})
		for ; !split.IsDone; s.SleepFor(20 * time.Millisecond) {
			s.RequireMaxDuration("a commit on another partition", 500*time.Millisecond, func() { s.PutValue(sim.SecondKey, "during the split") })
		}
		s.RequireSuccess("split", split.Err)
		for _, m := range s.Machines {
			m.CPUSlowdown = 0
		}
		commitParent()
		commitChild()
	})
}
