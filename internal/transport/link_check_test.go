package transport

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestFailedDataDialsEndControlConnection(t *testing.T) {
	sender, receiver := startNode(t, 1, 1, NetworkOptions{}), startNode(t, 2, 1, NetworkOptions{})
	sender.SetAddress(2, receiver.getAddress())
	sender.sendMessage(2, env.ClassControl, 1)
	receiver.expectMessage(t, 1, 1)
	receiver.listener.Close()
	require.Eventually(t, func() bool {
		sender.sendMessage(2, env.ClassData, 2)
		sender.sendMessage(2, env.ClassControl, 3)
		return len(sender.disconnects) > 0
	}, testTimeout, redialInterval, "the control connection outlasts the failed dials")
}

func TestPaddingPrecedesPingAfterTimeout(t *testing.T) {
	for _, class := range []env.Class{env.ClassData, env.ClassControl} {
		sender, paddingSizes := startNode(t, 2, 1, NetworkOptions{}), make(chan int, 4096)
		listener := listen(t, &Acceptor{Local: testIdentity}, func(conn *Conn, err error) {
			for message := (&peerpb.PeerMessage{}); err == nil && conn.Receive(message) == nil; message.Reset() {
				paddingSizes <- len(message.GetPadding())
			}
		})
		sender.SetAddress(1, listener.Addr().String())
		for _, connected := range []env.Class{env.ClassData, env.ClassControl} {
			sender.sendMessage(1, connected, 1)
			require.Zero(t, receiveValue(t, paddingSizes))
		}
		failing := &sender.getPeer(1).links[class]
		failing.mutex.Lock()
		failing.conn.abort(os.NewSyscallError("read", syscall.ETIMEDOUT))
		failing.mutex.Unlock()
		require.Eventually(t, func() bool {
			sender.sendMessage(1, env.ClassControl, 2)
			return len(paddingSizes) > 0 && <-paddingSizes == paddingBytes
		}, testTimeout, time.Millisecond, "no padding follows a timeout of class %d", class)
	}
}
