package gateway

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/transport/connlimit"
	"github.com/handoffdb/handoffdb/internal/util/quota"
)

const (
	testPageBytes       = 1 << 20
	testLinkBufferBytes = 4 << 10
)

// sizedResponseService scans without end. A Get returns as many bytes as its key has, or an error for an empty key.
type sizedResponseService struct {
	gatewayapi.UnimplementedGatewayServer
}

func (sizedResponseService) Get(_ context.Context, request *gatewayapi.GetRequest) (*gatewayapi.GetResponse, error) {
	if len(request.Key) == 0 {
		return nil, status.Error(codes.FailedPrecondition, "the payment is declined")
	}
	return &gatewayapi.GetResponse{Value: request.Key}, nil
}

func (sizedResponseService) Scan(_ *gatewayapi.ScanRequest, stream grpc.ServerStreamingServer[gatewayapi.ScanResponse]) (err error) {
	for err == nil {
		err = stream.Send(&gatewayapi.ScanResponse{Rows: []*gatewayapi.Row{{Value: make([]byte, testPageBytes)}}})
	}
	return err
}

// throttledConn reads at bytesPerSecond.
type throttledConn struct {
	net.Conn
	bytesPerSecond int
}

func (c throttledConn) Read(data []byte) (int, error) {
	byteCount, err := c.Conn.Read(data)
	time.Sleep(time.Duration(byteCount) * time.Second / time.Duration(c.bytesPerSecond))
	return byteCount, err
}

// throttledGateway is a server with one caller, in simulated time. One scan fills its pool.
type throttledGateway struct {
	*testing.T
	*Server
	conn    *grpc.ClientConn
	caller  gatewayapi.GatewayClient
	limiter *connlimit.Limiter
	workers sync.WaitGroup
}

func newThrottledGateway(t *testing.T) *throttledGateway {
	g := &throttledGateway{T: t, Server: NewServer(Config{}), limiter: connlimit.NewLimiter(1, nil)}
	g.limits.scans = quota.NewPool(1, 1)
	g.grpc = grpc.NewServer(Config{}.listServerOptions()...)
	g.grpc.RegisterService(interceptRequests(gatewayapi.Gateway_ServiceDesc, meterRequest), sizedResponseService{})
	reflection.Register(auxiliaryRegistrar{g.grpc, func(c *connection) *share { return c.reflectionRequests }})
	return g
}

func runThrottledGateway(t *testing.T, bytesPerSecond int, body func(g *throttledGateway)) {
	runGatewayWithLink(t, testLinkBufferBytes, func(conn net.Conn) net.Conn { return throttledConn{conn, bytesPerSecond} }, body)
}

// runGatewayWithLink buffers bufferBytes in each direction, and passes the caller's end of the link through wrapConn.
func runGatewayWithLink(t *testing.T, bufferBytes int, wrapConn func(net.Conn) net.Conn, body func(g *throttledGateway)) {
	synctest.Test(t, func(t *testing.T) {
		g := newThrottledGateway(t)
		listener := bufconn.Listen(bufferBytes)
		go func() { _ = g.Serve(g.limiter.WrapListener(listener)) }() // Stop ends it.
		conn, err := grpc.NewClient("passthrough:///gateway", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithStaticStreamWindowSize(streamWindowBytes), grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
				conn, err := listener.DialContext(ctx)
				return wrapConn(conn), err
			}))
		require.NoError(t, err)
		g.conn, g.caller = conn, gatewayapi.NewGatewayClient(conn)
		defer func() {
			conn.Close()
			g.Stop(0)
			g.workers.Wait()
			time.Sleep(time.Minute) // Ends the last read.
		}()
		body(g)
	})
}

func (g *throttledGateway) startScan(isRead bool) {
	stream, err := g.caller.Scan(g.Context(), &gatewayapi.ScanRequest{})
	require.NoError(g, err)
	g.workers.Go(func() {
		for isRead && err == nil {
			_, err = stream.Recv()
		}
	})
}

// startGets keeps callCount calls in progress until the connection closes.
func (g *throttledGateway) startGets(callCount, valueBytes int) {
	for range callCount {
		g.workers.Go(func() {
			for err := error(nil); err == nil || status.Code(err) == codes.FailedPrecondition; time.Sleep(10 * time.Millisecond) {
				_, err = g.caller.Get(g.Context(), &gatewayapi.GetRequest{Key: make([]byte, valueBytes)})
			}
		})
	}
}

// isClosedWithin runs up to checkCount stall checks, a second apart.
func (g *throttledGateway) isClosedWithin(checkCount int) bool {
	for range checkCount {
		if time.Sleep(time.Second); len(g.limiter.CloseStalled()) > 0 {
			return true
		}
	}
	return false
}

func TestOtherResponsesDoNotHideUnreadScan(t *testing.T) {
	for name, valueBytes := range map[string]int{"errors": 0, "tiny": 1, "small": 2000, "large": 20_000} {
		t.Run(name, func(t *testing.T) {
			runThrottledGateway(t, 2<<20, func(g *throttledGateway) {
				g.startScan(false)
				g.startGets(10, valueBytes)
				require.True(g, g.isClosedWithin(3))
			})
		})
	}
}

func TestScanDoesNotHideUnreadResponse(t *testing.T) {
	runThrottledGateway(t, 2<<20, func(g *throttledGateway) {
		g.limits.responses.NewAccount().Charge(gatewayQuotaBytes - 1)
		stream, err := g.conn.NewStream(g.Context(), &grpc.StreamDesc{}, gatewayapi.Gateway_Get_FullMethodName)
		require.NoError(g, err)
		require.NoError(g, stream.SendMsg(&gatewayapi.GetRequest{Key: make([]byte, testPageBytes)}))
		g.startScan(true)
		require.True(g, g.isClosedWithin(4))
	})
}

func TestSlowScanIsNotStalled(t *testing.T) {
	// With other calls, a frame of the scan waits for several seconds behind one of each.
	for name, calls := range map[string]struct{ count, valueBytes int }{"alone": {}, "small responses": {40, 15_000}, "large responses": {40, 50_000}} {
		t.Run(name, func(t *testing.T) {
			runThrottledGateway(t, 100_000, func(g *throttledGateway) {
				g.startScan(true)
				g.startGets(calls.count, calls.valueBytes)
				require.False(g, g.isClosedWithin(60))
			})
		})
	}
}

func TestSlowResponseIsNotStalled(t *testing.T) {
	runThrottledGateway(t, 100_000, func(g *throttledGateway) {
		g.limits.responses.NewAccount().Charge(gatewayQuotaBytes - 1)
		g.startGets(1, testPageBytes)
		require.False(g, g.isClosedWithin(30))
	})
}
