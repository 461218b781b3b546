package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/api"
)

// isInteractive reports whether the kernel would let an answer carry the acknowledgement of the next input of conn.
func isInteractive(t *testing.T, conn *Conn) bool {
	var isQuick int
	var err error
	require.NoError(t, conn.socket.raw.Control(func(descriptor uintptr) {
		isQuick, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK)
	}))
	require.NoError(t, err)
	return isQuick == 0
}

// waitForSilence leaves both ends as a delayed acknowledgement does.
func waitForSilence(client, server *Conn) {
	time.Sleep(2 * sparseInterval)
	client.socket.setQuickAcknowledgement(true)
	server.socket.setQuickAcknowledgement(true)
}

func TestRequestAfterSilenceMakesClientInteractive(t *testing.T) {
	client, server := connectPair(t, nil)
	waitForSilence(client, server)
	require.False(t, isInteractive(t, client))
	client.Send(&api.Request{Id: 1})
	client.Flush()
	require.True(t, isInteractive(t, client))
}

func TestUnansweredRequestLeavesSparseConnectionInteractive(t *testing.T) {
	client, server := connectPair(t, nil)
	waitForSilence(client, server)
	client.Send(&api.Request{})
	client.Flush()
	require.NoError(t, server.Receive(&api.Request{}))
	require.False(t, isInteractive(t, server))
	server.AcknowledgeIfSparse()
	require.True(t, isInteractive(t, server))
}
