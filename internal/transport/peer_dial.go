package transport

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/handoffdb/handoffdb/internal/util/wait"
)

const (
	// peerConnectTimeout is that of a first dial, which maxPeerConnectTimeout bounds for later ones.
	peerConnectTimeout, maxPeerConnectTimeout = 700 * time.Millisecond, 5 * time.Second
	// peerUserTimeout, plus two round trips, ends a connection before its retransmissions back
	// off to more than a second, so a healed network is in use again within one.
	peerUserTimeout = time.Second
)

// peerDialer adapts the timeout of a link's dials to its round trip.
type peerDialer struct {
	// extraTimeout is added to peerConnectTimeout.
	extraTimeout time.Duration
	// isControl permits a third descriptor, within the 8 that a peer's links may use.
	isControl bool
}

// adaptTimeout returns the dialer that follows a dial and handshake of duration. After a timeout, the
// round trip is unknown, so the next dial has maxPeerConnectTimeout.
func (d peerDialer) adaptTimeout(duration time.Duration, err error) peerDialer {
	if err == nil {
		d.extraTimeout = 0
		return d.allowRoundTrip(duration)
	} else if isTimeout(err) {
		return d.allowRoundTrip(maxPeerConnectTimeout)
	}
	return d
}

// allowRoundTrip returns a dialer whose extraTimeout is at least roundTrip, within maxPeerConnectTimeout.
func (d peerDialer) allowRoundTrip(roundTrip time.Duration) peerDialer {
	d.extraTimeout = min(max(d.extraTimeout, roundTrip), maxPeerConnectTimeout-peerConnectTimeout)
	return d
}

// dialTCP sets the connection's user timeout from the round trip of its dial.
func dialTCP(ctx context.Context, timeout time.Duration, network, address string) (net.Conn, error) {
	startTime := time.Now()
	conn, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	socket, err := conn.(*net.TCPConn).SyscallConn()
	if err == nil {
		err = SetUserTimeout(socket, peerUserTimeout+2*time.Since(startTime))
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// connectFunction opens a TCP connection, like net.Dialer.DialContext.
type connectFunction func(ctx context.Context, network, address string) (net.Conn, error)

// connectToPeer runs one attempt for the whole timeout, and beside it a series of attempts
// of redialInterval each. The kernel would repeat a lost SYN only after a second, and a returning
// peer cannot vote until it is connected. A control link's long dial has a second series, of
// peerConnectTimeout each, for a peer in another region. Each series holds one descriptor.
func (d peerDialer) connectToPeer(ctx context.Context, network, address string) (net.Conn, error) {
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
		reportResult(dialTCP(ctx, peerConnectTimeout+d.extraTimeout, network, address))
	}()
	// These failures decide nothing, since the round trip may exceed their timeout.
	repeatAttempts := func(timeout time.Duration) {
		for dialTime := time.Now(); wait.SleepUntil(ctx, dialTime.Add(timeout)) == nil; {
			dialTime = time.Now()
			if conn, err := dialTCP(ctx, timeout, network, address); err == nil {
				reportResult(conn, nil)
				return
			}
		}
	}
	go repeatAttempts(redialInterval)
	if d.isControl && d.extraTimeout >= peerConnectTimeout {
		go repeatAttempts(peerConnectTimeout)
	}
	first := <-results
	return first.conn, first.err
}
