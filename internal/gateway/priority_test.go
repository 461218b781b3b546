package gateway

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/handoffdb/handoffdb/api"
	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
)

func TestPriorityHeaderReachesClient(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer(Config{GetClient: func(ctx context.Context) (*client.Client, error) {
		return nil, status.Errorf(codes.Unavailable, "called with priority %s", api.GetPriority(ctx))
	}})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop(0)
	connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	target := gatewayapi.NewGatewayClient(connection)

	for header, expected := range map[string]string{"batch": "with priority batch", "normal": "with priority normal", "low": `priority is "low"`} {
		ctx := metadata.AppendToOutgoingContext(t.Context(), PriorityHeader, header)
		_, err := target.Get(ctx, &gatewayapi.GetRequest{Key: []byte("a")})
		require.Equal(t, codes.Unavailable, status.Code(err))
		require.ErrorContains(t, err, expected)

		pages, err := target.Scan(ctx, &gatewayapi.ScanRequest{})
		require.NoError(t, err)
		_, err = pages.Recv()
		require.ErrorContains(t, err, expected)

		stream, err := target.Batch(ctx)
		require.NoError(t, err)
		// The stream fails as a whole if its first response needs the client.
		if _, err = stream.Recv(); err != nil {
			require.ErrorContains(t, err, expected)
			continue
		}
		require.NoError(t, stream.Send(newGetCalls(1)))
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Contains(t, response.Results[0].Message, expected)
		require.NoError(t, stream.CloseSend())
	}
}
