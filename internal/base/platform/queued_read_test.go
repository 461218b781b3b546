package platform

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/transport"
)

func TestReadBehindLargeResultsIsNotSentAgain(t *testing.T) {
	// The node answers read 1 at once, and read 2 when another request follows it.
	address := startNode(t, func(conn *transport.Conn, request *api.Request) {
		switch base := conn.GetRequestIDBase(); request.Id - base {
		case 1:
			conn.Send(&api.Response{Id: base + 1, Result: &api.ReadResult{ResumeKey: make([]byte, api.LargeMessageBytes)}})
		case 3:
			conn.Send(&api.Response{Id: base + 2, Epoch: request.PartitionId})
		}
		conn.Flush()
	})
	network := newNetwork(nil)
	defer network.Close()
	mailbox := network.NewMailbox()
	defer mailbox.Close()
	queued := &api.Request{PartitionId: 20, Body: &api.Request_Read{Read: &api.Read{}}}
	mailbox.Send(address, 1, &api.Request{PartitionId: 10})
	mailbox.Send(address, 2, queued)
	mailbox.Receive(t.Context(), testTimeout)
	mailbox.Send(address, 3, queued)
	mailbox.Send(address, 4, &api.Request{PartitionId: 30})
	delivery, _ := mailbox.Receive(t.Context(), testTimeout)
	require.Equal(t, uint64(3), delivery.Tag)
	require.Equal(t, uint64(30), delivery.Response.Epoch, "partition of the third request that the node received")
}
