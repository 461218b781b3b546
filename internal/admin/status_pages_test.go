package admin

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
)

func TestNodeStatusHasTheReplicasOfAllPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		script := platformtest.NewScript(t, platformtest.NewRoute(1, 1, "", ""))
		script.SetFallback(func(_ string, request *api.Request) *api.Response {
			partitionID := request.GetGetNodeStatus().GetMinPartitionId()
			return &api.Response{NodeStatus: &api.NodeStatus{
				Node: &api.NodeInfo{Id: 1}, NextPartitionId: (partitionID + 1) % 4, RecoveryLock: &api.RecoveryLock{Version: partitionID},
				Replicas: []*api.ReplicaStatus{{Route: &api.Route{Partition: &api.Descriptor{Id: partitionID}}}},
			}}
		})
		cluster, err := Connect(script.GetContext(), client.Config{Endpoints: platformtest.Endpoints})
		require.NoError(t, err)
		defer cluster.Close()
		status, err := cluster.GetNodeStatus(script.GetContext(), 1)
		require.NoError(t, err)
		require.Len(t, status.Replicas, 3)
		require.EqualValues(t, 1, status.RecoveryLock.Version, "the lock's version precedes all pages")
	})
}
