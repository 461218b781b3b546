package gateway

import (
	"net"
	"sync/atomic"
)

// socketProgress is the state of a connection's outbound byte stream.
// A socket's buffer can hold many seconds of a slow link, during which gRPC frees no segment.
type socketProgress struct {
	// writtenBytes includes a Write that is blocked. It must be loaded after the progress that it
	// bounds, since gRPC can fill the socket's buffer during a stall check.
	writtenBytes atomic.Int64
	// deliveredBytes and previousDeliveredBytes have reached the caller by the latest stall check and by the one before.
	deliveredBytes, previousDeliveredBytes int64
}

// recordCheck leaves deliveredBytes unchanged unless socket is an open TCP connection.
func (p *socketProgress) recordCheck(socket net.Conn) {
	p.previousDeliveredBytes = p.deliveredBytes
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
		if deliveredBytes, err := readDeliveredBytes(tcpSocket); err == nil {
			p.deliveredBytes = deliveredBytes
		}
	}
}

// isDelivering reports whether minProgressBytes below endOffset have been delivered between the last two checks.
func (p *socketProgress) isDelivering(endOffset int64) bool {
	return min(p.deliveredBytes, endOffset)-p.previousDeliveredBytes >= minProgressBytes
}
