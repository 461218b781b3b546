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
	for _, expected := range []time.Duration{maxPeerConnectTimeout, maxPeerConnectTimeout} {
		dialer = dialer.adaptTimeout(peerConnectTimeout+dialer.extraTimeout, os.ErrDeadlineExceeded)
		require.Equal(t, expected, peerConnectTimeout+dialer.extraTimeout)
	}
	dialer = dialer.adaptTimeout(time.Second, nil)
	require.Equal(t, time.Second, dialer.extraTimeout)
	require.Equal(t, dialer, dialer.adaptTimeout(time.Millisecond, syscall.ECONNREFUSED))
}

func TestDistantPeerCostsOnlyFirstDial(t *testing.T) {
	const roundTrip = 3 * time.Second
	var discardedDuration time.Duration
	for dialer := (peerDialer{}); peerConnectTimeout+dialer.extraTimeout < roundTrip; {
		timeout := peerConnectTimeout + dialer.extraTimeout
		discardedDuration += timeout
		dialer = dialer.adaptTimeout(timeout, os.ErrDeadlineExceeded)
	}
	require.Equal(t, peerConnectTimeout, discardedDuration)
}
