package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/transport"
)

func TestReplayedCommitIsDropped(t *testing.T) {
	cluster, key := startCluster(t, localcluster.Options{NodeCount: 1}), []byte{1}
	store, err := client.Connect(t.Context(), cluster.GetClientConfig())
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Put(t.Context(), key, []byte("0")))
	dialNode := func() *transport.Conn {
		conn, err := transport.Dial(t.Context(), cluster.Nodes[0].Address, transport.DialOptions{UsesRequestIDBase: true})
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	// Each commit has a new transaction ID, since a refused one leaves no record either.
	sendCommit := func(conn *transport.Conn, requestID uint64, delta int64) {
		id := api.NewTransactionID(time.Now().UnixNano(), uint64(delta), 1)
		conn.Send(&api.Request{Id: requestID, PartitionId: 1, RangeGeneration: 1, Body: &api.Request_Commit{Commit: &api.Commit{
			Header:       &api.TransactionHeader{Id: id[:], Sequence: 1, TimeoutMs: uint32(testTimeout.Milliseconds())},
			Participants: []uint64{1},
			Mutations:    []*api.Mutation{{Kind: api.MutationKind_MUTATION_KIND_ADD, Key: key, Delta: delta}},
		}}})
		conn.Flush()
	}
	requireCommit := func(conn *transport.Conn, requestID uint64, delta int64) {
		sendCommit(conn, requestID, delta)
		response := &api.Response{}
		require.NoError(t, conn.Receive(response))
		require.Equal(t, requestID, response.Id)
		require.True(t, response.Outcome.IsCommitted(), "response is {%v}", response)
	}
	first, second := dialNode(), dialNode()
	replayedID := first.GetRequestIDBase() + 1
	requireCommit(first, replayedID, 1)
	sendCommit(first, replayedID, 100)
	requireCommit(first, replayedID+1, 2)
	sendCommit(second, replayedID, 200)
	requireCommit(second, second.GetRequestIDBase()+2, 4)

	actual, _, err := store.Get(t.Context(), key)
	require.NoError(t, err)
	require.Equal(t, "7", string(actual))
}
