package gateway

import (
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	reflectionapi "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/test/bufconn"

	"github.com/handoffdb/handoffdb/api"
	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
)

// filteredConn writes only the frames for which isForwarded returns true.
type filteredConn struct {
	net.Conn
	isForwarded func(*frameScanner) bool
	scanner     frameScanner
	frame       []byte
}

func (c *filteredConn) Write(data []byte) (int, error) {
	for remainder := data; len(remainder) > 0; {
		isPreface, unscanned := c.scanner.prefaceBytes > 0, remainder
		remainder, _ = c.scanner.scanFrame(unscanned)
		if c.frame = append(c.frame, unscanned[:len(unscanned)-len(remainder)]...); !isPreface && !c.scanner.isComplete() {
			continue
		}
		if isPreface || c.isForwarded(&c.scanner) {
			if _, err := c.Conn.Write(c.frame); err != nil {
				return 0, err
			}
		}
		c.frame = nil
	}
	return len(data), nil
}

func runFilteredGateway(t *testing.T, isForwarded func(*frameScanner) bool, body func(g *throttledGateway)) {
	runGatewayWithLink(t, testLinkBufferBytes, func(conn net.Conn) net.Conn {
		return &filteredConn{Conn: conn, isForwarded: isForwarded, scanner: frameScanner{prefaceBytes: clientPrefaceBytes}}
	}, body)
}

// slowUplinkConn writes into a buffer, which reaches the gateway at a limited rate.
type slowUplinkConn struct {
	net.Conn
	buffer net.Conn
}

func newSlowUplinkConn(conn net.Conn, bufferBytes, bytesPerSecond int) net.Conn {
	listener := bufconn.Listen(bufferBytes)
	go func() {
		buffer, _ := listener.Accept() // The listener stays open.
		defer buffer.Close()
		_, _ = io.CopyBuffer(conn, struct{ io.Reader }{throttledConn{buffer, bytesPerSecond}}, make([]byte, 1400)) // Close ends it.
	}()
	buffer, _ := listener.Dial()
	return slowUplinkConn{conn, buffer}
}

func (c slowUplinkConn) Write(data []byte) (int, error) { return c.buffer.Write(data) }

func (c slowUplinkConn) Close() error {
	c.buffer.Close()
	return c.Conn.Close()
}

func TestOtherRequestsDoNotHidePartialRequest(t *testing.T) {
	const frameBytes = 16 << 10
	for name, frameCount := range map[string]int{"within the first window": 1, "at its end": streamWindowBytes / frameBytes, "beyond it": 20} {
		t.Run(name, func(t *testing.T) {
			runFilteredGateway(t, func(frame *frameScanner) bool {
				if frame.getType() != frameData || frame.getStreamID() != 1 {
					return true
				}
				frameCount--
				return frameCount >= 0
			}, func(g *throttledGateway) {
				g.limits.requests.NewAccount().Charge(gatewayQuotaBytes - api.MaxRequestBytes)
				g.startGet(testPageBytes, time.Hour)
				synctest.Wait()
				require.True(g, g.isClosedDuringRequests(4, 2*minProgressBytes))
			})
		})
	}
}

func TestCallerWithoutPingAcknowledgmentDoesNotHideUnsentRequest(t *testing.T) {
	runFilteredGateway(t, func(frame *frameScanner) bool { return frame.getType() != framePing }, func(g *throttledGateway) {
		g.startUnsentRequest()
		require.False(g, g.isClosedDuringRequests(connectionWindowBytes/streamWindowBytes, streamWindowBytes))
		require.True(g, g.isClosedDuringRequests(5, streamWindowBytes))
	})
}

func TestRequestsOfOneStreamDoNotHideUnsentRequest(t *testing.T) {
	runThrottledGateway(t, 2<<20, func(g *throttledGateway) {
		g.startUnsentRequest()
		stream, err := reflectionapi.NewServerReflectionClient(g.conn).ServerReflectionInfo(g.Context())
		require.NoError(g, err)
		for range 5 {
			require.NoError(g, stream.Send(&reflectionapi.ServerReflectionRequest{
				MessageRequest: &reflectionapi.ServerReflectionRequest_ListServices{ListServices: string(make([]byte, 2*minProgressBytes))},
			}))
			if g.isClosedWithin(1) {
				return
			}
		}
		require.Fail(g, "the connection is open after 5 stall checks")
	})
}

