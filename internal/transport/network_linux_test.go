package transport

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/internal/base/env"
)

// dropInput makes the kernel discard every packet for conn, without an answer.
func dropInput(t *testing.T, conn syscall.RawConn) {
	program := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	var err error
	require.NoError(t, conn.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program)
	}))
	if errors.Is(err, unix.EPERM) && unix.Geteuid() != 0 {
		t.Skip("this kernel lets only root attach a filter to a TCP socket")
	}
	require.NoError(t, err)
}

func TestSilentConnectionIsReplacedWithoutDisconnectReport(t *testing.T) {
	sender, receiver := startNode(t, 1, 1, NetworkOptions{}), startNode(t, 2, 1, NetworkOptions{})
	sender.SetAddress(2, receiver.getAddress())
	sender.sendMessage(2, env.ClassControl, 1)
	receiver.expectMessage(t, 1, 1)
	dropInput(t, receiver.getPeer(1).inbound[env.ClassControl].socket.raw)

	for deadline := time.Now().Add(testTimeout); len(receiver.messages) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("no new connection after %v", testTimeout)
		}
		sender.sendMessage(2, env.ClassControl, 2)
	}
	if len(sender.disconnects) > 0 {
		t.Error("a timeout was reported as a disconnect")
	}
}

// newListener returns a listener that supports dropInput, which one of Multipath TCP does not.
func newListener(t *testing.T) *net.TCPListener {
	config := net.ListenConfig{}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener.(*net.TCPListener)
}

func (n *testNode) serveListener(listener *net.TCPListener) {
	acceptor := &Acceptor{Local: n.options.Local}
	for tcp, err := listener.AcceptTCP(); err == nil; tcp, err = listener.AcceptTCP() {
		go func() {
			if conn, err := acceptor.Accept(n.ctx, tcp); err == nil {
				n.serveErrors <- n.Serve(conn)
			}
		}()
	}
}

// The dial fails, and drops the message, unless it repeats its SYN before peerConnectTimeout.
func TestDialThatBeganDuringCutDeliversItsMessages(t *testing.T) {
	sender, receiver, listener := startNode(t, 1, 1, NetworkOptions{}), startNode(t, 2, 1, NetworkOptions{}), newListener(t)
	go receiver.serveListener(listener)
	sender.SetAddress(2, listener.Addr().String())
	raw, err := listener.SyscallConn()
	require.NoError(t, err)
	dropInput(t, raw)
	sender.sendMessage(2, env.ClassControl, 1)
	time.Sleep(redialInterval)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	}))
	receiver.expectMessage(t, 1, 1)
}

// The first connection stands for one to a machine that lost power during the handshake.
func TestReturnOfPeerRestartsInterruptedHandshake(t *testing.T) {
	sender, returning, listener := startNode(t, 1, 1, NetworkOptions{}), startNode(t, 2, 1, NetworkOptions{}), newListener(t)
	sender.SetAddress(2, listener.Addr().String())
	sender.sendMessage(2, env.ClassData, 1)
	interrupted, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer interrupted.Close()
	go returning.serveListener(listener)

	returning.SetAddress(1, sender.getAddress())
	returning.sendMessage(1, env.ClassControl, 2)
	returning.expectMessage(t, 1, 1)
}

func TestReturnOfPeerEndsPauseAfterFailedDial(t *testing.T) {
	sender, returning, listener := startNode(t, 1, 1, NetworkOptions{}), startNode(t, 2, 1, NetworkOptions{}), newListener(t)
	sender.redialPause = time.Hour
	sender.SetAddress(2, listener.Addr().String())
	sender.sendMessage(2, env.ClassControl, 1)
	failed, err := listener.AcceptTCP()
	require.NoError(t, err)
	failed.Close()
	control := sender.GetSender(2, env.ClassControl).(*link)
	require.Eventually(t, func() bool {
		control.mutex.Lock()
		defer control.mutex.Unlock()
		return control.conn == nil
	}, testTimeout, time.Millisecond, "the dial has not failed")
	go returning.serveListener(listener)

	sender.sendMessage(2, env.ClassControl, 2)
	returning.SetAddress(1, sender.getAddress())
	returning.sendMessage(1, env.ClassControl, 3)
	returning.expectMessage(t, 1, 2)
}
