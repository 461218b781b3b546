package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/transport"
)

// Expected to fail: the node must drop the second copy, which would take effect if the first had been refused.
func TestKnownIssueCommitOfReleasedClientIsReplayedOnAnotherConnection(t *testing.T) {
	cluster, id := startCluster(t, localcluster.Options{NodeCount: 1}), api.NewTransactionID(time.Now().UnixNano(), 1, 1)
	request := &api.Request{Id: 1, PartitionId: 1, RangeGeneration: 1, Body: &api.Request_Commit{Commit: &api.Commit{
		Header:       &api.TransactionHeader{Id: id[:], Sequence: 1, TimeoutMs: uint32(testTimeout.Milliseconds())},
		Participants: []uint64{1},
		Mutations:    []*api.Mutation{{Key: []byte{1}}},
	}}}
	for range 2 {
		conn, err := transport.Dial(t.Context(), cluster.Nodes[0].Address, transport.DialOptions{})
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		defer time.AfterFunc(testTimeout, func() { conn.Close() }).Stop()
		conn.Send(request)
		conn.Flush()
		response := &api.Response{}
		require.NoError(t, conn.Receive(response), "once the replay is dropped, remove this known issue from the README")
		require.True(t, response.Outcome.IsCommitted(), "response is {%v}", response)
	}
}