func TestOvertakenRequestIsNotStalledUnlessPoolIsFull(t *testing.T) {
	runThrottledGateway(t, 2<<20, func(g *throttledGateway) {
		_, err := g.conn.NewStream(g.Context(), &grpc.StreamDesc{}, gatewayapi.Gateway_Get_FullMethodName)
		require.NoError(g, err)
		require.False(g, g.isClosedDuringRequests(10, 2*minProgressBytes))
		g.limits.requests.NewAccount().Charge(gatewayQuotaBytes)
		require.True(g, g.isClosedDuringRequests(3, 2*minProgressBytes))
	})
}

func TestSlowRequestIsNotStalled(t *testing.T) {
	// The large request waits for seconds behind a burst: for its turn, and in the buffer after its window update.
	for name, bufferBytes := range map[string]int{"small buffer": testLinkBufferBytes, "large buffer": 500_000} {
		t.Run(name, func(t *testing.T) {
			runGatewayWithLink(t, testLinkBufferBytes, func(conn net.Conn) net.Conn {
				return newSlowUplinkConn(conn, bufferBytes, 50_000)
			}, func(g *throttledGateway) {
				g.limits.requests.NewAccount().Charge(gatewayQuotaBytes - api.MaxRequestBytes)
				g.startGet(largeRequestBytes, time.Hour)
				synctest.Wait()
				for range 40 {
					g.startGet(40_000, time.Hour)
				}
				for range 30 {
					g.startGet(15_000, time.Hour)
					require.False(g, g.isClosedWithin(2))
				}
				require.True(g, g.limits.requests.IsFull())
			})
		})
	}
}

func TestRequestWithoutWindowIsNotStalled(t *testing.T) {
	p := &requestProgress{flushPing: func() {}}
	stream := &requestStream{pool: newLimits().requests, windowBytes: streamWindowBytes}
	stream.pool.NewAccount().Charge(gatewayQuotaBytes)
	p.streamsByID, p.lastStreamID = map[uint32]*requestStream{1: stream}, 1
	isStalledAfterLaterRequest := func() bool {
		p.takeDuePing()
		p.acknowledgePing()
		p.lastStreamID += 2
		p.recordData(p.lastStreamID, 1)
		return p.isStalled()
	}
	p.recordData(1, streamWindowBytes)
	for range 5 {
		require.False(t, isStalledAfterLaterRequest(), "stalled before the window update")
	}
	p.recordWindowUpdate(1, streamWindowBytes)
	require.False(t, isStalledAfterLaterRequest(), "stalled before a ping has followed the window update")
	require.True(t, isStalledAfterLaterRequest())
}

// recordingConn collects what is written.
type recordingConn struct {
	net.Conn
	written []byte
}

func (c *recordingConn) Write(data []byte) (int, error) {
	c.written = append(c.written, data...)
	return len(data), nil
}

func TestPingIsInsertedAtNextFrameBoundary(t *testing.T) {
	newFrame := func(frameType, flags, payloadBytes byte) []byte {
		return append([]byte{0, 0, payloadBytes, frameType, flags, 0, 0, 0, 1}, make([]byte, payloadBytes)...)
	}
	headerBlock := slices.Concat(newFrame(frameHeaders, 0, 3), newFrame(frameContinuation, 0, 0), newFrame(frameContinuation, flagEndHeaders, 2))
	units := [][]byte{newFrame(frameData, 0, 30), headerBlock, newFrame(frameData, flagEndStream, 0), newFrame(frameWindowUpdate, 0, 4)}
	data, boundary := slices.Concat(units...), 0
	for offset := 1; offset <= len(data); offset++ {
		if offset > boundary {
			boundary, units = boundary+len(units[0]), units[1:]
		}
		output, progress := &recordingConn{}, &requestProgress{}
		conn := newScannedConnection(output, progress)
		_, err := conn.Write(data[:offset])
		require.NoError(t, err)
		progress.requestedPing++
		progress.flushPing()
		byteCount, err := conn.Write(data[offset:])
		require.NoError(t, err)
		require.Equal(t, len(data)-offset, byteCount)
		require.Equal(t, slices.Concat(data[:boundary], encodePing(1), data[boundary:]), output.written, "ping requested at offset %d", offset)
	}
}
