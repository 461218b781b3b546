package membership

import (
	"fmt"
	"testing"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// foundCluster simulates replicasPerCore at a hundredth of that count, on loops that are 100 times slower.
func foundCluster(seed uint64, replicasPerCore int) error {
	config := sim.NewScriptConfig()
	config.CPUSlowdown = 100
	for index := range replicasPerCore / config.CPUSlowdown {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("y%04d", index))
	}
	return sim.RunScenario(seed, sim.GetTraceWriter(), func(c *sim.Cluster) { c.StartNodes(config) }).Failure
}

// The loops' queues are longer than any timeout of an election.
func TestFoundingOfManyReplicasCompletesElections(t *testing.T) {
	t.Parallel()
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+min(*sim.SeedCount, sim.ScriptSeedCount); seed++ {
		if err := foundCluster(seed, 30_000); err != nil {
			t.Fatalf("seed %d failed %v", seed, err)
		}
	}
}
