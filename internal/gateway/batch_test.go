package gateway

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
)

// testBatch is the caller's end of a Batch stream.
type testBatch struct {
	gatewayapi.Gateway_BatchClient
	t *testing.T
}

func (g *blockedGateway) openBatch(target gatewayapi.GatewayClient, options ...grpc.CallOption) testBatch {
	stream, err := target.Batch(g.ctx, options...)
	require.NoError(g, err)
	_, err = stream.Recv()
	require.NoError(g, err)
	return testBatch{stream, g.T}
}

func newGetCalls(count int) *gatewayapi.BatchRequest {
	request := &gatewayapi.BatchRequest{}
	for id := range uint64(count) {
		request.Calls = append(request.Calls, &gatewayapi.Call{Id: id, Method: "Get"})
	}
	return request
}

func (b testBatch) requireResults(count int, expected codes.Code) {
	b.t.Helper()
	for count > 0 {
		response, err := b.Recv()
		require.NoError(b.t, err)
		for _, result := range response.Results {
			require.Equal(b.t, expected, codes.Code(result.Code), result.Message)
			count--
		}
	}
	require.Zero(b.t, count)
}

func TestBatchedCallsShareCallLimitWithUnaryCalls(t *testing.T) {
	g := startBlockedGateway(t)
	const streamCount = maxCallCount / maxStreamsPerConnection
	var last testBatch
	for range streamCount {
		// The stream itself counts as a call.
		last = g.openBatch(g.dialGateway())
		require.NoError(t, last.Send(newGetCalls(maxStreamsPerConnection-1)))
	}
	g.waitForAdmissions(maxCallCount - streamCount)
	requireRefusal(t, g.callGet(g.dialGateway(), nil), "16384")
	require.NoError(t, last.Send(&gatewayapi.BatchRequest{Calls: []*gatewayapi.Call{{Id: maxCallCount, Method: "Get"}}}))
	last.requireResults(1, codes.Unavailable)
}

func TestBatchedCallsBeyondConnectionLimitWait(t *testing.T) {
	g := startBlockedGateway(t)
	target := g.dialGateway()
	full, waiting := g.openBatch(target), g.openBatch(target)
	require.NoError(t, full.Send(newGetCalls(maxStreamsPerConnection)))
	g.waitForAdmissions(maxStreamsPerConnection)
	require.NoError(t, waiting.Send(newGetCalls(10)))
	require.NoError(t, full.Send(&gatewayapi.BatchRequest{CancelledIds: []uint64{7}}))
	full.requireResults(1, codes.Canceled)
	g.waitForAdmissions(maxStreamsPerConnection + 1)
	require.EqualValues(t, maxStreamsPerConnection+1, g.admittedCount.Load())
	require.NoError(t, waiting.CloseSend())
	g.release()
	waiting.requireResults(10, codes.NotFound)
	_, err := waiting.Recv()
	require.ErrorIs(t, err, io.EOF)
}

func TestCancelledCallHasTimeToReleaseItsLocks(t *testing.T) {
	g := startBlockedGateway(t)
	batch, request := g.openBatch(g.dialGateway()), newGetCalls(1)
	request.CancelledIds = []uint64{0, 0, 1}
	startTime := time.Now()
	require.NoError(t, batch.Send(request))
	batch.requireResults(1, codes.Canceled)
	require.GreaterOrEqual(t, time.Since(startTime), cancelDelay)
}

func TestIdleBatchStreamsReserveNoMemory(t *testing.T) {
	g := startBlockedGateway(t)
	g.release()
	target := g.dialGateway()
	for range 2 * gatewayQuotaBytes / largeRequestBytes {
		g.openBatch(target)
	}
	require.ErrorIs(t, g.callGet(target, make([]byte, largeRequestBytes)), errReleased)
}

