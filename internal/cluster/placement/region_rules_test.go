package placement

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/handoffdb/handoffdb/api"
)

// A replaced machine stays a member until it is decommissioned.
func TestReplacedNodeDoesNotMakeNextDeathZoneOutage(t *testing.T) {
	m := newModel(t, 9, 3, 30)
	m.killNode(1)
	m.runUntilStable()
	m.killNode(4)
	history := newTracker(m.settings)
	history.buildState(m.buildObservation(0))
	if state := history.buildState(m.buildObservation(m.settings.ReplaceAfter + time.Second)); !state.Nodes[3].IsDead {
		t.Errorf("node 4 is %+v, expected it to be dead", state.Nodes[3])
	}
}

func TestGrowthWaitsForRestartingNodesOfRegion(t *testing.T) {
	m := newCitiesModel(t, 15, 50)
	m.runUntilStable()
	// Regions b and c each keep the one node that has a replica of partition 1.
	for index := range m.Nodes {
		n := &m.Nodes[index]
		n.IsLive = api.GetRegion(n.Zone) == "a" || m.getPartition(1).HasVoter(n.ID)
	}
	m.Policy = &api.ClusterPolicy{ReplicaCount: api.MaxVoterCount}
	m.runUntilStable()
	if voters := m.getPartition(1).Voters; m.countLargestRegion(m.getPartition(1)) > api.MaxVoterCount/2 {
		t.Errorf("partition 1 has voters %v, expected at most two in region a", voters)
	}
}

func (m *model) countLargestRegion(partition *Partition) (maxCount int) {
	counts := map[string]int{}
	for _, id := range partition.Voters {
		region := api.GetRegion(m.getNode(id).Zone)
		counts[region]++
		maxCount = max(maxCount, counts[region])
	}
	return maxCount
}

func TestPlanReachesBestPlacementInAnyRegions(t *testing.T) {
	zones := []string{"a/1", "a/2", "a/3", "b/1", "b/2", "c/1", "d/1"}
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t, rapid.IntRange(5, 14).Draw(t, "node count"), 0, rapid.IntRange(1, 20).Draw(t, "partition count"))
		for index := range m.Nodes {
			m.Nodes[index].Zone, m.Nodes[index].DiskBytes = rapid.SampledFrom(zones).Draw(t, "zone"), rapid.Uint64Range(0, 4).Draw(t, "disk")<<40
		}
		m.allowsSharedZones = true
		for range rapid.IntRange(1, 5).Draw(t, "event count") {
			n := m.getNode(uint64(rapid.IntRange(1, len(m.Nodes)).Draw(t, "node")))
			switch rapid.SampledFrom([]string{"add", "kill", "policy"}).Draw(t, "event") {
			case "add":
				m.addNode(rapid.SampledFrom(zones).Draw(t, "zone"))
			case "kill":
				if len(newPlanner(m.State, m.settings).eligible) > api.MaxVoterCount {
					m.killNode(n.ID)
				}
			case "policy":
				m.Policy = &api.ClusterPolicy{
					ReplicaCount:  rapid.SampledFrom([]uint32{3, 5}).Draw(t, "replica count"),
					LeaderRegions: rapid.SampledFrom([][]string{nil, {"a"}, {"c", "b"}}).Draw(t, "leader regions"),
				}
			}
			m.runUntilStable()
			p := newPlanner(m.State, m.settings)
			liveZones := p.listZones(func(n *Node) bool { return n.IsLive })
			for _, part := range p.partitions {
				actual, expected := p.topology.GetPartitionCost(appendLocations(nil, part.replicas, nil), part.voterCount), p.topology.GetMinPartitionCost(liveZones, part.voterCount)
				if actual > expected || len(part.replicas) != part.voterCount || slices.ContainsFunc(part.replicas, func(n *node) bool { return n.IsDead }) {
					t.Fatalf("partition %d has voters %v with cost %d, expected %d live ones with at most %d", part.Id, part.Voters, actual, part.voterCount, expected)
				}
			}
		}
	})
}
