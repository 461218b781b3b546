package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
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

// newForkTestInFormat4 returns a leader that was elected after a restart, and has logged no checkpoint.
func newForkTestInFormat4(t *testing.T) *forkTest {
	f := newForkTest(t)
	f.Partition.State.ChangeLog.Feeds[0].CheckpointTimestamp = 0
	f.FormatVersion, f.RecoveryCounts = 4, []*api.ReplicaProgress{{NodeId: 1, RecoveryCount: 1}}
	f.startLeadership()
	return f
}

func (f *forkTest) advanceClock() {
	f.advanceTime(time.Second)
	f.ApplyCommand(&logpb.Command{Body: &logpb.Command_AdvanceClock{AdvanceClock: f.GetWallTime()}})
}

func TestPagesWaitForFormatVersionAfterRestart(t *testing.T) {
	f := newForkTestInFormat4(t)
	electionTimestamp := f.Partition.State.Clock
	f.advanceClock()
	f.restartNodes(2)
	require.Equal(t, electionTimestamp+1, f.readPage().NextPosition.Timestamp)

	f.FormatVersion = format.LatestVersion
	require.True(t, f.readPage().Fork.IsUnchecked())
	f.RunPending()
	require.Equal(t, electionTimestamp, f.readPage().Fork.GetUncheckedAfter())
}

func TestPagesWaitForFormatVersionOncePerLoop(t *testing.T) {
	f := newForkTestInFormat4(t)
	f.readPage()
	f.advanceTime(formatVersionTimeout)
	f.advanceClock()
	require.Equal(t, f.Partition.State.Clock+1, f.readPage().NextPosition.Timestamp)

	f.service = NewService(f.NewLeadership(), f.service.Dependencies)
	f.service.RecordForkAtStart()
	f.advanceClock()
	f.FormatVersion = format.LatestVersion
	page := f.readPage()
	require.Equal(t, f.Partition.State.Clock+1, page.NextPosition.Timestamp)
	require.Nil(t, page.Fork)
}

// newSurvivorWithoutCheckpoint has committed an entry of the lost period after the restart of both followers.
func newSurvivorWithoutCheckpoint(t *testing.T) (f *forkTest, lastSharedTimestamp int64) {
	f = newForkTest(t)
	f.Partition.State.ChangeLog.Feeds[0].CheckpointTimestamp, lastSharedTimestamp = 0, f.Partition.State.Clock
	f.restartNodes(2, 3)
	f.advanceClock()
	return f, lastSharedTimestamp
}

func TestForkBeforeFirstCheckpointPrecedesEntriesOfSurvivor(t *testing.T) {
	f, lastSharedTimestamp := newSurvivorWithoutCheckpoint(t)
	f.readPage()
	f.RunPending()
	require.Equal(t, lastSharedTimestamp, f.readPage().Fork.GetUncheckedAfter())
}

func TestKnownIssueForkBeforeFirstCheckpointFollowsEntriesOfFailedSurvivor(t *testing.T) {
	f, lastSharedTimestamp := newSurvivorWithoutCheckpoint(t)
	f.startLeadership()
	f.RunPending()
	require.Greater(t, f.readPage().Fork.GetUncheckedAfter(), lastSharedTimestamp, "once the issue is fixed, remove it from README.md")
}

// The history check takes a fork from before its feed for a rollback.
func TestForkDoesNotPrecedeFeedThatFollowsRestart(t *testing.T) {
	f, _ := newSurvivorWithoutCheckpoint(t)
	f.Partition.State.ChangeLog.Feeds[0].StartTimestamp = f.Partition.State.Clock
	f.readPage()
	f.RunPending()
	require.Equal(t, f.Partition.State.Clock, f.Partition.Changes.GetFork(1).GetUncheckedAfter())
}