func TestFailedCallLeavesBatchOpen(t *testing.T) {
	g := startBlockedGateway(t)
	batch := g.openBatch(g.dialGateway(), grpc.UseCompressor("gzip"))
	for expected, call := range map[codes.Code]*gatewayapi.Call{
		codes.Unimplemented:    {Id: 1, Method: "Scan"},
		codes.Internal:         {Id: 2, Method: "Get", Request: []byte{0xff}},
		codes.InvalidArgument:  {Id: 3, Method: "Get", Request: []byte{15 << 3, 1}},
		codes.DeadlineExceeded: {Id: 4, Method: "Get", TimeoutMs: 1},
	} {
		require.NoError(t, batch.Send(&gatewayapi.BatchRequest{Calls: []*gatewayapi.Call{call}}))
		batch.requireResults(1, expected)
	}
}

// GetStatus would otherwise answer for the ID of Begin, and so report a derived commit as aborted.
func TestDerivationOfCallWithoutTokenIsRefused(t *testing.T) {
	g := startBlockedGateway(t)
	g.release()
	batch := g.openBatch(g.dialGateway())
	for _, method := range []string{"GetStatus", "Begin"} {
		call := &gatewayapi.Call{Method: method, Derivation: &gatewayapi.Derivation{StartOffsetNs: 1}}
		require.NoError(t, batch.Send(&gatewayapi.BatchRequest{Calls: []*gatewayapi.Call{call}}))
		response, err := batch.Recv()
		require.NoError(t, err)
		require.EqualValues(t, codes.InvalidArgument, response.Results[0].Code)
		require.Contains(t, response.Results[0].Message, "derivation")
	}
}

func TestInvalidBatchEndsStreamWithoutDefiniteAnswer(t *testing.T) {
	g := startBlockedGateway(t)
	unknownField := &gatewayapi.Call{Method: "Get"}
	unknownField.ProtoReflect().SetUnknown([]byte{15 << 3, 1})
	for _, compressor := range []string{"identity", "gzip"} {
		for request, expected := range map[*gatewayapi.BatchRequest]codes.Code{
			newGetCalls(maxStreamsPerConnection + 1):                                  codes.ResourceExhausted,
			{Calls: []*gatewayapi.Call{{Method: strings.Repeat("x", maxBatchBytes)}}}: codes.ResourceExhausted,
			{Calls: []*gatewayapi.Call{unknownField}}:                                 codes.Internal,
		} {
			batch := g.openBatch(g.dialGateway(), grpc.UseCompressor(compressor))
			_ = batch.Send(request) // Recv returns the error.
			_, err := batch.Recv()
			require.Equal(t, expected, status.Code(err), "error is %v", err)
		}
	}
	require.Zero(t, g.admittedCount.Load())
}

func TestStopAnswersRunningCallsAndEndsBatch(t *testing.T) {
	g := startBlockedGateway(t)
	busy, idle := g.openBatch(g.dialGateway()), g.openBatch(g.dialGateway())
	require.NoError(t, busy.Send(newGetCalls(3)))
	g.waitForAdmissions(3)
	go g.server.Stop(testTimeout)
	_, err := idle.Recv()
	require.ErrorIs(t, err, errStopping)
	g.release()
	busy.requireResults(3, codes.NotFound)
	_, err = busy.Recv()
	require.ErrorIs(t, err, errStopping)
}

func TestStoppingGatewayRefusesBatchedCallsBesideRunningOne(t *testing.T) {
	g := startBlockedGateway(t)
	busy, idle := g.openBatch(g.dialGateway()), g.openBatch(g.dialGateway())
	require.NoError(t, busy.Send(newGetCalls(1)))
	g.waitForAdmissions(1)
	go g.server.Stop(testTimeout)
	_, err := idle.Recv()
	require.ErrorIs(t, err, errStopping)
	for id := range uint64(2) {
		require.NoError(t, busy.Send(&gatewayapi.BatchRequest{Calls: []*gatewayapi.Call{{Id: id + 1, Method: "Get"}}}))
		busy.requireResults(1, codes.Unavailable)
	}
	g.release()
	busy.requireResults(1, codes.NotFound)
	_, err = busy.Recv()
	require.ErrorIs(t, err, errStopping)
}
