package handoff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/partition/membership"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/partition/replication"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const leaderID, targetID, thirdID, testTerm, testChunkBytes = 1, 2, 3, 5, 100

// testNode is one loop of node leaderID, on a manual clock.
type testNode struct {
	now       time.Duration
	loop      *eventloop.Loop
	scheduler *Scheduler
	view      liveness.View
	leaders   []*testLeader
	takeOvers []*peerpb.TakeOver
}

func newTestNode() *testNode {
	healthy := liveness.Peer{IsReachable: true}
	n := &testNode{now: time.Second, view: liveness.View{leaderID: healthy, targetID: healthy, thirdID: healthy}}
	n.loop = eventloop.New(func() time.Duration { return n.now }, func() {})
	n.scheduler = NewScheduler(Config{
		NodeID: leaderID, LoopCount: 1, Loop: n.loop, Metrics: &metrics.Counters{},
		Send: func(_ uint64, _ env.Class, message *peerpb.PeerMessage) {
			n.takeOvers = append(n.takeOvers, message.GetTakeOver())
		},
		CountLeaders: func() map[uint64]int { return map[uint64]int{targetID: 2} },
		DrainWindow:  10 * time.Millisecond, ChunkBytes: testChunkBytes, StepBytes: 1 << 20, ReplicaLogBytes: 1 << 20,
	})
	n.scheduler.SetView(n.view)
	n.loop.RunTurn()
	return n
}

// runUntil runs a turn per millisecond. Targets apply the whole log before each, unless isSilent.
func (n *testNode) runUntil(t *testing.T, isDone func() bool) {
	t.Helper()
	for deadline := n.now + time.Minute; !isDone(); n.now += time.Millisecond {
		require.Less(t, n.now, deadline)
		n.loop.RunTurn()
		for _, l := range n.leaders {
			if index := l.log.GetLastIndex(); !l.isSilent {
				l.log.Commit = index
				l.followers.GetFollower(targetID).HandleResponse(replication.Response{Index: index, AppliedIndex: index}, n.now)
			}
			l.switcher.AdvanceSwitch()
		}
	}
}

// testLeader is a Source, and the Call that requests its switch.
type testLeader struct {
	replication.Source
	switcher     Switcher
	log          raftlog.Log
	followers    replication.Replicator
	transactions testTransactions
	isSilent     bool
	chunks       []*logpb.HandoffChunk
	campaignTerm uint64
	response     *api.Response
}

func (n *testNode) addLeader(chunkCount int) *testLeader {
	l := &testLeader{log: raftlog.Log{Term: testTerm}, transactions: testTransactions{chunkCount: chunkCount}}
	l.followers = replication.NewReplicator(l, &l.log, replication.NewWindows(1, 1), func() {})
	l.switcher = n.scheduler.NewSwitcher(l, Replica{Log: &l.log, LaggingVoters: &membership.LaggingVoters{}, Followers: &l.followers, Wake: func() {}, DispatchParked: func() {}})
	l.switcher.SetTransactions(&l.transactions)
	n.leaders = append(n.leaders, l)
	return l
}

func (l *testLeader) GetLogBounds() replication.LogBounds {
	return replication.LogBounds{LastIndex: l.log.GetLastIndex()}
}
func (l *testLeader) SendHeartbeats()                {}
func (l *testLeader) SetCommitAnnouncements(bool)    {}
func (l *testLeader) CanCommitInTerm() bool          { return true }
func (l *testLeader) CancelSplit()                   {}
func (l *testLeader) CampaignFromTerm(term uint64)   { l.campaignTerm = term }
func (l *testLeader) Respond(response *api.Response) { l.response = response }

func (l *testLeader) GetLeaderStatus() LeaderStatus {
	return LeaderStatus{Partition: &api.Descriptor{Id: 7, Voters: []uint64{leaderID, targetID, thirdID}}, LastProposedIndex: l.log.GetLastIndex(), IsServing: !l.switcher.IsSealed()}
}

func (l *testLeader) ProposeHandoff(chunk *logpb.HandoffChunk) {
	l.chunks = append(l.chunks, chunk)
	l.log.AppendEntries([]raftlog.Entry{{Index: l.log.GetLastIndex() + 1, Term: l.log.Term}})
}

// testTransactions has chunkCount chunks left to export.
type testTransactions struct {
	chunkCount int
	isRecent   bool
}

