package recovery

import (
	"testing"

	"github.com/handoffdb/handoffdb/internal/admin/replicacheck"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// A check of a large cluster runs one task per node, and they can all reach the same event loop.
func TestReplicaCheckWaitsForLoopWithTooManyChecks(t *testing.T) {
	t.Parallel()
	const taskCount = 100
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		s.PutValue(sim.FirstKey, string(make([]byte, 200<<10)))
		var checks []*sim.Future
		for range taskCount {
			checks = append(checks, s.Control.StartTask(func() error {
				result := replicacheck.Checker{Cluster: s.Admin}.CheckPartition(s.NewContext(), 1)
				s.Require(len(result.Problems) == 0, "the problems are %v, expected none", result.Problems)
				return nil
			}))
		}
		s.WaitForAll("the checks", checks)
	})
}
