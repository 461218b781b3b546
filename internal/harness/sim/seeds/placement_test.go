package seeds

import (
	"testing"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestPlacementSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, sim.RunPlacementSeed, max(*sim.SeedCount/8, 1), []string{"completed_replacement", "splits", "replicas_removed", "fault_wiped_disk", "seeds_with_founders_1", "seeds_with_founders_2"})
}
