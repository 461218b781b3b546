package admin

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func TestNodeSummaryHasRecoveringCountUntilNodeHasCaughtUp(t *testing.T) {
	metadata := &api.Route{Partition: &api.Descriptor{Id: api.MetadataPartitionID, Voters: []uint64{1, 2, 3}}}
	demoted := &api.Route{Partition: &api.Descriptor{Id: 1, Voters: []uint64{2, 3}, Learners: []uint64{1}}}
	statuses := map[string]*api.NodeStatus{
		"no replicas yet":     {LacksReplicas: true},
		"recovering metadata": {Replicas: []*api.ReplicaStatus{{Route: metadata, State: api.ReplicaState_REPLICA_STATE_RECOVERING}}},
		"a learner":           {Replicas: []*api.ReplicaStatus{{Route: demoted}}},
	}
	for name, status := range statuses {
		if actual := summarizeNode(&api.NodeInfo{Id: 1}, status, nil); actual.RecoveringCount != 1 {
			t.Errorf("a node with %s has recovering_count %d, expected 1", name, actual.RecoveringCount)
		}
	}
}
