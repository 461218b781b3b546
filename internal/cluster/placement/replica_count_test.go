package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/topology"
)

// newReplicaCountModel returns five nodes, and only partition 1 on voterIDs.
func newReplicaCountModel(t *testing.T, replicaCount uint32, voterIDs ...uint64) *model {
	m := newModel(t, api.MaxVoterCount, 0, 1)
	m.Policy, m.Partitions = &api.ClusterPolicy{ReplicaCount: replicaCount}, []Partition{{Descriptor: &api.Descriptor{Id: 1, Voters: voterIDs}, LeaderID: 1}}
	return m
}

func (m *model) listPlannedActions(kind ActionKind) []Action {
	return slices.DeleteFunc(Plan(m.State, m.settings), func(action Action) bool { return action.Kind != kind })
}

func TestGrowthWaitsIfEverySpareIsBlocked(t *testing.T) {
	m := newReplicaCountModel(t, 5, 1, 2, 3)
	m.Partitions[0].BlockedIDs = []uint64{4, 5}
	require.Empty(t, m.listPlannedActions(ActionAddReplica))
}

func TestGrowthUsesDrainedNodeOnlyIfItMust(t *testing.T) {
	m := newReplicaCountModel(t, 5, 1, 2, 3, 4)
	m.drainNode(5)
	require.Equal(t, []Action{{Kind: ActionAddReplica, PartitionID: 1, ToID: 5}}, m.listPlannedActions(ActionAddReplica))
	m.addNode("")
	require.Equal(t, []Action{{Kind: ActionAddReplica, PartitionID: 1, ToID: 6}}, m.listPlannedActions(ActionAddReplica))
}

func TestShrinkageKeepsMajorityOnUndrainedNodes(t *testing.T) {
	m := newReplicaCountModel(t, 3, 1, 2, 3, 4, 5)
	m.drainNode(4)
	m.drainNode(5)
	m.runUntilStable()
	require.Equal(t, []uint64{1, 2, 3}, m.Partitions[0].Voters)

	// The rule for zones keeps the drained nodes.
	m = newReplicaCountModel(t, 3, 1, 2, 3, 4, 5)
	for index, zone := range []string{"a", "a", "a", "b", "c"} {
		m.Nodes[index].Zone = zone
	}
	m.drainNode(4)
	m.drainNode(5)
	require.Empty(t, m.listPlannedActions(ActionRemoveReplica))
}

func TestGrowthKeepsMajorityOnUndrainedNodes(t *testing.T) {
	m := newReplicaCountModel(t, 5, 1, 2, 3)
	for _, id := range []uint64{2, 4, 5} {
		m.drainNode(id)
	}
	require.Empty(t, m.listPlannedActions(ActionAddReplica))
	m.addNode("")
	require.Len(t, m.listPlannedActions(ActionAddReplica), 1)
}

// "node wait" precedes the undrain of a zone, and ends only once the partitions follow the policy.
func TestPolicyIsReachedWhileOneZoneIsDrained(t *testing.T) {
	zones := []string{"a/1", "a/2", "b/1", "b/2", "c/1"}
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t, rapid.IntRange(5, 8).Draw(t, "node count"), 0, rapid.IntRange(1, 6).Draw(t, "partition count"))
		drainedZone, replicaCounts := rapid.SampledFrom(zones).Draw(t, "drained zone"), rapid.SampledFrom([]uint32{3, 5})
		m.Policy, m.allowsSharedZones = &api.ClusterPolicy{ReplicaCount: replicaCounts.Draw(t, "initial replica count")}, true
		m.runUntilStable()
		for index := range m.Nodes {
			// The first three nodes are in three regions.
			if m.Nodes[index].Zone = zones[2*index%len(zones)]; index >= api.ReplicaCount {
				m.Nodes[index].Zone = rapid.SampledFrom(zones).Draw(t, "zone")
			}
			if m.Nodes[index].Zone == drainedZone {
				m.drainNode(m.Nodes[index].ID)
			}
		}
		if p := newPlanner(m.State, m.settings); slices.ContainsFunc(p.partitions, func(part *partition) bool { return part.getDrainAllowance(part.replicas) < 0 }) {
			t.Skip("the nodes would have refused the drain")
		}
		m.Policy = &api.ClusterPolicy{ReplicaCount: replicaCounts.Draw(t, "replica count")}
		m.runUntilStable()
		var members []*api.NodeInfo
		for _, n := range m.Nodes {
			members = append(members, &api.NodeInfo{Id: n.ID, Zone: n.Zone})
		}
		for _, partition := range m.Partitions {
			require.Empty(t, topology.NewChecker(members, m.Policy, m.FormatVersion).CheckPartition(partition.Descriptor), "voters %v", partition.Voters)
		}
	})
}
