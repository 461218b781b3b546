package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestLargeReadBehindSmallWaitingReadsDoesNotPauseConnection(t *testing.T) {
	// The small reads have about 40 KB together, and the large one 1 MiB.
	const smallReadCount, largeKeyCount = 1000, 256
	ctx, cluster, store := startWithLargeValue(t, 1)
	conn, lastID := dialNode(t, cluster.Nodes[0]), uint64(0)
	sendRequest := func(request *api.Request) {
		lastID++
		request.Id, request.PartitionId, request.RangeGeneration = lastID, 1, 1
		require.NoError(t, conn.Enqueue(request))
		conn.Flush()
	}
	sendRead := func(keys ...[]byte) { sendRequest(&api.Request{Body: &api.Request_Read{Read: &api.Read{Keys: keys}}}) }
	// The connection reads no response, so another client checks that the node has executed the put.
	requirePut := func(suffix string) {
		key := string(largeKey) + suffix
		id := api.NewTransactionTag(store.GetClusterIdentity()).Mark(api.NewTransactionID(time.Now().UnixNano(), lastID, 1))
		sendRequest(&api.Request{Body: &api.Request_Commit{Commit: &api.Commit{
			Header: &api.TransactionHeader{Id: id[:], Sequence: 1, TimeoutMs: api.ConvertToMilliseconds(time.Minute)}, Participants: []uint64{1},
			Mutations: []*api.Mutation{{Kind: api.MutationKind_MUTATION_KIND_PUT, Key: []byte(key)}},
		}}})
		require.Eventually(t, func() bool {
			_, found, err := store.Get(ctx, []byte(key))
			return err == nil && found
		}, 20*time.Second, 10*time.Millisecond, "put of %q", key)
	}
	for range smallReadCount {
		sendRead(largeKey)
	}
	requirePut("after small reads")
	var keys [][]byte
	for range largeKeyCount {
		keys = append(keys, make([]byte, api.MaxKeyBytes))
	}
	sendRead(keys...)
	requirePut("after the large read")
}
