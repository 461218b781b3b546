package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/internal/env"
)

// dropInput makes the kernel discard every packet for conn, without an answer.
func dropInput(t *testing.T, conn *Conn) {
	program := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, conn.socket.raw.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program))
	}))
}

func TestSilentConnectionIsReplacedWithoutDisconnectReport(t *testing.T) {
	sender, receiver := startNode(t, 1, 1, NetworkOptions{}), startNode(t, 2, 1, NetworkOptions{})
	sender.SetAddress(2, receiver.getAddress())
	sender.sendMessage(2, env.ClassControl, 1)
	receiver.expectMessage(t, 1, 1)
	dropInput(t, receiver.getPeer(1).inbound[env.ClassControl])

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
