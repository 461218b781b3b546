package recovery

import (
	"testing"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// The client's route precedes the split, so its delete commits on both halves.
func TestRestoreCheckSeesAcknowledgedDeleteAfterSplit(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.PutValue(sim.ChildKey, "deleted")
		s.SplitAtKey(sim.ChildKey)
		finishes := s.DropFinishes()
		s.RequireSuccess("delete", s.Store.Delete(s.NewContext(), sim.ChildKey))
		s.Require(s.SumNodeMetric("prepares") == 2, "the delete has %d prepare records, expected 2", s.SumNodeMetric("prepares"))
		for row, err := range s.Admin.ScanUnderFence(s.NewContext(), 0, nil, nil) {
			s.Require(false, "the check returned key %q and error %v, expected no row", row.Key, err)
		}
		s.Network.RemoveFilter(finishes)
	})
}
