package server_test

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"flag"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/security"
	"github.com/handoffdb/handoffdb/internal/transport"
)

var (
	fuzzSeed       = flag.Uint64("requests.seed", 1, "seed of the arbitrary requests")
	fuzzRoundCount = flag.Int("requests.round-count", 150, "number of rounds of arbitrary requests")
)

// fuzzedCluster is three nodes, and an application that sends them arbitrary requests. The seed
// determines the requests, apart from their start times and tokens, but not their timing.
type fuzzedCluster struct {
	*testing.T
	cluster *localcluster.Cluster
	tls     *tls.Config

	mutex        sync.Mutex
	resultCounts map[string]int
}

// runFuzzRounds calls runRound between leader switches. No node may exit or exceed its memory,
// and afterwards a transaction must be able to lock all keys. It returns the counts of results.
func runFuzzRounds(t *testing.T, runRound func(*fuzzedCluster, *messageGenerator)) map[string]int {
	const maxMiB, roundsPerSwitch = 700, 25
	cluster := startCluster(t, localcluster.Options{TLS: true, SplitKeys: []string{"m"}, ServerArguments: []string{"--cache-size", "64MiB"}})
	config, err := security.LoadConfig(filepath.Join(cluster.Directory, "certs", string(security.RoleApplication)))
	require.NoError(t, err)
	f := &fuzzedCluster{T: t, cluster: cluster, tls: config, resultCounts: map[string]int{}}
	defer f.reportPanics()
	operator, err := admin.Connect(t.Context(), cluster.GetClientConfig())
	require.NoError(t, err)
	defer operator.Close()
	for round := 1; round <= *fuzzRoundCount; round++ {
		g := &messageGenerator{Rand: rand.New(rand.NewPCG(*fuzzSeed, uint64(round))), startTime: time.Now().UnixNano()}
		g.anomalyDivisor = drawElement(g, 15, 60, 300)
		var transfer sync.WaitGroup
		if round%roundsPerSwitch == 0 {
			partitionID, nodeID := 1+g.Uint64N(2), 1+g.Uint64N(3)
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			transfer.Go(func() {
				defer cancel()
				_, _ = operator.TransferLeader(ctx, partitionID, nodeID) // A leader may refuse a slow target.
			})
		}
		runRound(f, g)
		if transfer.Wait(); round%roundsPerSwitch == 0 {
			for _, node := range cluster.Nodes {
				requireMaxPeakMemory(t, node, maxMiB)
			}
		}
	}
	f.requireAllKeysWritable()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	t.Logf("results: %v", f.resultCounts)
	return maps.Clone(f.resultCounts)
}

func (f *fuzzedCluster) reportPanics() {
	for _, node := range f.cluster.Nodes {
		log, err := os.ReadFile(f.cluster.GetLogPath(node.ID))
		require.NoError(f, err)
		if trace := regexp.MustCompile(`(?ms)^(panic|fatal error):.{0,1000}`).Find(log); trace != nil {
			f.Errorf("node %d crashed with seed %d: %s", node.ID, *fuzzSeed, trace)
		}
	}
}

func (f *fuzzedCluster) requireAllKeysWritable() {
	ctx, store := connectClient(f.T, f.cluster)
	require.NoError(f, store.Run(ctx, func(txn *client.Txn) error {
		for _, err := range txn.Scan(ctx, nil, nil) {
			if err != nil {
				return err
			}
		}
		return txn.Apply(ctx, client.Put([]byte("a1"), nil), client.Put([]byte("x1"), nil))
	}))
}

func (f *fuzzedCluster) countResult(result string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.resultCounts[result]++
}

// newRawMessage returns a message that is transmitted as encoded.
func newRawMessage(encoded []byte) proto.Message {
	message := &emptypb.Empty{}
	message.ProtoReflect().SetUnknown(encoded)
	return message
}

