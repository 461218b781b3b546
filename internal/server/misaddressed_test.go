package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

func TestStatusRequestWithPartitionIDIsRefused(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{NodeCount: 1})
	conn := dialNode(t, cluster.Nodes[0])
	query := &api.Request_GetNodeStatus{GetNodeStatus: &api.GetNodeStatus{ActivityAfter: 1, DiagnosticsLimit: 1}}
	for _, partitionID := range []uint64{1, 999} {
		for _, permit := range []api.Permit{api.Permit_PERMIT_UNSPECIFIED, api.Permit_PERMIT_ASSUMED} {
			response := exchangeRequest(t, conn, &api.Request{PartitionId: partitionID, Permit: permit, Body: query})
			require.NotNil(t, response.Error, "partition %d, %v", partitionID, permit)
		}
	}
	require.NotNil(t, exchangeRequest(t, conn, &api.Request{Body: query}).NodeStatus)
}
