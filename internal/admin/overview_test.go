package admin

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
)

func TestOverviewTrustsOnlyCurrentLeaderThatCanCommit(t *testing.T) {
	partition := &api.Descriptor{Id: 1, Voters: []uint64{1, 2, 3}}
	newReplica := func(state api.ReplicaState, term uint64, writeRefusal, commitBlocker string) *api.ReplicaStatus {
		route := &api.Route{Partition: partition, LeaderId: 1, Term: term}
		return &api.ReplicaStatus{Route: route, State: state, WriteRefusal: writeRefusal, CommitBlocker: commitBlocker}
	}
	const leader, follower = api.ReplicaState_REPLICA_STATE_LEADER, api.ReplicaState_REPLICA_STATE_FOLLOWER
	testCases := []struct {
		name          string
		first, second *api.ReplicaStatus
		state         PartitionState
		leaderCount   int
		detail        string
	}{
		{"healthy", newReplica(leader, 2, "", ""), newReplica(follower, 2, "", ""), PartitionServing, 1, ""},
		{"full disk", newReplica(leader, 2, "full", ""), newReplica(follower, 2, "", ""), PartitionUnwritable, 1, "full"},
		{"stalled majority", newReplica(leader, 2, "", "stalled"), newReplica(follower, 2, "", ""), PartitionUnavailable, 0, "stalled"},
		{"deposed", newReplica(leader, 2, "", ""), newReplica(follower, 3, "", ""), PartitionUnavailable, 0, "nodes [3] do not answer"},
		{"named only by a follower", newReplica(follower, 2, "", ""), newReplica(follower, 2, "", ""), PartitionUnavailable, 0, "nodes [3] do not answer"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			s := &Survey{
				Nodes: map[uint64]*api.NodeStatus{1: {LeaderCount: 2}, 2: {}}, Partitions: map[uint64]*api.Descriptor{1: partition},
				Replicas: map[uint64]map[uint64]*api.ReplicaStatus{1: {1: testCase.first, 2: testCase.second}},
			}
			leaders := map[uint64]*api.ReplicaStatus{}
			s.collectLeaders(leaders)
			overview := s.buildOverview([]*api.NodeInfo{{Id: 1}}, leaders)
			actual := overview.Partitions[0]
			require.Equal(t, []any{testCase.state, testCase.leaderCount, testCase.detail}, []any{actual.State, overview.Nodes[0].LeaderCount, actual.Detail})
		})
	}
}

func TestOverviewListsUnknownRangesAsUnavailable(t *testing.T) {
	s := &Survey{Partitions: map[uint64]*api.Descriptor{7: {Id: 7, Start: []byte("f"), End: []byte("m")}}}
	overview := s.buildOverview(nil, nil)
	for key, expected := range map[string][]any{"a": {uint64(0), "", "f"}, "f": {uint64(7), "f", "m"}, "z": {uint64(0), "m", ""}} {
		summary := overview.Partitions[overview.FindPartition([]byte(key))]
		partition := summary.Route.Partition
		require.Equal(t, expected, []any{partition.Id, string(partition.Start), string(partition.End)})
		require.Equal(t, PartitionUnavailable, summary.State)
	}
}

// fetchScriptedOverview returns the overview of two partitions, whose nodes answer with getReplicas.
func fetchScriptedOverview(t *testing.T, getReplicas func(nodeID uint64) (replicas []*api.ReplicaStatus, isReachable bool)) *Overview {
	script := platformtest.NewScript(t, platformtest.NewRoute(1, 1, "", "m"), platformtest.NewRoute(2, 1, "m", ""))
	script.SetFallback(func(text string, _ *api.Request) *api.Response {
		nodeID := uint64(text[1] - '0')
		if replicas, isReachable := getReplicas(nodeID); isReachable {
			return &api.Response{NodeStatus: &api.NodeStatus{Node: &api.NodeInfo{Id: nodeID}, Replicas: replicas}}
		}
		return nil
	})
	cluster, err := Connect(script.GetContext(), client.Config{Endpoints: platformtest.Endpoints})
	require.NoError(t, err)
	defer cluster.Close()
	overview, err := cluster.GetOverview(script.GetContext(), &api.GetNodeStatus{})
	require.NoError(t, err)
	require.Len(t, overview.Partitions, 2)
	return overview
}

func TestOverviewListsPartitionsWhileNoNodeReportsStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		partition := fetchScriptedOverview(t, func(uint64) ([]*api.ReplicaStatus, bool) { return nil, false }).Partitions[1]
		require.Equal(t, []any{uint64(2), "nodes [1 2 3] do not answer"}, []any{partition.Route.Partition.Id, partition.Detail})
	})
}

func TestOverviewWaitsForSwitchBesideSilentNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		switchEndTime := time.Now().Add(leaderTimeout / 2)
		overview := fetchScriptedOverview(t, func(nodeID uint64) ([]*api.ReplicaStatus, bool) {
			replica := &api.ReplicaStatus{Route: platformtest.NewRoute(1, 1, "", "m")}
			if nodeID == 1 && time.Now().After(switchEndTime) {
				replica.State = api.ReplicaState_REPLICA_STATE_LEADER
			}
			return []*api.ReplicaStatus{replica}, nodeID <= 2
		})
		require.Equal(t, []PartitionState{PartitionServing, PartitionUnavailable}, []PartitionState{overview.Partitions[0].State, overview.Partitions[1].State})
	})
}
