package gateway

import "net"

// socketProgress is the state of a connection's outbound byte stream at the latest stall check.
// A socket's buffer can hold many seconds of a slow link, during which gRPC frees no segment.
type socketProgress struct {
	// writtenBytes includes a Write that is blocked.
	writtenBytes int64
	// deliveredBytes and previousDeliveredBytes have reached the caller by this check and by the one before.
	deliveredBytes, previousDeliveredBytes int64
}

// recordCheck leaves deliveredBytes unchanged unless socket is an open TCP connection.
func (p *socketProgress) recordCheck(socket net.Conn, writtenBytes int64) {
	p.writtenBytes, p.previousDeliveredBytes = writtenBytes, p.deliveredBytes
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
