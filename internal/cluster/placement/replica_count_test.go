package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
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
