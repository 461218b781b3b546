package platform

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/transport"
)

// startHoldingProxy forwards the first passedBytes from address, and the others once resume is closed.
func startHoldingProxy(t *testing.T, address string, passedBytes int64, resume <-chan struct{}) string {
	listener := listenOnLoopback(t)
	go func() {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		defer client.Close()
		node, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		go func() {
			defer node.Close()
			_, _ = io.Copy(node, client)
		}()
		_, _ = io.CopyN(client, node, passedBytes)
		<-resume
		_, _ = io.Copy(client, node)
	}()
	return listener.Addr().String()
}

func TestReadIsNotSentAgainWhileItsResultArrives(t *testing.T) {
	const passedBytes = 4 * api.LargeMessageBytes
	for _, read := range []*api.Request{
		{Body: &api.Request_Read{Read: &api.Read{}}},
		{Body: &api.Request_Restore{Restore: &api.Restore{Step: &api.Restore_Read{Read: &api.RestoreRead{}}}}},
		{Body: &api.Request_ReadChanges{ReadChanges: &api.ReadChanges{}}},
	} {
		// The node answers a request without a body with the number of reads as the epoch.
		var readCount uint64
		resume := make(chan struct{})
		address := startHoldingProxy(t, startNode(t, func(conn *transport.Conn, request *api.Request) {
			response := &api.Response{Id: request.Id, Epoch: readCount}
			if request.Body != nil && request.GetGetRoutes() == nil {
				readCount++
				response.Result = &api.ReadResult{ResumeKey: make([]byte, 2*passedBytes)}
			}
			conn.Send(response)
			conn.Flush()
		}), passedBytes, resume)
		network := newNetwork(nil)
		defer network.Close()
		mailbox := network.NewMailbox()
		defer mailbox.Close()
		mailbox.Send(address, 1, read)
		c := network.getConnection(connectionKey{address: address})
		<-c.dialEnded
		require.Eventually(t, func() bool {
			readBytes, _ := c.conn.GetTransferredBytes()
			return readBytes == passedBytes
		}, testTimeout, time.Millisecond)
		mailbox.Send(address, 2, read)
		mailbox.Send(address, 3, &api.Request{})
		close(resume)
		delivery, _ := mailbox.Receive(t.Context(), testTimeout)
		require.Equal(t, uint64(2), delivery.Tag)
		delivery, _ = mailbox.Receive(t.Context(), testTimeout)
		require.Equal(t, uint64(1), delivery.Response.GetEpoch(), "number of reads that the node received")
	}
}
