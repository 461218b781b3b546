package platform

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/transport"
)

func TestPartOfLargeMessageIsProgress(t *testing.T) {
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
	require.NoError(t, conn.Receive(&api.Request{}))
	requireProgress := func(transfer func() error) {
		previous := network.GetProgress(address)
		require.NoError(t, transfer())
		require.Eventually(t, func() bool { return network.GetProgress(address) > previous }, testTimeout, time.Millisecond)
	}

	requireProgress(func() error {
		_, err := tcp.Write([]byte{0})
		return err
	})
	requireProgress(func() error {
		mailbox.Send(address, 2, &api.Request{Body: &api.Request_Read{Read: &api.Read{Keys: [][]byte{make([]byte, 1<<20)}}}})
		_, err := io.CopyN(io.Discard, tcp, 1<<19)
		return err
	})
}
