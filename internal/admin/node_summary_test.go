package admin

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func TestNodeSummaryListsEachRecoveryReason(t *testing.T) {
	newReplica := func(partitionID uint64, detail string) *api.ReplicaStatus {
		return &api.ReplicaStatus{Route: &api.Route{Partition: &api.Descriptor{Id: partitionID}}, State: api.ReplicaState_REPLICA_STATE_RECOVERING, Detail: detail}
	}
	actual := NodeSummary{ID: 1}
	actual.addReplicas([]*api.ReplicaStatus{
		newReplica(1, "waiting for nodes [2]"), newReplica(2, "waiting for nodes [2]"), newReplica(3, "catching up"),
		newReplica(api.MetadataPartitionID, "waiting for nodes [3]"),
	})
	expected := NodeSummary{
		ID: 1, ReplicaCount: 3, RecoveringCount: 3, MetadataState: "recovering",
		Detail: "partition 1: waiting for nodes [2]; partition 3: catching up; metadata partition: waiting for nodes [3]",
	}
	if actual != expected {
		t.Errorf("summary is %+v, expected %+v", actual, expected)
	}
}
