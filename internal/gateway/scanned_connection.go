package gateway

import (
	"bufio"
	"net"
	"slices"

	"google.golang.org/grpc/credentials"
)

// readBufferBytes is gRPC's default.
const readBufferBytes = 32 << 10

// scanningCredentials puts a scannedConnection between gRPC and TLS.
type scanningCredentials struct {
	credentials.TransportCredentials
}

func (c scanningCredentials) ServerHandshake(accepted net.Conn) (net.Conn, credentials.AuthInfo, error) {
	plaintext, authInfo, err := c.TransportCredentials.ServerHandshake(accepted)
	if err != nil {
		return nil, nil, err
	}
	return newScannedConnection(plaintext, &accepted.(*connection).requestProgress), authInfo, nil
}

// scannedConnection reports the HTTP/2 frames of a connection to progress, and inserts its pings.
type scannedConnection struct {
	net.Conn
	progress *requestProgress
	// reader replaces gRPC's read buffer, so the last frame of inbound is the one that gRPC is handling.
	reader  *bufio.Reader
	inbound frameScanner
	// writeSemaphore guards outbound and the order of the writes.
	writeSemaphore chan struct{}
	outbound       frameScanner
}

func newScannedConnection(plaintext net.Conn, progress *requestProgress) *scannedConnection {
	c := &scannedConnection{
		Conn: plaintext, progress: progress, reader: bufio.NewReaderSize(plaintext, readBufferBytes),
		inbound: frameScanner{prefaceBytes: clientPrefaceBytes}, writeSemaphore: make(chan struct{}, 1),
	}
	// An error of this write also fails gRPC's next read or write.
	progress.flushPing = func() { _, _ = c.Write(nil) }
	return c
}

func (c *scannedConnection) Read(data []byte) (int, error) {
	byteCount, err := c.reader.Read(data)
	for remainder, payloadBytes := data[:byteCount], 0; len(remainder) > 0; {
		if remainder, payloadBytes = c.inbound.scanFrame(remainder); payloadBytes > 0 || c.inbound.isComplete() {
			c.progress.recordInbound(&c.inbound, payloadBytes)
		}
	}
	return byteCount, err
}

// Write inserts a due ping at the first frame boundary.
func (c *scannedConnection) Write(data []byte) (int, error) {
	c.writeSemaphore <- struct{}{}
	defer func() { <-c.writeSemaphore }()
	output := data
	for remainder := data; ; {
		if c.outbound.isAtBoundary() {
			if ping := c.progress.takeDuePing(); ping != nil {
				output = slices.Concat(output[:len(output)-len(remainder)], ping, remainder)
			}
		}
		if len(remainder) == 0 {
			break
		}
		if remainder, _ = c.outbound.scanFrame(remainder); c.outbound.isComplete() && c.outbound.getType() == frameWindowUpdate {
			c.progress.recordWindowUpdate(c.outbound.getStreamID(), c.outbound.getWindowIncrement())
		}
	}
	if len(output) > 0 {
		if _, err := c.Conn.Write(output); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
