package gateway

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/internal/transport/connlimit"
)

func TestWrappedConnectionHasUserTimeout(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer caller.Close()
	accepted, err := meteredListener{connlimit.NewLimiter(1, nil).WrapListener(listener), newLimits(), t.Context()}.Accept()
	require.NoError(t, err)
	socket, err := accepted.(*connection).socket.(*net.TCPConn).File()
	require.NoError(t, err)
	defer socket.Close()
	timeoutMs, err := unix.GetsockoptInt(int(socket.Fd()), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
	require.NoError(t, err)
	require.EqualValues(t, userTimeout.Milliseconds(), timeoutMs)
}
