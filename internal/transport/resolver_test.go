package transport

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowLookupOutlivesItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookupDuration = 5 * time.Second
		expected, failures := []string{"127.0.0.2"}, make(chan error, 3)
		failures <- nil
		failures <- &net.DNSError{IsTimeout: true}
		failures <- &net.DNSError{IsNotFound: true}
		close(failures)
		r := &resolver{lookUpHost: func(context.Context, string) ([]string, error) {
			time.Sleep(lookupDuration)
			if err := <-failures; err != nil {
				return nil, err
			}
			return expected, nil
		}}
		// Each call returns what the lookup before its own has left.
		for index, isResolved := range []bool{false, true, true, false} {
			ctx, cancel := context.WithTimeout(t.Context(), peerConnectTimeout)
			actual, err := r.resolveHost(ctx, "node.invalid")
			if cancel(); isResolved {
				require.Equal(t, expected, actual, "call %d", index)
			} else {
				require.ErrorContains(t, err, "lookup node.invalid", "call %d", index)
			}
			time.Sleep(lookupDuration)
		}
	})
}

func TestDialTriesEveryAddress(t *testing.T) {
	refusing, accepting, errRefused := newListener(t).Addr().String(), newListener(t).Addr().String(), errors.New("refused")
	expected := &session{}
	race := addressRace{
		maxHandshakeCount: 1,
		connect: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == "silent" {
				<-ctx.Done()
			}
			return net.Dial(network, address)
		},
		startSession: func(_ context.Context, tcp *net.TCPConn) (*session, error) {
			if tcp.Close(); tcp.RemoteAddr().String() == refusing {
				return nil, errRefused
			}
			return expected, nil
		},
	}
	actual, err := race.dialAddresses(t.Context(), []string{"silent", "malformed", refusing, accepting})
	require.NoError(t, err)
	require.Same(t, expected, actual)
	_, err = race.dialAddresses(t.Context(), []string{"malformed", refusing, "malformed"})
	require.ErrorIs(t, err, errRefused)
}
