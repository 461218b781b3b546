package transport

import (
	"context"
	"net"
	"time"
)

// connectFunction opens a TCP connection, like net.Dialer.DialContext.
type connectFunction func(ctx context.Context, network, address string) (net.Conn, error)

// connectToPeer starts another attempt every redialInterval until one of them ends, which
// the first does after peerConnectTimeout. The kernel would repeat a lost SYN only after a
// second, and a returning peer cannot vote until it is connected.
func connectToPeer(ctx context.Context, network, address string) (net.Conn, error) {
	type attempt struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticker := time.NewTicker(redialInterval)
	defer ticker.Stop()
	results, isDecided := make(chan attempt), make(chan struct{})
	defer close(isDecided)
	for {
		go func() {
			conn, err := newDialer(peerConnectTimeout, peerUserTimeout).DialContext(ctx, network, address)
			select {
			case results <- attempt{conn, err}:
			case <-isDecided:
				if err == nil {
					conn.Close()
				}
			}
		}()
		select {
		case first := <-results:
			return first.conn, first.err
		case <-ticker.C:
		}
	}
}
