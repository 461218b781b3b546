package gateway

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/handoffdb/handoffdb/internal/connlimit"
)

func TestSmallResponsesDoNotHideStalledScans(t *testing.T) {
	const valueBytes, frameBytes = 2 << 10, 80
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer caller.Close()
	limiter := connlimit.NewLimiter(1, nil)
	accepted, err := meteredListener{limiter.WrapListener(listener), newLimits(), t.Context()}.Accept()
	require.NoError(t, err)
	scans := accepted.(*connection).scans
	scans.Charge(gatewayQuotaBytes)
	scans.startCount.Add(1)
	ctx := peer.NewContext(t.Context(), &peer.Peer{LocalAddr: accepted.LocalAddr()})
	answerSmallCalls := func() {
		for range 100 {
			_, err := meterResponse(ctx, nil, &grpc.UnaryServerInfo{}, func(context.Context, any) (any, error) {
				return wrapperspb.Bytes(make([]byte, valueBytes)), nil
			})
			require.NoError(t, err)
			transferBytes(t, accepted, caller, valueBytes+frameBytes)
		}
	}
	for range 2 {
		answerSmallCalls()
		transferBytes(t, accepted, caller, 4*minProgressBytes)
		require.Empty(t, limiter.CloseStalled(), "connections closed during the transfer of a page")
	}
	answerSmallCalls()
	require.Len(t, limiter.CloseStalled(), 1, "connections closed after only small responses")
}
