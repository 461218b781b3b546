package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/transport"
)

func TestRenewalIsAnsweredOnlyWithChangedRoutesOrRefusal(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{NodeCount: 1})
	conn, err := transport.Dial(t.Context(), cluster.Nodes[0].Address, transport.DialOptions{})
	require.NoError(t, err)
	defer conn.Close()
	var requestID uint64
	sendRenewal := func(renewal *api.RenewLease) {
		requestID++
		renewal.UsesDedicatedConnection = true
		conn.Send(&api.Request{Id: requestID, Body: &api.Request_RenewLease{RenewLease: renewal}})
		conn.Flush()
	}
	exchangeRenewal := func(renewal *api.RenewLease) *api.Response {
		sendRenewal(renewal)
		response := &api.Response{}
		require.NoError(t, conn.Receive(response))
		require.Equal(t, requestID, response.Id)
		return response
	}
	route := exchangeRenewal(&api.RenewLease{SessionId: 1, PartitionIds: []uint64{1, 99}, Generations: []uint64{0, 0}}).Routes.GetRoutes()[0]
	sendRenewal(&api.RenewLease{SessionId: 1, PartitionIds: []uint64{1}, Generations: []uint64{route.Partition.Generation}})
	for _, invalid := range []*api.RenewLease{
		{SessionId: 2}, {SessionId: 1, RangeBounds: []uint64{1}}, {SessionId: 1, PartitionIds: []uint64{1}},
		{SessionId: 1, RangeBounds: make([]uint64, 2*api.MaxLeaseRanges+2)},
	} {
		require.Equal(t, api.ErrorCode_ERROR_CODE_INVALID, exchangeRenewal(invalid).Error.GetCode())
	}
}
