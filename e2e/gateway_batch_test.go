package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthapi "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/api/gateway"
)

// openBatch returns a function that makes one call on a Batch stream of nodeID.
func (c *testCluster) openBatch(nodeID uint64) func(*gateway.Call, proto.Message, codes.Code) *gateway.Result {
	stream, err := gateway.NewGatewayClient(c.dialGateway(nodeID)).Batch(c.ctx)
	c.requireSuccess(err)
	first, err := stream.Recv()
	c.requireSuccess(err)
	require.Equal(c.t, nodeID, first.NodeId)
	return func(call *gateway.Call, request proto.Message, expected codes.Code) *gateway.Result {
		c.t.Helper()
		call.Request, err = proto.Marshal(request)
		c.requireSuccess(err)
		c.requireSuccess(stream.Send(&gateway.BatchRequest{Calls: []*gateway.Call{call}}))
		response, err := stream.Recv()
		c.requireSuccess(err)
		require.Equal(c.t, expected, codes.Code(response.Results[0].Code), response.Results[0].Message)
		return response.Results[0]
	}
}

func TestDerivedCommitResentAfterSplitIsAppliedOnce(t *testing.T) {
	c := startCluster(t)
	gateways, callFirst, callSecond := c.connectGateways(), c.openBatch(1), c.openBatch(2)
	begun := c.beginOnGateway(gateways[0], "gina")
	commit := &gateway.CommitRequest{Token: begun.Token, Operations: []*gateway.Operation{newCredit("gina"), newCredit("zoe")}}
	newCall := func(startOffset uint64) *gateway.Call {
		return &gateway.Call{Method: "Commit", Derivation: &gateway.Derivation{StartOffsetNs: startOffset}, PartitionId: begun.Partition.Id}
	}
	require.NotZero(t, callFirst(newCall(1), commit, codes.OK).LeaderNodeId)
	c.splitAt("f")
	c.splitAt("y")
	callSecond(newCall(1), commit, codes.OK)
	c.requireRows(rows{"gina": "1", "zoe": "1"})
	require.Greater(t, callSecond(newCall(2), commit, codes.OK).RangeGeneration, begun.Partition.RangeGeneration)
	callFirst(newCall(2), commit, codes.OK)
	callFirst(newCall(1<<63), commit, codes.InvalidArgument)
	c.requireRows(rows{"gina": "2", "zoe": "2"})

	callFirst(&gateway.Call{Method: "Rollback", Derivation: newCall(3).Derivation}, &gateway.RollbackRequest{Token: begun.Token}, codes.OK)
	callSecond(newCall(3), commit, codes.Aborted)
	commit.Token = c.executeOnGateway(gateways[0], &gateway.ExecuteRequest{Token: begun.Token}).Token
	callFirst(newCall(4), commit, codes.InvalidArgument)
}

func TestLargeBatchedResultsReturnTheirMemory(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"large": strings.Repeat("x", api.MaxValueBytes)})
	call := c.openBatch(1)
	const connectionQuotaBytes = 32 << 20
	for range 2 * connectionQuotaBytes / api.MaxValueBytes {
		require.Greater(t, len(call(&gateway.Call{Method: "Get"}, &gateway.GetRequest{Key: []byte("large")}, codes.OK).Response), api.MaxValueBytes)
	}
}

func TestGatewaysShareSnapshotAcrossSplit(t *testing.T) {
	c := startCluster(t)
	gateways := c.connectGateways()
	c.commitRows(rows{"gina": "old"})
	opened, err := gateways[0].OpenSnapshot(c.ctx, &gateway.OpenSnapshotRequest{})
	c.requireSuccess(err)
	c.splitAt("f")
	c.commitRows(rows{"gina": "new"})
	read := &gateway.ReadSnapshotRequest{SnapshotToken: opened.SnapshotToken, Selection: &gateway.ReadSnapshotRequest_Key{Key: []byte("gina")}}
	page, err := gateways[1].ReadSnapshot(c.ctx, read)
	c.requireSuccess(err)
	require.Equal(t, "old", string(page.Rows[0].Value))

	_, err = gateways[2].CloseSnapshot(c.ctx, &gateway.CloseSnapshotRequest{SnapshotToken: opened.SnapshotToken})
	c.requireSuccess(err)
	c.waitUntil("the snapshot is released", func() bool {
		_, err = gateways[1].ReadSnapshot(c.ctx, read)
		return err != nil
	})
	c.requireCode(err, codes.Aborted)
	read.SnapshotToken[1]++
	_, err = gateways[1].ReadSnapshot(c.ctx, read)
	c.requireCode(err, codes.InvalidArgument)
}

func TestGatewayAcceptsGzipAndListsHealth(t *testing.T) {
	c := startCluster(t)
	target := c.connectGateways()[0]
	_, err := target.Get(c.ctx, &gateway.GetRequest{Key: []byte("a")}, grpc.UseCompressor("gzip"))
	c.requireSuccess(err)
	_, err = target.Get(c.ctx, &gateway.GetRequest{Key: make([]byte, 2*api.MaxRequestBytes)}, grpc.UseCompressor("gzip"))
	c.requireCode(err, codes.ResourceExhausted)
	list, err := healthapi.NewHealthClient(c.dialGateway(1)).List(c.ctx, &healthapi.HealthListRequest{})
	c.requireSuccess(err)
	require.Equal(t, healthapi.HealthCheckResponse_SERVING, list.Statuses[gateway.Gateway_ServiceDesc.ServiceName].GetStatus())
}
