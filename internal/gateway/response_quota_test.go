package gateway

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/stats"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/util/quota"
)

type largeValueService struct {
	gatewayapi.UnimplementedGatewayServer
}

func (largeValueService) Get(context.Context, *gatewayapi.GetRequest) (*gatewayapi.GetResponse, error) {
	return &gatewayapi.GetResponse{Value: make([]byte, 1<<20)}, nil
}

// headerCanceller cancels a call between the headers and the message of its response.
type headerCanceller struct {
	stats.Handler
	cancel context.CancelFunc
}

func (h headerCanceller) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if _, isHeader := event.(*stats.OutHeader); isHeader {
		h.cancel()
		<-ctx.Done()
		time.Sleep(50 * time.Millisecond) // gRPC removes the stream just after it ends ctx.
	}
}

func TestCallThatIsCancelledDuringItsResponseReturnsItsQuota(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer(Config{})
	server.limits.responses = quota.NewPool(1, 1)
	server.grpc = grpc.NewServer(append(Config{}.listServerOptions(), grpc.StatsHandler(headerCanceller{cancellationWatcher{}, cancel}))...)
	server.grpc.RegisterService(interceptRequests(gatewayapi.Gateway_ServiceDesc, meterRequest), largeValueService{})
	go func() { _ = server.Serve(listener) }() // Stop ends it.
	defer server.Stop(0)

	caller := &blockedGateway{T: t, ctx: ctx, address: listener.Addr().String()}
	require.ErrorContains(t, caller.callGet(caller.dialGateway(), []byte("key")), "canceled")
	require.Eventually(t, func() bool { return !server.limits.responses.IsFull() }, 20*time.Second, time.Millisecond)
}