func (g *messageGenerator) drawRequest() *api.Request {
	g.partitionID = 1 + g.Uint64N(2)
	request := &api.Request{PartitionId: drawScalar(g, g.partitionID, 0, 0, 99, api.MetadataPartitionID), RangeGeneration: 1, Permit: api.Permit(g.IntN(4))}
	bodies := request.ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
	body := bodies.ByName(drawElement[protoreflect.Name](g, "statement", "statement", "statement", "statement", "commit", "commit", "read", "pin", "finish", "status"))
	if g.IntN(3) == 0 {
		body = bodies.Get(g.IntN(bodies.Len()))
	}
	g.fillField(request.ProtoReflect(), body)
	return request
}

// drawPipeline returns encoded requests, of which half are changed copies of an earlier one.
func (g *messageGenerator) drawPipeline() (pipeline [][]byte) {
	const requestCount = 40
	var requests []*api.Request
	for index := range uint64(requestCount) {
		request := g.drawRequest()
		if index > 0 && g.IntN(2) == 0 {
			request = proto.CloneOf(drawElement(g, requests[index-1], drawElement(g, requests...)))
			g.mutateMessage(drawElement(g, request.ProtoReflect(), getBody(request), getBody(request)))
		}
		request.Id = drawScalar(g, index+1, 0, index)
		if requests = append(requests, request); request.SizeVT() <= api.MaxRequestBytes/2 {
			pipeline = append(pipeline, g.corruptEncoding(api.MustMarshal(request)))
		}
	}
	return pipeline
}

// drawCopiesWithUnknownFields returns pairs of requests that differ only in their IDs, and in the
// unknown fields of one message. A malformed field ends the connection, so those pairs are last.
func (g *messageGenerator) drawCopiesWithUnknownFields() (copies [][]byte) {
	const pairsPerField = 8
	for index, first := range listUnknownFields(1000) {
		for range pairsPerField {
			request := g.drawRequest()
			message := g.drawNestedMessage(getBody(request))
			for _, field := range [][]byte{first, listUnknownFields(1001)[index]} {
				message.SetUnknown(field)
				request.Id = 1 + uint64(len(copies))
				copies = append(copies, api.MustMarshal(request))
			}
		}
	}
	return copies
}

func getBody(request *api.Request) protoreflect.Message {
	message := request.ProtoReflect()
	return message.Mutable(message.WhichOneof(message.Descriptor().Oneofs().ByName("body"))).Message()
}

// sendPipeline returns once node has closed the connection, or has been silent for a moment.
func (f *fuzzedCluster) sendPipeline(node localcluster.Node, pipeline [][]byte) error {
	const silenceTimeout = 20 * time.Millisecond
	conn, err := transport.Dial(f.Context(), node.Address, transport.DialOptions{TLS: f.tls})
	if err != nil {
		return err
	}
	defer conn.Close()
	for _, encoded := range pipeline {
		conn.Send(newRawMessage(encoded))
	}
	conn.Flush()
	timer := time.AfterFunc(time.Second, func() { conn.Close() })
	defer timer.Stop()
	for response := new(api.Response); conn.Receive(response) == nil; timer.Reset(silenceTimeout) {
		switch {
		case response.Error != nil:
			f.countResult(response.Error.Code.String())
		case response.Outcome != nil:
			f.countResult(response.Outcome.State.String())
		case response.Result != nil:
			f.countResult("rows")
		}
	}
	return nil
}

func TestArbitraryRequestsStopNoNode(t *testing.T) {
	resultCounts := runFuzzRounds(t, func(f *fuzzedCluster, g *messageGenerator) {
		pipelines, nodes := [][][]byte{g.drawPipeline(), g.drawPipeline(), g.drawCopiesWithUnknownFields()}, f.cluster.Nodes
		runConcurrently(t, len(pipelines)*len(nodes), func(index int) error { return f.sendPipeline(nodes[index%len(nodes)], pipelines[index/len(nodes)]) })
	})
	for _, result := range []string{"rows", "TRANSACTION_STATE_ABORTED", "ERROR_CODE_INVALID", "ERROR_CODE_PERMISSION_DENIED"} {
		require.NotZero(t, resultCounts[result], "responses with %s", result)
	}
}

