package platform

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/transport"
)

func TestRenewalAvoidsBusyConnection(t *testing.T) {
	largeRequest := &api.Request{Body: &api.Request_Read{Read: &api.Read{Keys: [][]byte{make([]byte, api.LargeMessageBytes)}}}}
	for _, testCase := range []struct {
		request      *api.Request
		requestCount int
		expected     bool
	}{{&api.Request{}, 1, false}, {&api.Request{}, busyPendingCount, true}, {largeRequest, 1, true}} {
		address, network := startNode(t, func(*transport.Conn, *api.Request) {}), newNetwork(nil)
		mailbox := network.NewMailbox()
		for range testCase.requestCount {
			mailbox.Send(address, 0, testCase.request)
		}
		renewal := &api.Request{Body: &api.Request_RenewLease{RenewLease: &api.RenewLease{}}}
		require.Equal(t, testCase.expected, network.selectConnection(address, renewal) != network.selectConnection(address, testCase.request))
		require.Equal(t, testCase.expected, renewal.GetRenewLease().UsesDedicatedConnection)
		mailbox.Close()
		network.Close()
	}
}
