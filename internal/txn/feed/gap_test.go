package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

func TestPageReportsProposedGap(t *testing.T) {
	replica := servicetest.NewReplica(t)
	catalog := &api.FeedCatalog{Version: 1, Feeds: []*api.Feed{{Id: 1, Name: "all", State: api.FeedState_FEED_STATE_CREATING}}}
	s := NewService(replica.NewLeadership(), Dependencies{Cluster: replica, Registry: &Registry{}})
	startTimestamp := s.leader.GetClampedTime()
	replica.ApplyCommand(&logpb.Command{Body: &logpb.Command_SyncFeeds{SyncFeeds: &api.SyncFeeds{Catalog: catalog, MinClock: startTimestamp}}})
	position := &api.ChangePosition{Timestamp: startTimestamp + 1}
	readPage := func() *api.ChangePage {
		return s.openRead(&api.ReadChanges{FeedId: 1, Queries: []*api.ChangeQuery{{PartitionId: 1, Position: position}}})().ChangePages.Pages[0]
	}
	replica.Now += time.Minute
	replica.Environment.Loop.RunTurn()
	s.RecordGap()
	// This entry stands for one that the leader had proposed while it had no quorum.
	replica.ApplyCommand(&logpb.Command{Body: &logpb.Command_AdvanceClock{AdvanceClock: startTimestamp + int64(30*time.Second)}})
	page := readPage()
	require.Greater(t, page.NextPosition.Timestamp, position.Timestamp)
	require.NotNil(t, page.Gap)

	replica.RunPending()
	require.Equal(t, readPage().Gap.String(), page.Gap.String())
}
