package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

func TestDeferredClockAdvanceIsExpeditedAfterItsDelay(t *testing.T) {
	replica := servicetest.NewReplica(t)
	catalog := &api.FeedCatalog{Version: 1, Feeds: []*api.Feed{{Id: 1, Name: "all", State: api.FeedState_FEED_STATE_CREATING}}}
	replica.ApplyCommand(&logpb.Command{Body: &logpb.Command_SyncFeeds{SyncFeeds: &api.SyncFeeds{Catalog: catalog}}})
	require.True(t, replica.Partition.Changes.HasFeed(1))
	s := NewService(replica.NewLeadership(), Dependencies{
		Cluster: replica, Registry: &Registry{}, LimitTimestamp: func(timestamp int64) int64 { return timestamp },
	})

	replica.DefersProposals = true
	read := &api.ReadChanges{FeedId: 1, Queries: []*api.ChangeQuery{{PartitionId: 1}}}
	s.HandleCall(&servicetest.Call{Request: &api.Request{Body: &api.Request_ReadChanges{ReadChanges: read}}})
	require.Len(t, replica.Pending, 1, "proposals")
	require.Zero(t, replica.ExpediteCount)

	replica.Now += maxAdvanceDelay
	replica.Environment.Loop.RunTurn()
	require.Equal(t, 1, replica.ExpediteCount)
}
