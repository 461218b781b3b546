package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

// sendRead applies no proposal.
func (f *forkTest) sendRead(feedID uint64) {
	f.service.LimitTimestamp = func(timestamp int64) int64 { return timestamp }
	read := &api.ReadChanges{FeedId: feedID, Queries: []*api.ChangeQuery{{PartitionId: 1, Position: &api.ChangePosition{Timestamp: f.startTimestamp + 1}}}}
	f.service.HandleCall(&servicetest.Call{Request: &api.Request{Body: &api.Request_ReadChanges{ReadChanges: read}}})
}

func TestCheckpointIsLoggedDuringClockAdvanceOfOtherFeed(t *testing.T) {
	f := newForkTest(t)
	catalog := &api.FeedCatalog{Version: 2, Feeds: []*api.Feed{
		{Id: 1, Name: api.ArchiveFeedPrefix + "test", State: api.FeedState_FEED_STATE_CREATING},
		{Id: 2, Name: "all", State: api.FeedState_FEED_STATE_CREATING},
	}}
	f.ApplyCommand(&logpb.Command{Body: &logpb.Command_SyncFeeds{SyncFeeds: &api.SyncFeeds{Catalog: catalog}}})
	expected := f.Partition.State.Clock
	f.advanceTime(time.Second)
	f.sendRead(2)
	f.sendRead(1)
	f.RunPending()

	f.restartNodes(2, 3)
	require.Equal(t, expected, f.readPage().Fork.GetUncheckedAfter())
}

func TestLeaderWithoutQuorumProposesOneCheckpoint(t *testing.T) {
	f := newForkTest(t)
	f.advanceTime(time.Second)
	f.sendRead(1)
	require.Len(t, f.Pending, 1, "proposals")
	f.Now += time.Second
	f.sendRead(1)
	require.Nil(t, f.service.planCheckpoint(1, f.GetWallTime()))
}
