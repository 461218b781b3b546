package transport

import (
	"context"
	"net"
	"time"

	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// connectFunction opens a TCP connection, like net.Dialer.DialContext.
type connectFunction func(ctx context.Context, network, address string) (net.Conn, error)

// connectToPeer runs one attempt for peerConnectTimeout, and beside it a series of attempts
// of redialInterval each, so it holds two descriptors at most. The kernel would repeat a lost
// SYN only after a second, and a returning peer cannot vote until it is connected.
func connectToPeer(ctx context.Context, network, address string) (net.Conn, error) {
	type attempt struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, isDecided := make(chan attempt), make(chan struct{})
	defer close(isDecided)
	reportResult := func(conn net.Conn, err error) {
		select {
		case results <- attempt{conn, err}:
		case <-isDecided:
			if err == nil {
				conn.Close()
			}
		}
	}
	go func() {
		reportResult(newDialer(peerConnectTimeout, peerUserTimeout).DialContext(ctx, network, address))
	}()
	go func() {
		// These failures decide nothing, since the round trip may exceed their timeout.
		for dialTime := time.Now(); wait.SleepUntil(ctx, dialTime.Add(redialInterval)) == nil; {
			dialTime = time.Now()
			if conn, err := newDialer(redialInterval, peerUserTimeout).DialContext(ctx, network, address); err == nil {
				reportResult(conn, nil)
				return
			}
		}
	}()
	first := <-results
	return first.conn, first.err
}