func (s *testTransactions) DelaysSwitch(time.Duration) bool       { return false }
func (s *testTransactions) HasRecentContext(time.Duration) bool   { return s.isRecent }
func (s *testTransactions) HasMemoryForCopies(int) bool           { return true }
func (s *testTransactions) HasManyChanges() bool                  { return false }
func (s *testTransactions) GetUncopiedBytes() int                 { return s.chunkCount * testChunkBytes }
func (s *testTransactions) StartPacing()                          {}
func (s *testTransactions) CanStartStatement(*api.Statement) bool { return true }
func (s *testTransactions) CancelExport() *logpb.HandoffChunk {
	return &logpb.HandoffChunk{First: true}
}
func (s *testTransactions) Freeze() []*logpb.HandoffChunk { return []*logpb.HandoffChunk{{Seal: true}} }

func (s *testTransactions) ExportChunk([]byte) (*logpb.HandoffChunk, bool) {
	s.chunkCount--
	return &logpb.HandoffChunk{Contexts: make([]byte, testChunkBytes)}, s.chunkCount == 0
}

func TestLargeHandoffIsCopiedToTargetBeforePause(t *testing.T) {
	const chunkCount = 10
	n := newTestNode()
	l := n.addLeader(chunkCount)
	l.transactions.isRecent = true
	l.switcher.RequestSwitch(l, targetID)
	n.runUntil(t, l.switcher.IsPaused)
	require.Len(t, l.chunks, chunkCount)
	require.True(t, l.switcher.IsWithheldFrom(thirdID))
	for _, isStarted := range []bool{false, true} {
		commit := &api.Commit{Header: &api.TransactionHeader{Started: isStarted}}
		require.Equal(t, isStarted, l.switcher.AdmitRequest(&api.Request{Body: &api.Request_Commit{Commit: commit}}))
	}

	n.runUntil(t, func() bool { return len(n.takeOvers) > 0 })
	require.True(t, l.chunks[chunkCount].Seal)
	require.EqualValues(t, chunkCount+1, n.takeOvers[0].SealIndex)
}

func TestFailureOfTargetBeforeSealRevokesHandoff(t *testing.T) {
	n := newTestNode()
	l := n.addLeader(10)
	l.switcher.RequestSwitch(l, targetID)
	n.runUntil(t, func() bool { return len(l.chunks) > 0 })
	delete(n.view, targetID)
	n.runUntil(t, func() bool { return !l.switcher.IsActive() })
	require.Equal(t, api.ErrorCode_ERROR_CODE_REFUSED, l.response.GetError().GetCode())
	require.True(t, l.chunks[len(l.chunks)-1].First)
	require.Zero(t, l.campaignTerm)
}

func TestSealedLeaderCampaignsInsteadOfServingAgain(t *testing.T) {
	n := newTestNode()
	l := n.addLeader(1)
	l.switcher.RequestSwitch(l, targetID)
	n.runUntil(t, l.switcher.IsSealed)
	require.Len(t, l.chunks, 1, "chunks of a handoff that skips the copy")
	sealTime := n.now
	n.runUntil(t, func() bool { return l.campaignTerm != 0 })
	require.Equal(t, n.view[leaderID].Timings.GetResponseTimeout(), (n.now - sealTime).Round(10*time.Millisecond))
	require.EqualValues(t, testTerm+1, l.campaignTerm)
	require.True(t, l.switcher.IsSealed())
}

func TestSilentTargetCausesNoPause(t *testing.T) {
	n := newTestNode()
	l := n.addLeader(1)
	l.isSilent = true
	l.switcher.RequestSwitch(l, targetID)
	n.runUntil(t, func() bool { return l.switcher.IsPaused() || l.response != nil })
	require.Contains(t, l.response.GetError().GetMessage(), "has not caught up")
}

func TestQueuedCopyStartsWhenAnotherEnds(t *testing.T) {
	n := newTestNode()
	for range maxCopyCount + 1 {
		n.addLeader(10).switcher.StartSwitch(targetID)
	}
	n.runUntil(t, func() bool { return len(n.takeOvers) == maxCopyCount })
	require.Empty(t, n.leaders[maxCopyCount].chunks)
	n.leaders[0].switcher.EndSwitch()
	n.runUntil(t, n.leaders[maxCopyCount].switcher.IsSealed)
}

func TestDrainEqualizesLeaderCounts(t *testing.T) {
	n, counts := newTestNode(), map[uint64]int{}
	n.view[leaderID] = liveness.Peer{IsReachable: true, IsDraining: true}
	for range 6 {
		l := n.addLeader(0)
		require.True(t, l.switcher.SwitchIfDraining())
		counts[l.switcher.GetTarget()]++
	}
	require.Equal(t, map[uint64]int{targetID: 2, thirdID: 4}, counts)
}
