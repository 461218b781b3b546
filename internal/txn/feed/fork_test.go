package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

// forkTest is the leader, node 1, of three voters with the feed of an archive.
type forkTest struct {
	*servicetest.Replica
	service        *Service
	startTimestamp int64
}

func newForkTest(t *testing.T) *forkTest {
	f := &forkTest{Replica: servicetest.NewReplica(t)}
	f.Partition.State.Partition.Voters, f.startTimestamp = []uint64{1, 2, 3}, f.GetWallTime()
	catalog := &api.FeedCatalog{Version: 1, Feeds: []*api.Feed{{Id: 1, Name: api.ArchiveFeedPrefix + "test", State: api.FeedState_FEED_STATE_CREATING}}}
	f.ApplyCommand(&logpb.Command{Body: &logpb.Command_SyncFeeds{SyncFeeds: &api.SyncFeeds{Catalog: catalog, MinClock: f.startTimestamp}}})
	f.startLeadership()
	f.applyCheckpoint()
	return f
}

func (f *forkTest) startLeadership() {
	f.service = NewService(f.NewLeadership(), Dependencies{Cluster: f.Replica, Restarts: f.Replica, Registry: &Registry{}})
	f.service.RecordForkAtStart()
}

func (f *forkTest) advanceTime(duration time.Duration) {
	f.Now += duration
	f.Environment.Loop.RunTurn()
}

// applyCheckpoint lets one second pass, and advances the clock as a poll does.
func (f *forkTest) applyCheckpoint() {
	f.advanceTime(time.Second)
	f.ApplyCommand(f.service.planCheckpoint(1, f.GetWallTime()))
}

func (f *forkTest) restartNodes(nodeIDs ...uint64) {
	for _, nodeID := range nodeIDs {
		f.RecoveryCounts = append(f.RecoveryCounts, &api.ReplicaProgress{NodeId: nodeID, RecoveryCount: 1})
		f.service.HandlePeerRecovery()
	}
}

func (f *forkTest) readPage() *api.ChangePage {
	query := &api.ChangeQuery{PartitionId: 1, Position: &api.ChangePosition{Timestamp: f.startTimestamp + 1}}
	return f.service.openRead(&api.ReadChanges{FeedId: 1, Queries: []*api.ChangeQuery{query}})().ChangePages.Pages[0]
}

func TestPageReportsProposedFork(t *testing.T) {
	f := newForkTest(t)
	f.restartNodes(2, 3)
	page := f.readPage()
	require.True(t, page.Fork.IsUnchecked())
	f.RunPending()
	require.Equal(t, page.Fork.String(), f.readPage().Fork.String())
}

// The survivor commits the entries that it has proposed during the lost period, and fails before any fork.
func TestForkOfNextLeaderPrecedesEntriesOfSurvivor(t *testing.T) {
	f := newForkTest(t)
	lastSharedTimestamp := f.Partition.State.Clock
	f.advanceTime(time.Minute)
	proposed := f.service.planCheckpoint(1, f.GetWallTime())
	f.restartNodes(2, 3)
	f.ApplyCommand(proposed)
	f.startLeadership()
	f.RunPending()
	require.Equal(t, lastSharedTimestamp, f.readPage().Fork.GetUncheckedAfter())
}

func TestPagesAndCheckpointsWaitForQuorumAfterRestart(t *testing.T) {
	for name, testCase := range map[string]struct {
		settle     func(*forkTest)
		expectFork bool
	}{
		"the other follower answers":  {func(f *forkTest) { f.IsQuorumRunning = true }, false},
		"the other follower restarts": {func(f *forkTest) { f.restartNodes(3) }, true},
		"the other follower is down":  {func(f *forkTest) { f.advanceTime(quorumTimeout) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newForkTest(t)
			heldTimestamp := f.Partition.State.Clock
			f.restartNodes(2)
			f.applyCheckpoint()
			f.applyCheckpoint()
			page := f.readPage()
			require.Nil(t, page.Fork)
			require.Equal(t, heldTimestamp+1, page.NextPosition.Timestamp)

			testCase.settle(f)
			page = f.readPage()
			require.Equal(t, f.Partition.State.Clock+1, page.NextPosition.Timestamp)
			if require.Equal(t, testCase.expectFork, page.Fork.IsUnchecked()); testCase.expectFork {
				require.Equal(t, heldTimestamp, page.Fork.UncheckedAfter)
			}
		})
	}
}

func TestForkCheckWaitsForForkOfUnsettledRestart(t *testing.T) {
	f := newForkTest(t)
	f.restartNodes(2)
	checkForks := func() *api.Response {
		call := &servicetest.Call{Request: &api.Request{RangeGeneration: 1, Body: &api.Request_CheckForks{CheckForks: &api.CheckForks{FeedId: 1}}}}
		f.service.HandleCall(call)
		f.RunPending()
		return call.Response
	}
	require.Equal(t, api.ErrorCode_ERROR_CODE_OVERLOADED, checkForks().GetError().GetCode())
	require.True(t, checkForks().Fork.IsUnchecked())
}
