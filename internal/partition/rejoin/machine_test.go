package rejoin

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/cluster/directory"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/partition/claims"
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// testReplica has a log that syncs in the next turn, and receives every message.
type testReplica struct {
	state   *logpb.PartitionState
	log     raftlog.Log
	group   consensus.Group
	machine Machine
}

func (r *testReplica) GetDescriptor() *api.Descriptor         { return r.state.Partition }
func (r *testReplica) GetAppliedState() *logpb.PartitionState { return r.state }
func (r *testReplica) ListLaggingVoters() []uint64            { return nil }
func (r *testReplica) RequestTicks()                          {}
func (r *testReplica) HandlePeerRecovery(uint64)              {}
func (r *testReplica) JoinGroup([]consensus.Message)          { r.group.Start() }

func (r *testReplica) handleMessage(fromNodeID uint64, message *peerpb.PeerMessage) {
	if probe := message.GetRecoveryProbe(); probe != nil {
		r.machine.ObserveProbe(fromNodeID, probe)
		r.machine.AnswerProbe(fromNodeID, probe)
	} else if reply := message.GetRecoveryReply(); r.machine.IsAwaitingReply(reply) {
		if isRecorded, isNewer := r.machine.RecordReply(fromNodeID, reply); isRecorded {
			r.machine.ContinueAfterReply(reply, isNewer)
		}
	}
}

// testPartition has the voters 1 to 3, on one loop.
type testPartition struct {
	loop     *eventloop.Loop
	replicas [4]*testReplica
	stores   []*raftlog.Store
	nonce    uint64
}

func newTestPartition() *testPartition {
	return &testPartition{loop: eventloop.New(func() time.Duration { return time.Second }, func() {})}
}

// startReplica starts nodeID with a log that ends at index, and exchanges all messages.
func (p *testPartition) startReplica(nodeID, term, index uint64) *testReplica {
	partition := &api.Descriptor{Id: 7, Generation: 1, Voters: []uint64{1, 2, 3}}
	r := &testReplica{state: &logpb.PartitionState{Partition: partition, AppliedIndex: index, AppliedTerm: term}}
	r.log.AlignWith(r.state)
	logs := raftlog.NewStore(raftlog.Config{Loop: p.loop, AppendBatch: func(_ []byte, done func()) { done() }})
	logs.OpenLog(partition.Id, &r.log, raftlog.Consumer{})
	r.group = consensus.NewGroup(nodeID, partition.Id, &r.log, r.GetAppliedState)
	r.machine = NewService(Config{
		Receipts: &Receipts{}, DiskCheck: NewDiskCheck(func(done func()) { done() }),
		NodeID: nodeID, Loop: p.loop, Metrics: &metrics.Counters{}, Logger: slog.New(slog.DiscardHandler), Directory: directory.New(),
		IntactRanges: LoadIntactRanges(engine.NewMemory(), claims.NewTable(nil)),
		GetRandom:    func() uint64 { p.nonce++; return p.nonce },
		GetView:      func() liveness.View { return nil },
		SendMessage: func(toNodeID uint64, _ env.Class, message *peerpb.PeerMessage) {
			if receiver, sent := p.replicas[toNodeID], proto.CloneOf(message); receiver != nil {
				p.loop.Post(func() { receiver.handleMessage(nodeID, sent) })
			}
		},
	}).NewMachine(partition.Id, &r.log, &r.group, r)
	p.replicas[nodeID], p.stores = r, append(p.stores, logs)
	r.machine.Start()
	for _, other := range p.replicas {
		if other != nil && !other.group.IsStarted() {
			other.machine.SendProbes()
		}
	}
	for p.loop.GetBacklog() > 0 {
		p.loop.RunTurn()
		for _, store := range p.stores {
			store.SubmitRecords()
		}
	}
	return r
}

func TestRecoveryAwaitsAllVotersAndRestrictsVotes(t *testing.T) {
	p := newTestPartition()
	r := p.startReplica(1, 2, 10)
	p.startReplica(2, 2, 10)
	require.False(t, r.group.IsStarted())
	require.Contains(t, r.machine.DescribeRecovery(), "nodes [3]")

	p.startReplica(3, 5, 12)
	require.True(t, r.group.IsStarted())
	require.Equal(t, [2]uint64{5, 1}, [2]uint64{r.log.Term, r.log.Vote}, "term and vote")
	require.True(t, r.machine.IsBelowFloor(&api.LogPosition{Term: 5, Index: 11}))
	require.False(t, r.machine.IsBelowFloor(&api.LogPosition{Term: 5, Index: 12}))
}

func TestSecondOldDiskBlocksRecovery(t *testing.T) {
	p := newTestPartition()
	for nodeID := range uint64(3) {
		p.startReplica(nodeID+1, 2, 10)
	}
	first := p.startReplica(1, 2, 5)
	require.True(t, first.machine.HasLostData())
	require.True(t, first.group.IsStarted())

	second := p.startReplica(2, 2, 5)
	require.False(t, second.group.IsStarted())
	require.Equal(t, []uint64{1, 2}, second.machine.ListLostVoters())
}

func TestSkippedSplitKeepsDroppedTailAcrossRestart(t *testing.T) {
	for _, hasDroppedTail := range []bool{false, true} {
		parent := newTestPartition().startReplica(1, 2, 10).machine
		parent.ApplyDiskEvidence(nodeenv.DiskEvidence{HasDroppedTail: hasDroppedTail})
		require.True(t, parent.SaveIntactRange(&api.Descriptor{Id: 7, RangeGeneration: 1}))
		parent.Close()

		ranges := parent.service.IntactRanges
		restarted := NewService(Config{DiskCheck: NewDiskCheck(nil), IntactRanges: LoadIntactRanges(ranges.engine, ranges.table)})
		for _, service := range []*Service{parent.service, restarted} {
			log := service.NewEmptyLog(&api.Descriptor{Id: 8, Start: []byte("m")})
			require.False(t, log.HasLostData)
			require.Equal(t, hasDroppedTail, log.HasDroppedTail)
		}
	}
}

func TestAppliedDemotionRemovesVoterFromFloor(t *testing.T) {
	p := newTestPartition()
	r := p.startReplica(1, 2, 8)
	p.startReplica(2, 2, 26)
	p.startReplica(3, 2, 18)
	require.True(t, r.machine.IsBelowFloor(&api.LogPosition{Term: 2, Index: 23}))

	r.state.Partition = &api.Descriptor{Id: 7, Generation: 2, Voters: []uint64{1, 3}, Learners: []uint64{2}, Demoted: []uint64{2}}
	require.False(t, r.machine.IsBelowFloor(&api.LogPosition{Term: 2, Index: 23}))
	require.True(t, r.machine.IsBelowFloor(&api.LogPosition{Term: 2, Index: 17}))
}

// Node 2 may share a commit with only the forgotten part of node 1's log.
func TestVoterStaysInFloorIfOldDiskPrecedesItsPromotion(t *testing.T) {
	p := newTestPartition()
	r := p.startReplica(1, 2, 8)
	r.state.Partition = &api.Descriptor{Id: 7, Voters: []uint64{1, 3}, Learners: []uint64{2}}
	p.startReplica(2, 2, 26)
	p.startReplica(3, 2, 18)
	require.True(t, r.group.IsStarted())
	require.True(t, r.machine.IsBelowFloor(&api.LogPosition{Term: 2, Index: 25}))
	require.False(t, r.machine.IsBelowFloor(&api.LogPosition{Term: 2, Index: 26}))
}
