package gateway

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/transport/connlimit"
)

const (
	// The kernel doubles both buffer sizes, and resumes a write once a third of the send buffer is free.
	testSendBufferBytes, testReceiveBufferBytes = 200 << 10, 8 << 10
	// bytesPerCheck is less than that third, so gRPC frees no segment between some stall checks.
	bytesPerCheck = 64 << 10
)

// checkingConn runs a stall check whenever it has read bytesPerCheck, which models a slow link without a clock.
type checkingConn struct {
	net.Conn
	limiter        *connlimit.Limiter
	uncheckedBytes int
	// results receives whether each check closed the connection.
	results chan<- bool
	ctx     context.Context
}

func (c *checkingConn) Read(data []byte) (int, error) {
	if c.uncheckedBytes >= bytesPerCheck {
		c.uncheckedBytes = 0
		select {
		case c.results <- len(c.limiter.CloseStalled()) > 0:
		case <-c.ctx.Done():
		}
	}
	byteCount, err := c.Conn.Read(data)
	c.uncheckedBytes += byteCount
	return byteCount, err
}

func newBufferControl(option, byteCount int) func(string, string, syscall.RawConn) error {
	return func(_, _ string, socket syscall.RawConn) (err error) {
		if err := socket.Control(func(descriptor uintptr) {
			err = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, option, byteCount)
		}); err != nil {
			return err
		}
		return err
	}
}

// isClosedOverTCP reports whether one of checkCount stall checks closes a TCP connection with the calls of startCalls.
func isClosedOverTCP(t *testing.T, checkCount int, startCalls func(g *throttledGateway)) bool {
	g := newThrottledGateway(t)
	listener, err := (&net.ListenConfig{Control: newBufferControl(syscall.SO_SNDBUF, testSendBufferBytes)}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = g.Serve(g.limiter.WrapListener(listener)) }() // Stop ends it.
	results := make(chan bool)
	g.conn, err = grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(streamWindowBytes), grpc.WithStaticConnWindowSize(testPageBytes),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := (&net.Dialer{Control: newBufferControl(syscall.SO_RCVBUF, testReceiveBufferBytes)}).DialContext(ctx, "tcp", address)
			return &checkingConn{Conn: conn, limiter: g.limiter, results: results, ctx: t.Context()}, err
		}))
	require.NoError(t, err)
	g.caller = gatewayapi.NewGatewayClient(g.conn)
	t.Cleanup(func() {
		g.conn.Close()
		g.Stop(0)
		g.workers.Wait()
	})
	startCalls(g)
	for range checkCount {
		select {
		case isClosed := <-results:
			if isClosed {
				return true
			}
		case <-time.After(time.Minute):
			require.FailNow(t, "the caller has read less than bytesPerCheck in a minute")
		}
	}
	return false
}

func TestScanInSocketBufferIsNotStalled(t *testing.T) {
	require.False(t, isClosedOverTCP(t, 50, func(g *throttledGateway) { g.startScan(true) }))
}

func TestResponseInSocketBufferIsNotStalled(t *testing.T) {
	require.False(t, isClosedOverTCP(t, 50, func(g *throttledGateway) {
		g.limits.responses.NewAccount().Charge(gatewayQuotaBytes - 1)
		g.startGets(1, testPageBytes)
	}))
}

func TestResponsesInSocketBufferDoNotHideUnreadScan(t *testing.T) {
	require.True(t, isClosedOverTCP(t, 200, func(g *throttledGateway) {
		g.startScan(false)
		g.startGets(10, 50_000)
	}))
}
