package placement

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

// newCitiesModel returns a cluster that was founded without regard to its regions.
func newCitiesModel(t testingT, nodeCount, partitionCount int) *model {
	zones := []string{"a/1", "a/2", "b/1", "b/2", "c/1"}
	m := newModel(t, nodeCount, len(zones), partitionCount)
	for index := range m.Nodes {
		m.Nodes[index].Zone = zones[index%len(zones)]
	}
	return m
}

func TestPlanFollowsReplicaCountWithoutRegionalMajority(t *testing.T) {
	m := newCitiesModel(t, 15, 100)
	for _, expectedCount := range []int{3, 5, 3} {
		m.Policy = &api.ClusterPolicy{ReplicaCount: uint32(expectedCount)}
		m.runUntilStable()
		for _, partition := range m.Partitions {
			counts := map[string]int{}
			for _, id := range partition.Voters {
				region := api.GetRegion(m.getNode(id).Zone)
				if counts[region]++; counts[region] > expectedCount/2 || len(partition.Voters) != expectedCount || m.countZoneConflicts(&partition) > 0 {
					t.Fatalf("partition %d has voters %v, expected %d in distinct zones without a regional majority", partition.Id, partition.Voters, expectedCount)
				}
			}
		}
	}
}

func TestDrainedZoneReceivesReplicas(t *testing.T) {
	m := newModel(t, 9, 3, 30)
	m.killNode(1)
	m.drainNode(4)
	m.drainNode(7)
	m.runUntilStable()
	for _, partition := range m.Partitions {
		if !partition.HasVoter(4) && !partition.HasVoter(7) {
			t.Fatalf("partition %d has voters %v, expected node 4 or 7", partition.Id, partition.Voters)
		}
	}
}

func BenchmarkPlanCities(b *testing.B) {
	m := newCitiesModel(b, 1000, 300_000)
	for b.Loop() {
		Plan(m.State, m.settings)
	}
}
