package partition

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/cluster/directory"
	"github.com/handoffdb/handoffdb/internal/cluster/wallclock"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// testNode is the environment of node 1. Its log syncs at once, its messages are
// lost, and its background jobs run only when a test calls them.
type testNode struct {
	env.Files
	engine  engine.Engine
	records [][]byte
	loop    *eventloop.Loop
	jobs    []func()
	elapsed time.Duration
}

func (n *testNode) NewLoop() *eventloop.Loop {
	n.loop = eventloop.New(func() time.Duration { return time.Second + n.elapsed }, func() {})
	return n.loop
}

func (n *testNode) Go(job func())                          { n.jobs = append(n.jobs, job) }
func (n *testNode) GetWallTime() int64                     { return 1 }
func (n *testNode) GetRandom() uint64                      { return 1 }
func (n *testNode) GetCPUUsage() env.CPUUsage              { return env.CPUUsage{} }
func (n *testNode) GetDiskState() api.DiskState            { return api.DiskState_DISK_STATE_NORMAL }
func (n *testNode) GetFreeDiskBytes() uint64               { return 0 }
func (n *testNode) SetAddress(uint64, string)              {}
func (n *testNode) GetSender(uint64, env.Class) env.Sender { return n }
func (n *testNode) GetRoundTrip(uint64) time.Duration      { return 0 }
func (n *testNode) Send(proto.Message)                     {}
func (n *testNode) Flush()                                 {}
func (n *testNode) GetPosition() uint64                    { return uint64(len(n.records)) }
func (n *testNode) GetReplayPosition() uint64              { return 0 }
func (n *testNode) ListFiles() ([]env.FileInfo, error)     { return nil, nil }
func (n *testNode) GetBudget(int64) int64                  { return 0 }
func (n *testNode) Truncate(uint64)                        {}

func (n *testNode) Append(record []byte, done func()) {
	n.records = append(n.records, bytes.Clone(record))
	done()
}

func (n *testNode) Replay(visit func([]byte) error) error {
	for _, record := range n.records {
		if err := visit(record); err != nil {
			return err
		}
	}
	return nil
}

func (n *testNode) runUntilIdle() {
	for n.loop.GetBacklog() > 0 {
		n.loop.RunTurn()
	}
}

func (n *testNode) start(t testing.TB) *ReplicaStore {
	settings := DefaultSettings()
	replicaStore, err := NewReplicaStore(Config{
		Environment: nodeenv.Environment{Runtime: n, Network: n, Log: n, Files: n, Engine: n.engine, Logger: slog.New(slog.DiscardHandler)},
		NodeID:      1, LoopCount: 1, Settings: settings, Directory: directory.New(), Metrics: &metrics.Counters{}, ClockPeak: &wallclock.Peak{},
	})
	if err != nil {
		t.Fatal(err)
	}
	n.runUntilIdle()
	// No other voter answers.
	for _, r := range replicaStore.workers[0].replicas.Members() {
		if !r.group.IsStarted() {
			n.loop.Post(r.startRaft)
		}
	}
	n.runUntilIdle()
	return replicaStore
}

func TestCrashWhileInstallingSnapshotAppliesNoUncommittedEntry(t *testing.T) {
	descriptor := &api.Descriptor{Id: 1, RangeGeneration: 1, Voters: []uint64{1, 2, 3}}
	node := &testNode{engine: engine.NewMemory()}
	storage.Initialize(node.engine, 1, &peerpb.DirectoryUpdate{Partitions: []*api.Descriptor{descriptor}})
	replicaStore := node.start(t)
	deliver := func(fromNodeID uint64, message *peerpb.PeerMessage) {
		message.PartitionId = 1
		replicaStore.HandlePeerMessage(fromNodeID, message)
		node.runUntilIdle()
	}

	// Node 2 appends entries 2 and 3 in term 2, which never commit.
	appendRequest := &pb.Message{
		Type: pb.MsgApp.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(2)), Index: new(uint64(1)), LogTerm: new(uint64(1)),
	}
	deliver(2, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_Raft{Raft: &peerpb.RaftMessage{
		Message: api.MustMarshal(appendRequest), Entries: []*logpb.LogEntry{{Term: 2}, {Term: 2}},
	}}})
	// Node 3 replaces them with a snapshot from term 3.
	snapshotRequest := &pb.Message{
		Type: pb.MsgSnap.Enum(), From: new(uint64(3)), To: new(uint64(1)), Term: new(uint64(3)),
		Snapshot: &pb.Snapshot{Metadata: &pb.SnapshotMetadata{
			Index: new(uint64(3)), Term: new(uint64(3)), ConfState: pb.EnsureConfState(&pb.ConfState{Voters: descriptor.Voters}),
		}},
	}
	deliver(3, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_SnapshotOffer{SnapshotOffer: &peerpb.SnapshotOffer{
		TransferId: 7, Message: api.MustMarshal(snapshotRequest), Partition: descriptor,
	}}})
	deliver(3, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_SnapshotChunk{SnapshotChunk: api.MustMarshal(&peerpb.SnapshotChunk{TransferId: 7, Sequence: 1, Last: true})}})
	node.jobs[len(node.jobs)-1]() // stages the chunk
	node.runUntilIdle()
	if !replicaStore.workers[0].replicasByID[1].incoming.IsInstalling() {
		t.Fatal("the replica is not installing the snapshot")
	}
	replicaStore.Settings.CheckpointBytes = 0
	replicaStore.checkpointIfDue()
	node.runUntilIdle()

	if state := node.start(t).workers[0].replicasByID[1].state.State; state.AppliedIndex != 1 {
		t.Errorf("the restarted replica has applied entry %d of term %d, expected entry 1", state.AppliedIndex, state.AppliedTerm)
	}
}
