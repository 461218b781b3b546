package transport

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDialTimeoutFollowsRoundTrip(t *testing.T) {
	var dialer peerDialer
	for _, expected := range []time.Duration{2 * peerConnectTimeout, 4 * peerConnectTimeout, maxPeerConnectTimeout, maxPeerConnectTimeout} {
		dialer = dialer.adaptTimeout(peerConnectTimeout+dialer.extraTimeout, os.ErrDeadlineExceeded)
		require.Equal(t, expected, peerConnectTimeout+dialer.extraTimeout)
	}
	dialer = dialer.adaptTimeout(time.Second, nil)
	require.Equal(t, time.Second, dialer.extraTimeout)
	require.Equal(t, dialer, dialer.adaptTimeout(time.Millisecond, syscall.ECONNREFUSED))
}
