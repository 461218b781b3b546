package membership

import (
	"fmt"
	"strings"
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

// Expected to fail: a cluster with 30,000 replicas per core must complete its first elections.
func TestKnownIssueFoundingOfManyReplicasStalls(t *testing.T) {
	t.Parallel()
	sim.SearchSeedsForKnownIssue(t, sim.ScriptSeedCount, func(seed uint64) (isShown bool, actual any) {
		if err := foundCluster(seed, 3000); err != nil {
			t.Fatalf("seed %d failed with 3,000 replicas per core %v", seed, err)
		}
		err := foundCluster(seed, 30_000)
		return strings.Contains(fmt.Sprint(err), "that all partitions are healthy"), err
	})
}
