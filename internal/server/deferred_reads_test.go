package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func TestNodeStopsReceivingLargeReadsWhoseResultsWait(t *testing.T) {
	// A request has 1 MiB. The silence exceeds the time for which an unanswered one keeps its reservation.
	const maxRequestCount, silenceDuration = 200, 3 * time.Second
	ctx, cluster, store := startWithLargeValue(t, 1)
	_, err := store.CreateNamedSnapshot(ctx, client.NamedSnapshotConfig{Name: "day"})
	require.NoError(t, err)
	conn := dialNode(t, cluster.Nodes[0])
	lookup := &api.Request{PartitionId: api.MetadataPartitionID, Body: &api.Request_GetSnapshots{GetSnapshots: &api.GetSnapshots{}}}
	snapshot := exchangeRequest(t, conn, lookup).SnapshotCatalog.Snapshots[0]
	read := &api.Read{SnapshotId: snapshot.Id, Timestamp: snapshot.Timestamp, Keys: [][]byte{largeKey}}
	for range 256 {
		read.Keys = append(read.Keys, make([]byte, api.MaxKeyBytes))
	}
	request := &api.Request{PartitionId: 1, RangeGeneration: 1, Body: &api.Request_Read{Read: read}}
	require.NotNil(t, exchangeRequest(t, conn, request).Result)

	for sendTime := time.Now(); time.Since(sendTime) < silenceDuration; time.Sleep(time.Millisecond) {
		if conn.GetBufferedBytes() == 0 {
			request.Id++
			require.NoError(t, conn.Enqueue(request))
			conn.Flush()
			sendTime = time.Now()
			require.Less(t, request.Id, uint64(maxRequestCount), "requests that the node has received")
		}
	}
}
