package platform

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/transport"
)

func TestSilentConnectionIsReplacedAcrossShortCalls(t *testing.T) {
	t.Parallel()
	var silent atomic.Pointer[transport.Conn]
	address := startNode(t, func(conn *transport.Conn, request *api.Request) {
		if silent.CompareAndSwap(nil, conn); conn != silent.Load() {
			echoPartitionID(conn, request)
		}
	})
	network := newNetwork(nil)
	defer network.Close()
	require.Eventually(t, func() bool {
		mailbox := network.NewMailbox()
		defer mailbox.Close()
		mailbox.Send(address, 1, &api.Request{})
		delivery, _ := mailbox.Receive(t.Context(), 200*time.Millisecond)
		return delivery.Response != nil
	}, testTimeout, 300*time.Millisecond)
}

func TestConnectionWithWaitingRequestStaysOpen(t *testing.T) {
	t.Parallel()
	address := startNode(t, func(conn *transport.Conn, request *api.Request) {
		if request.GetGetRoutes() != nil {
			echoPartitionID(conn, request)
		} else {
			time.AfterFunc(12*time.Second, func() { echoPartitionID(conn, request) })
		}
	})
	network := newNetwork(nil)
	defer network.Close()
	mailbox := network.NewMailbox()
	defer mailbox.Close()
	mailbox.Send(address, 1, &api.Request{PartitionId: 7})
	delivery, _ := mailbox.Receive(t.Context(), testTimeout)
	require.NoError(t, delivery.Err)
	require.Equal(t, uint64(7), delivery.Response.GetEpoch())
}
