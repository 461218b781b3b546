package server_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthapi "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

// excessiveElementCount empty elements have an encoding of 4 MB.
const excessiveElementCount = 2_000_000

func openGatewayConnection(t *testing.T, node localcluster.Node) *grpc.ClientConn {
	t.Helper()
	conn, err := grpc.NewClient("passthrough:///"+node.GatewayAddress, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func newCommitOfEmptyMutations(count int) *api.Request {
	return &api.Request{PartitionId: 1, Body: &api.Request_Commit{Commit: &api.Commit{Mutations: slices.Repeat([]*api.Mutation{{}}, count)}}}
}

func TestMalformedUnknownFieldClosesOnlyItsConnection(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{NodeCount: 1})
	conn, id := dialNode(t, cluster.Nodes[0]), api.NewTransactionID(time.Now().UnixNano(), 1, 1)
	for number := protowire.Number(100); number < 102; number++ {
		bounds := &api.RangeRead{Start: []byte{0}, End: []byte{1}}
		bounds.ProtoReflect().SetUnknown(protowire.AppendTag(protowire.AppendTag(nil, number, protowire.StartGroupType), 200, protowire.EndGroupType))
		statement := &api.Statement{Header: &api.TransactionHeader{Id: id[:], Sequence: 1, TimeoutMs: 60_000}, Range: bounds}
		conn.Send(&api.Request{Id: uint64(number), PartitionId: 1, RangeGeneration: 1, Body: &api.Request_Statement{Statement: statement}})
	}
	conn.Flush()
	require.Error(t, conn.Receive(&api.Response{}))
	require.NotNil(t, exchangeRequest(t, dialNode(t, cluster.Nodes[0]), newStatusRequest()).NodeStatus)
}

func TestRequestWithTooManyElementsIsRefusedUndecoded(t *testing.T) {
	node := startCluster(t, localcluster.Options{NodeCount: 1}).Nodes[0]
	conn := dialNode(t, node)
	refusal := exchangeRequest(t, conn, newCommitOfEmptyMutations(excessiveElementCount)).Error
	requireMaxPeakMemory(t, node, 200)
	require.Equal(t, api.ErrorCode_ERROR_CODE_INVALID, refusal.GetCode())
	require.Contains(t, refusal.Message, "262144")
	require.NotNil(t, exchangeRequest(t, conn, newStatusRequest()).NodeStatus)
}

func TestGatewayCallWithTooManyElementsAbortsUndecoded(t *testing.T) {
	node := startCluster(t, localcluster.Options{NodeCount: 1}).Nodes[0]
	target := gateway.NewGatewayClient(openGatewayConnection(t, node))
	begun, err := target.Begin(t.Context(), &gateway.BeginRequest{Key: largeKey})
	require.NoError(t, err)
	_, err = target.Commit(t.Context(), &gateway.CommitRequest{Token: begun.Token, Operations: slices.Repeat([]*gateway.Operation{{}}, excessiveElementCount)})
	requireMaxPeakMemory(t, node, 200)
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	require.ErrorContains(t, err, "262144")
	outcome, err := target.GetStatus(t.Context(), &gateway.GetStatusRequest{TransactionId: begun.TransactionId, Inspect: true})
	require.NoError(t, err)
	require.Equal(t, gateway.Status_STATUS_ABORTED, outcome.Status)
}

// Each request has 400 KB, so the quota of encoded bytes admits all of them at once.
func TestDecodedRequestsTakeBoundedMemory(t *testing.T) {
	const connectionCount, elementCount = 64, 200_000
	node, body := startCluster(t, localcluster.Options{NodeCount: 1}).Nodes[0], newCommitOfEmptyMutations(elementCount).Body
	ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout)
	defer cancel()
	var exchanges []func(context.Context, *api.Request) (*api.Response, error)
	for range connectionCount {
		exchanges = append(exchanges, dialNode(t, node).Exchange)
	}
	runConcurrently(t, connectionCount, func(index int) error {
		response, err := exchanges[index](ctx, &api.Request{PartitionId: 1, Body: body})
		if err == nil && response.Error.GetCode() != api.ErrorCode_ERROR_CODE_INVALID {
			return fmt.Errorf("response is {%v}, expected ERROR_CODE_INVALID", response)
		}
		return err
	})
	requireMaxPeakMemory(t, node, 1000)
}

func TestLargeHealthRequestsAreRefused(t *testing.T) {
	node := startCluster(t, localcluster.Options{NodeCount: 1}).Nodes[0]
	target, request := healthapi.NewHealthClient(openGatewayConnection(t, node)), &healthapi.HealthCheckRequest{Service: string(make([]byte, api.MaxValueBytes))}
	_, err := target.Check(t.Context(), request)
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	stream, err := target.Watch(t.Context(), request)
	require.NoError(t, err)
	_, err = stream.Recv()
	require.Equal(t, codes.InvalidArgument, status.Code(err))
}
