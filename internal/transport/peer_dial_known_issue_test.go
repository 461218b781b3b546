package transport

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Expected to fail: a dial must not be discarded before a peer with a tolerated round trip can answer it.
func TestKnownIssueDialsOfDistantPeerTimeOutForSeconds(t *testing.T) {
	const roundTrip = 3 * time.Second
	var discardedDuration time.Duration
	for dialer := (peerDialer{}); peerConnectTimeout+dialer.extraTimeout < roundTrip; {
		timeout := peerConnectTimeout + dialer.extraTimeout
		discardedDuration += timeout
		dialer = dialer.adaptTimeout(timeout, os.ErrDeadlineExceeded)
	}
	require.Greater(t, discardedDuration, roundTrip)
}
