package platform

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/transport"
)

// dropPackets makes the kernel discard all packets that socket receives.
func dropPackets(t *testing.T, socket syscall.Conn) {
	raw, err := socket.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		program := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program)
	}))
	if errors.Is(err, unix.EPERM) && unix.Geteuid() != 0 {
		t.Skip("this kernel lets only root attach a filter to a TCP socket")
	}
	require.NoError(t, err)
}

func TestOnlyUnacknowledgedConnectionIsLosingPackets(t *testing.T) {
	t.Parallel()
	listener, network := listenOnLoopback(t), newNetwork(nil)
	defer network.Close()
	address, mailbox := listener.Addr().String(), network.NewMailbox()
	defer mailbox.Close()
	mailbox.Send(address, 1, &api.Request{})
	tcp, err := listener.AcceptTCP()
	require.NoError(t, err)
	conn, err := (&transport.Acceptor{Local: transport.Identity{ClusterID: "first"}}).Accept(t.Context(), tcp)
	require.NoError(t, err)
	defer conn.Close()
	isLosingPackets := func() bool { return network.IsLosingPackets(address) }
	require.Never(t, isLosingPackets, 1500*time.Millisecond, 50*time.Millisecond)

	dropPackets(t, tcp)
	// Without a listener, the connection is not replaced.
	require.NoError(t, listener.Close())
	mailbox.Send(address, 2, &api.Request{})
	require.Eventually(t, isLosingPackets, testTimeout, 50*time.Millisecond)
}

// The accepted socket stays cut, which stands for a long interval until the next retransmission.
func TestRetransmittingConnectionIsReplacedOnceNewOneSucceeds(t *testing.T) {
	t.Parallel()
	listener, network := listenOnLoopback(t), newNetwork(nil)
	defer network.Close()
	mailbox := network.NewMailbox()
	defer mailbox.Close()
	mailbox.Send(listener.Addr().String(), 1, &api.Request{})
	tcp, err := listener.AcceptTCP()
	require.NoError(t, err)
	conn, err := (&transport.Acceptor{Local: transport.Identity{ClusterID: "first"}}).Accept(t.Context(), tcp)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.Receive(&api.Request{}))

	dropPackets(t, tcp)
	mailbox.Send(listener.Addr().String(), 2, &api.Request{})
	delivery, _ := mailbox.Receive(t.Context(), testTimeout)
	require.ErrorContains(t, delivery.Err, "replaced after a cut")
}

func TestDialDuringCutEndsSoonAfterIt(t *testing.T) {
	t.Parallel()
	// Linux repeats the first packet after 7 s, and next after the timeout of the dial.
	const cutDuration = 7500 * time.Millisecond
	listener := listenOnLoopback(t)
	dropPackets(t, listener)
	go transport.Dial(t.Context(), listener.Addr().String(), transport.DialOptions{}) //nolint:errcheck // The test ends the handshake.
	time.Sleep(cutDuration)
	raw, err := listener.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	}))
	require.NoError(t, listener.SetDeadline(time.Now().Add(testTimeout)))

	tcp, err := listener.Accept()
	require.NoError(t, err)
	tcp.Close()
}
