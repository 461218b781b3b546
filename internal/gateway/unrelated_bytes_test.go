package gateway

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// startScanTransfer returns a connection with a full pool of scans, and a function that queues a unary response on it.
func startScanTransfer(t *testing.T) (c *connection, queueResponse func(valueBytes int)) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { caller.Close() })
	accepted, err := meteredListener{listener, newLimits(), t.Context()}.Accept()
	require.NoError(t, err)
	c = accepted.(*connection)
	c.scans.Charge(gatewayQuotaBytes)
	c.scans.startCount.Add(1)
	require.False(t, c.scans.isStalled())
	ctx := peer.NewContext(t.Context(), &peer.Peer{LocalAddr: c.LocalAddr()})
	return c, func(valueBytes int) {
		_, err := meterResponse(ctx, nil, &grpc.UnaryServerInfo{}, func(context.Context, any) (any, error) {
			return wrapperspb.Bytes(make([]byte, valueBytes)), nil
		})
		require.NoError(t, err)
	}
}

func TestLargeResponsesDoNotHideStalledScans(t *testing.T) {
	const valueBytes, frameBytes = 20_000, 90
	c, queueResponse := startScanTransfer(t)
	for range 10 {
		queueResponse(valueBytes)
		c.writtenBytes.Add(valueBytes + frameBytes)
	}
	require.True(t, c.scans.isStalled())
}

func TestBurstOfResponsesDoesNotStallTransferringConnection(t *testing.T) {
	c, queueResponse := startScanTransfer(t)
	runInterval := func(responseCount int, writtenBytes int64) (isStalled bool) {
		for range responseCount {
			queueResponse(15_000)
		}
		c.writtenBytes.Add(writtenBytes)
		return c.scans.isStalled()
	}
	for index, responseCount := range []int{100, 0, 100, 100, 0, 100, 100} {
		require.False(t, runInterval(responseCount, 500_000), "interval %d", index)
	}
	require.True(t, runInterval(100, 500_000), "third interval in a row with more queued than written bytes")
	require.False(t, runInterval(0, 500_000))
	require.True(t, runInterval(100, 0), "burst without written bytes")
}
