package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/internal/base/env"
)

// A dial that times out drops its message.
func TestFirstDataDialAllowsForRoundTripOfControlLink(t *testing.T) {
	const handshakeDelay, connectDelay = 3 * time.Second, peerConnectTimeout + 200*time.Millisecond
	t.Parallel()
	sender, receiver, listener := startNode(t, 1, 1, NetworkOptions{}), startNode(t, 2, 1, NetworkOptions{}), newListener(t)
	sender.SetAddress(2, listener.Addr().String())
	sender.sendMessage(2, env.ClassControl, 1)
	time.Sleep(handshakeDelay)
	go receiver.serveListener(listener)
	receiver.expectMessage(t, 1, 1)

	raw, err := listener.SyscallConn()
	require.NoError(t, err)
	dropInput(t, raw)
	sender.sendMessage(2, env.ClassData, 2)
	time.Sleep(connectDelay)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	}))
	receiver.expectMessage(t, 1, 2)
}
