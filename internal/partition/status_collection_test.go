package partition

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

func TestCollectStatusRunsInStepsAndListsFinalReplicas(t *testing.T) {
	const stepCount = 3
	var descriptors []*api.Descriptor
	for id := uint64(1); id <= stepCount*statusStepCount; id++ {
		descriptors = append(descriptors, &api.Descriptor{
			Id: id, Start: fmt.Appendf(nil, "%05d", id), End: fmt.Appendf(nil, "%05d", id+1), RangeGeneration: 1, Voters: []uint64{1, 2, 3},
		})
	}
	node := &testNode{engine: engine.NewMemory()}
	storage.Initialize(node.engine, 1, &peerpb.DirectoryUpdate{Partitions: descriptors})
	replicaStore := node.start(t)
	w := replicaStore.workers[0]

	var collectedIDs []uint64
	replicaStore.CollectStatus(func(statuses []*api.ReplicaStatus) {
		for _, status := range statuses {
			collectedIDs = append(collectedIDs, status.Route.Partition.Id)
		}
	})
	node.loop.RunTurn()
	require.Zero(t, len(collectedIDs), "statuses after the first turn")

	// Of each pair, the first step has visited only the first replica.
	members := w.replicas.Members()
	closed, reopened := []*replica{members[0], members[statusStepCount]}, []*replica{members[1], members[statusStepCount+1]}
	for index := range closed {
		closed[index].close()
		reopened[index].reopenReplica()
	}
	node.runUntilIdle()
	var expectedIDs []uint64
	for _, r := range w.replicas.Members() {
		expectedIDs = append(expectedIDs, r.id)
	}
	require.Len(t, expectedIDs, len(descriptors)-len(closed))
	require.Equal(t, expectedIDs, collectedIDs)
}
