package server_test

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
)

// callFlood is the calls of one flood.
type callFlood struct {
	method     string
	newRequest func() proto.Message
}

func (c *floodedCluster) listCallFloods(t *testing.T) map[string]callFlood {
	ctx, timeoutMs := t.Context(), api.ConvertToMilliseconds(floodedTimeout)
	_, token, err := c.store.BeginDetached(ctx, floodedStart, nil, client.WithTimeout(floodedTimeout))
	require.NoError(t, err)
	_, token, err = token.AssignOwner(api.NewOwnerTag(restrictedName))
	require.NoError(t, err)
	startTime := time.Now()
	newToken := func() []byte {
		derived, err := token.Derive(time.Since(startTime)+time.Duration(c.sequence.Add(1)), 0)
		assert.NoError(t, err)
		return derived
	}
	snapshotToken, _, err := c.store.OpenDetachedSnapshot(ctx, floodedStart, floodedEnd, time.Hour)
	require.NoError(t, err)
	closedToken, _, err := c.store.OpenDetachedSnapshot(ctx, floodedStart, floodedEnd, time.Hour)
	require.NoError(t, err)
	repeat := func(method string, request proto.Message) callFlood {
		return callFlood{method, func() proto.Message { return request }}
	}
	execute := func(key []byte) callFlood {
		return callFlood{"Execute", func() proto.Message {
			return &gateway.ExecuteRequest{Token: newToken(), Reads: []*gateway.Read{{Key: key}}}
		}}
	}
	commit := func(key, value []byte) callFlood {
		return callFlood{"Commit", func() proto.Message {
			return &gateway.CommitRequest{Token: newToken(), Operations: []*gateway.Operation{{Kind: gateway.Operation_REQUIRE_EQUAL, Key: key, Value: value}}}
		}}
	}
	bounds, getLargeRow := &gateway.Range{Start: floodedStart, End: floodedEnd}, &gateway.GetRequest{Key: largeRowKey}
	encodedGet, err := proto.Marshal(getLargeRow)
	require.NoError(t, err)
	return map[string]callFlood{
		"begin":                        repeat("Begin", &gateway.BeginRequest{Key: floodedStart}),
		"execute on a large row":       execute(largeRowKey),
		"execute on a locked key":      execute(lockedKey),
		"commit on a locked key":       commit(lockedKey, make([]byte, paddingBytes)),
		"large commit on a locked key": commit(lockedKey, make([]byte, 4*api.LargeMessageBytes)),
		"rollback":                     {"Rollback", func() proto.Message { return &gateway.RollbackRequest{Token: newToken()} }},
		"status":                       {"GetStatus", func() proto.Message { return &gateway.GetStatusRequest{TransactionId: c.newTransactionID().String()} }},
		"get":                          repeat("Get", getLargeRow),
		"scan":                         repeat("Scan", &gateway.ScanRequest{Range: bounds}),
		"open snapshot":                repeat("OpenSnapshot", &gateway.OpenSnapshotRequest{Start: floodedStart, End: floodedEnd, TimeoutMs: timeoutMs}),
		"read snapshot":                repeat("ReadSnapshot", &gateway.ReadSnapshotRequest{SnapshotToken: snapshotToken, Selection: &gateway.ReadSnapshotRequest_Range{Range: bounds}}),
		"close snapshot":               repeat("CloseSnapshot", &gateway.CloseSnapshotRequest{SnapshotToken: closedToken}),
		"read feed":                    repeat("ReadFeed", &gateway.ReadFeedRequest{Name: floodedName, Start: floodedStart, End: floodedEnd, InitialScan: true}),
		"batch": {"Batch", func() proto.Message {
			return &gateway.BatchRequest{Calls: []*gateway.Call{{Id: c.sequence.Add(1), Method: "Get", Request: encodedGet}}}
		}},
	}
}

// sendCalls makes one call after another until ctx ends. One that reads nothing stays open.
func sendCalls(ctx context.Context, conn *grpc.ClientConn, flood callFlood, readsNothing bool, reportStart func(), results *resultCounter) {
	const batchCallCount = 64
	path, description := "/"+gateway.Gateway_ServiceDesc.ServiceName+"/"+flood.method, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}
	for ctx.Err() == nil {
		stream, err := conn.NewStream(ctx, description, path)
		for index := 0; err == nil && (index == 0 || flood.method == "Batch" && index < batchCallCount); index++ {
			err = stream.SendMsg(flood.newRequest())
		}
		if err == nil {
			err = stream.CloseSend()
		}
		if reportStart(); readsNothing {
			<-ctx.Done()
		}
		for err == nil {
			err = stream.RecvMsg(&emptypb.Empty{})
		}
		if errors.Is(err, io.EOF) {
			err = nil
		}
		results.countResult(status.Code(err).String())
	}
}

func TestFloodOfEachGatewayCallLeavesNodesServing(t *testing.T) {
	// callerCount is the number of concurrent calls on each connection.
	const callerCount = 256
	c := startFloodedCluster(t)
	floods := c.listCallFloods(t)
	methods := gateway.File_gateway_gateway_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		name := string(methods.Get(index).Name())
		require.True(t, slices.ContainsFunc(slices.Collect(maps.Values(floods)), func(flood callFlood) bool { return flood.method == name }), "listCallFloods lacks %s", name)
	}
	for _, name := range slices.Sorted(maps.Keys(floods)) {
		flood := floods[name]
		isPassed := t.Run(name, func(t *testing.T) {
			var results resultCounter
			var senders []func(context.Context, func()) error
			for _, config := range c.tlsByRole {
				for _, readsNothing := range []bool{false, true} {
					conn, err := grpc.NewClient("passthrough:///"+c.Nodes[0].GatewayAddress, grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithNoProxy())
					require.NoError(t, err)
					defer conn.Close()
					senders = append(senders, func(ctx context.Context, reportStart func()) error {
						var callers sync.WaitGroup
						for range callerCount {
							callers.Go(func() { sendCalls(ctx, conn, flood, readsNothing, reportStart, &results) })
						}
						callers.Wait()
						return nil
					})
				}
			}
			// gRPC takes longer to open its calls.
			c.runFlood(t, 3**floodDuration, senders)
			t.Logf("results: %v", results.counts)
			require.Zero(t, results.counts["InvalidArgument"]+results.counts["Unimplemented"], "calls that have not reached their handler")
		})
		if !isPassed {
			require.NoError(t, c.Stop())
			c = startFloodedCluster(t)
			floods = c.listCallFloods(t)
		}
	}
}
