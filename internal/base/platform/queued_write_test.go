package platform

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/transport"
)

func TestLargeWriteIsSentAgainOnlyAfterNodeHasReadIt(t *testing.T) {
	// The node answers no commit, and any other request with the number of commits as the epoch.
	var commitCount uint64
	address := startNode(t, func(conn *transport.Conn, request *api.Request) {
		if request.GetCommit() != nil {
			commitCount++
			return
		}
		conn.Send(&api.Response{Id: request.Id, Epoch: commitCount})
		conn.Flush()
	})
	network := newNetwork(nil)
	defer network.Close()
	mailbox := network.NewMailbox()
	defer mailbox.Close()
	write := &api.Request{Body: &api.Request_Commit{Commit: &api.Commit{Mutations: []*api.Mutation{{Value: make([]byte, api.LargeMessageBytes)}}}}}
	for round := range uint64(2) {
		for tag := range uint64(3) {
			mailbox.Send(address, tag, write)
		}
		mailbox.Send(address, 3, &api.Request{})
		delivery, _ := mailbox.Receive(t.Context(), testTimeout)
		require.Equal(t, round+1, delivery.Response.GetEpoch(), "number of copies that the node received")
	}
}
