package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestStatusPagesFitInResponses(t *testing.T) {
	key := make([]byte, api.MaxKeyBytes)
	var replicas, received []*api.ReplicaStatus
	for index := range uint64(2100) {
		replicas = append(replicas, &api.ReplicaStatus{Route: &api.Route{Partition: &api.Descriptor{Id: index + 1, Start: key, End: key}}})
	}
	getPage := func(minPartitionID uint64) (status *api.NodeStatus) {
		respond := selectStatusPage(minPartitionID, func(response *api.Response) { status = response.NodeStatus })
		respond(&api.Response{NodeStatus: &api.NodeStatus{Replicas: slices.Clone(replicas)}})
		return status
	}
	for minPartitionID := uint64(1); minPartitionID != 0; {
		page := getPage(minPartitionID)
		require.Less(t, page.SizeVT(), api.MaxResponseBytes)
		received, minPartitionID = append(received, page.Replicas...), page.NextPartitionId
	}
	require.True(t, slices.Equal(replicas, received), "the pages hold each replica once")
	require.True(t, slices.Equal(replicas, getPage(0).Replicas), "a request without min_partition_id gets all replicas")
}
