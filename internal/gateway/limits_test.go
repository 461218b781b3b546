package gateway

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
)

const (
	// testTimeout ends a test that hangs. It is not a speed target.
	testTimeout       = time.Minute
	largeRequestBytes = 4_000_000
)

// errReleased is the result of each call that has passed the limits.
var errReleased = status.Error(codes.NotFound, "the call was released")

// blockedGateway is a server whose admitted calls wait for release, as if for a lock.
type blockedGateway struct {
	*testing.T
	ctx           context.Context
	server        *Server
	address       string
	admittedCount atomic.Int64
	release       context.CancelFunc
	results       chan error
}

func startBlockedGateway(t *testing.T) *blockedGateway {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	blocking, release := context.WithCancel(ctx)
	g := &blockedGateway{T: t, ctx: ctx, address: listener.Addr().String(), release: release, results: make(chan error, maxCallCount)}
	server := NewServer(Config{GetClient: func(ctx context.Context) (*client.Client, error) {
		if method, _ := grpc.Method(ctx); method == gatewayapi.Gateway_Batch_FullMethodName {
			return &client.Client{}, nil
		}
		g.admittedCount.Add(1)
		select {
		case <-blocking.Done():
			return nil, errReleased
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}})
	g.server = server
	go func() { _ = server.Serve(listener) }() // Stop ends it.
	t.Cleanup(func() { server.Stop(0) })
	return g
}

func (g *blockedGateway) dialGateway() gatewayapi.GatewayClient {
	conn, err := grpc.NewClient(g.address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(g, err)
	g.Cleanup(func() { conn.Close() })
	return gatewayapi.NewGatewayClient(conn)
}

func (g *blockedGateway) callGet(target gatewayapi.GatewayClient, key []byte) error {
	_, err := target.Get(g.ctx, &gatewayapi.GetRequest{Key: key})
	return err
}

// startCalls sends callCount calls on each of connectionCount new connections.
func (g *blockedGateway) startCalls(connectionCount, callCount int, key []byte) {
	for range connectionCount {
		target := g.dialGateway()
		for range callCount {
			go func() { g.results <- g.callGet(target, key) }()
		}
	}
}

func (g *blockedGateway) waitForAdmissions(count int) {
	require.Eventually(g, func() bool { return g.admittedCount.Load() >= int64(count) }, testTimeout, time.Millisecond)
}

func requireRefusal(t *testing.T, err error, limit string) {
	t.Helper()
	require.Equal(t, codes.Unavailable, status.Code(err), "error is %v", err)
	require.ErrorContains(t, err, limit)
}

func TestCallBeyondLimitIsRefusedUntilOthersEnd(t *testing.T) {
	g := startBlockedGateway(t)
	g.startCalls(maxCallCount/maxStreamsPerConnection, maxStreamsPerConnection, nil)
	g.waitForAdmissions(maxCallCount)
	target := g.dialGateway()
	requireRefusal(t, g.callGet(target, nil), "16384")
	g.release()
	for range maxCallCount {
		require.ErrorIs(t, <-g.results, errReleased)
	}
	require.ErrorIs(t, g.callGet(target, nil), errReleased)
}

func TestLargeRequestsReturnTheirMemory(t *testing.T) {
	g := startBlockedGateway(t)
	g.release()
	target, key := g.dialGateway(), make([]byte, largeRequestBytes)
	for range 2 * gatewayQuotaBytes / largeRequestBytes {
		require.ErrorIs(t, g.callGet(target, key), errReleased)
	}
}

func TestWaitingLargeRequestsTakeBoundedMemoryAndAdmitSmallCalls(t *testing.T) {
	const connectionCount, callCount = 5, 16
	// Each of the two bounds may be exceeded by one request.
	const maxAdmittedCount = (gatewayQuotaBytes+maxOverdueBytes)/largeRequestBytes + 2
	g, key := startBlockedGateway(t), make([]byte, largeRequestBytes)
	g.startCalls(connectionCount, callCount, key)
	var refusedCount int
	for ; refusedCount < connectionCount*callCount-maxAdmittedCount; refusedCount++ {
		requireRefusal(t, <-g.results, "128 MiB")
	}
	require.Eventually(t, func() bool {
		return int(g.admittedCount.Load())+refusedCount+len(g.results) == connectionCount*callCount
	}, testTimeout, time.Millisecond)

	// A small call may be the commit that releases the lock.
	largeCount := int(g.admittedCount.Load())
	g.startCalls(1, 1, nil)
	g.waitForAdmissions(largeCount + 1)
	g.release()
	for releasedCount := 0; releasedCount <= largeCount; {
		if errors.Is(<-g.results, errReleased) {
			releasedCount++
		}
	}
	require.ErrorIs(t, g.callGet(g.dialGateway(), key), errReleased)
}
