package transport

import (
	"context"
	"net"
	"time"

	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// TCP doubles the interval of its retransmissions, so a socket notices the end of a cut only after
// up to the length of that cut. A client therefore also tries new sockets at a fixed interval.

const (
	// pathProbeInterval is the timeout of each such attempt. On a path with a longer round trip, they all fail.
	pathProbeInterval = 500 * time.Millisecond
	// minBackoffCount is the number of retransmissions, over at least 1.4 s, from which the next one is not awaited.
	minBackoffCount = 3
	// initialRetransmissionTimeout is how long a connection attempt is the only one.
	initialRetransmissionTimeout = time.Second
)

// IsBackingOff reports whether several retransmissions in a row are unacknowledged. The kernel of
// a paused or overloaded node still acknowledges. It is false on other systems than Linux.
func (c *Conn) IsBackingOff() bool { return c.readSendState().retransmissionCount >= minBackoffCount }

// IsLosingPackets is IsBackingOff from one retransmission earlier.
func (c *Conn) IsLosingPackets() bool {
	return c.readSendState().retransmissionCount >= minBackoffCount-1
}

// GetAcknowledgedBytes returns how many bytes the other end's kernel has received, or 0 on other systems than Linux.
func (c *Conn) GetAcknowledgedBytes() int64 { return c.readSendState().acknowledgedBytes }

// sendState is what the kernel reports about a socket's output.
type sendState struct {
	// retransmissionCount is the number of timeouts since the last acknowledgement.
	retransmissionCount int
	acknowledgedBytes   int64
}

func (c *Conn) readSendState() (state sendState) {
	_ = c.socket.raw.Control(func(descriptor uintptr) { state = getSendState(descriptor) }) // It fails once c is closed.
	return state
}

// WaitForPath reports whether a new connection to the same address has succeeded while c is
// backing off. It returns false once c has recovered or is closed, or ctx has ended.
func (c *Conn) WaitForPath(ctx context.Context) (hasReturned bool) {
	probe := probePath(ctx, c.socket.RemoteAddr().String(), c.IsBackingOff)
	if probe != nil {
		probe.Close()
	}
	return probe != nil && c.IsBackingOff()
}

// Reset closes c and discards its unacknowledged data, which the kernel would otherwise deliver seconds late.
func (c *Conn) Reset() {
	if tcp, isTCP := c.socket.Conn.(*net.TCPConn); isTCP {
		_ = tcp.SetLinger(0) // It fails once c is closed.
	}
	c.Abort()
}

// probePath returns a connection to address, or nil once isNeeded fails or ctx has ended.
func probePath(ctx context.Context, address string, isNeeded func() bool) net.Conn {
	for nextTime := time.Now(); wait.SleepUntil(ctx, nextTime) == nil && isNeeded(); {
		nextTime = time.Now().Add(pathProbeInterval)
		if tcp, err := newDialer(pathProbeInterval, clientUserTimeout).DialContext(ctx, "tcp", address); err == nil {
			return tcp
		}
	}
	return nil
}

// connectAsClient is a connectFunction. A successful probe takes the place of a pending attempt.
func connectAsClient(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probes := make(chan net.Conn, 1)
	timer := time.AfterFunc(initialRetransmissionTimeout, func() {
		probes <- probePath(ctx, address, func() bool { return true })
		cancel()
	})
	tcp, err := newDialer(handshakeTimeout, clientUserTimeout).DialContext(ctx, network, address)
	if timer.Stop() {
		return tcp, err
	}
	cancel()
	if probe := <-probes; probe != nil && err != nil {
		return probe, nil
	} else if probe != nil {
		probe.Close()
	}
	return tcp, err
}