// mutateToken changes a field of token, and keeps its version and checksum valid.
func (g *messageGenerator) mutateToken(token []byte) []byte {
	state := api.MustUnmarshal(token[1:len(token)-crc32.Size], &api.TransactionToken{})
	g.mutateMessage(state.ProtoReflect())
	content := api.MustAppend([]byte{token[0]}, state)
	return binary.BigEndian.AppendUint32(content, crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli)))
}

// drawGatewayRequest returns a request of method with one of tokens, so that calls repeat
// their sequence numbers.
func (g *messageGenerator) drawGatewayRequest(method protoreflect.MethodDescriptor, tokens [][]byte) proto.Message {
	g.partitionID = 1 + g.Uint64N(2)
	var request protoreflect.Message = dynamicpb.NewMessage(method.Input())
	if g.fillMessage(request); method.Name() == "Commit" && g.IntN(4) != 0 {
		// Nearly every arbitrary operation has a field that its kind forbids.
		operations := []*gateway.Operation{{Kind: gateway.Operation_PUT, Key: g.drawBytes("key")}, {Kind: gateway.Operation_ADD, Key: []byte("x5"), Delta: 1}}
		g.mutateMessage(drawElement(g, operations...).ProtoReflect())
		request = (&gateway.CommitRequest{Operations: operations}).ProtoReflect()
	}
	for _, name := range []protoreflect.Name{"token", "previous_token"} {
		if field := method.Input().Fields().ByName(name); field != nil && len(tokens) == 0 {
			request.Clear(field)
		} else if field != nil && !g.drawAnomaly() {
			token := drawElement(g, tokens[len(tokens)-1], drawElement(g, tokens...))
			request.Set(field, protoreflect.ValueOf(drawElement(g, token, token, g.mutateToken(token))))
		}
	}
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(request.Interface())
	if err != nil {
		panic(err)
	}
	return newRawMessage(g.corruptEncoding(encoded))
}

// sendGatewayCalls begins a transaction, and continues with arbitrary calls.
func (f *fuzzedCluster) sendGatewayCalls(conn *grpc.ClientConn, g *messageGenerator) {
	const callCount, callTimeout = 8, 50 * time.Millisecond
	methods := gateway.File_gateway_gateway_proto.Services().Get(0).Methods()
	method, timeout := methods.ByName("Begin"), testTimeout
	var tokens [][]byte
	for range callCount {
		ctx, cancel := context.WithTimeout(f.Context(), timeout)
		response := dynamicpb.NewMessage(method.Output())
		err := conn.Invoke(ctx, "/"+gateway.Gateway_ServiceDesc.ServiceName+"/"+string(method.Name()), g.drawGatewayRequest(method, tokens), response)
		cancel()
		f.countResult(status.Code(err).String())
		if field := method.Output().Fields().ByName("token"); field != nil && err == nil {
			tokens = append(tokens, response.Get(field).Bytes())
		}
		method, timeout = drawElement(g, methods.ByName("Execute"), methods.Get(g.IntN(methods.Len())), methods.ByName(drawElement[protoreflect.Name](g, "Begin", "Commit"))), callTimeout
	}
}

func TestArbitraryGatewayCallsStopNoNode(t *testing.T) {
	const callerCount = 6
	var conns []*grpc.ClientConn
	resultCounts := runFuzzRounds(t, func(f *fuzzedCluster, g *messageGenerator) {
		for _, node := range f.cluster.Nodes[len(conns):] {
			conn, err := grpc.NewClient("passthrough:///"+node.GatewayAddress, grpc.WithTransportCredentials(credentials.NewTLS(f.tls)), grpc.WithNoProxy())
			require.NoError(t, err)
			t.Cleanup(func() { conn.Close() })
			conns = append(conns, conn)
		}
		seed := g.Uint64()
		runConcurrently(t, callerCount, func(index int) error {
			caller := *g
			caller.Rand = rand.New(rand.NewPCG(seed, uint64(index)))
			f.sendGatewayCalls(conns[index%len(conns)], &caller)
			return nil
		})
	})
	for _, result := range []string{"OK", "InvalidArgument", "Internal"} {
		require.NotZero(t, resultCounts[result], "calls with the code %s", result)
	}
}
