package transport

import (
	"context"
	"net"
	"time"
)

// nextAddressDelay is how long an address of a name is tried alone.
const nextAddressDelay = 200 * time.Millisecond

// addressRace dials the addresses of one name.
type addressRace struct {
	connect connectFunction
	// startSession performs the handshake, and closes the connection on error.
	startSession func(context.Context, *net.TCPConn) (*session, error)
	// maxHandshakeCount bounds the concurrent handshakes.
	maxHandshakeCount int
}

type dialResult struct {
	session *session
	err     error
	// hasConnected marks an error of the handshake, which explains more than a failed connection.
	hasConnected bool
}

// dialAddresses returns the first session. It tries each further address after a failure, or after nextAddressDelay.
func (r addressRace) dialAddresses(ctx context.Context, addresses []string) (*session, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, decided, handshakes := make(chan dialResult), make(chan struct{}), make(chan struct{}, r.maxHandshakeCount)
	defer close(decided)
	var failure dialResult
	for pendingCount := 0; pendingCount > 0 || len(addresses) > 0; {
		var delay <-chan time.Time
		if len(addresses) > 0 {
			go func(address string) {
				result := r.dialAddress(ctx, address, handshakes)
				select {
				case results <- result:
				case <-decided:
					if result.err == nil {
						result.session.socket.Close()
					}
				}
			}(addresses[0])
			pendingCount, addresses, delay = pendingCount+1, addresses[1:], time.After(nextAddressDelay)
		}
		select {
		case <-delay:
		case result := <-results:
			if pendingCount--; result.err == nil {
				return result.session, nil
			} else if failure.err == nil || result.hasConnected && !failure.hasConnected {
				failure = result
			}
		}
	}
	return nil, failure.err
}

// dialAddress holds a slot of the semaphore handshakes during its handshake, and keeps it after a success.
func (r addressRace) dialAddress(ctx context.Context, address string, handshakes chan struct{}) dialResult {
	tcp, err := r.connect(ctx, "tcp", address)
	if err != nil {
		return dialResult{err: err}
	}
	select {
	case handshakes <- struct{}{}:
	case <-ctx.Done():
		tcp.Close()
		return dialResult{err: ctx.Err()}
	}
	started, err := r.startSession(ctx, tcp.(*net.TCPConn))
	if err != nil {
		<-handshakes
	}
	return dialResult{started, err, true}
}
