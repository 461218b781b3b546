package partition

import (
	"log/slog"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/cluster/directory"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

func TestFrameCreatesEachReplicaOnItsOwnLoop(t *testing.T) {
	node := &testNode{engine: engine.NewMemory()}
	storage.Initialize(node.engine, 1, &peerpb.DirectoryUpdate{})
	replicaStore, err := NewReplicaStore(Config{
		Environment: nodeenv.Environment{Runtime: node, Network: node, Log: node, Files: node, Engine: node.engine, Logger: slog.New(slog.DiscardHandler)},
		NodeID:      1, LoopCount: 2, Settings: DefaultSettings(), Directory: directory.New(), Metrics: &metrics.Counters{},
	})
	require.NoError(t, err)
	runUntilIdle := func() {
		for replicaStore.GetBacklog() > 0 {
			for _, w := range replicaStore.workers {
				w.loop.RunTurn()
			}
		}
	}
	runUntilIdle()

	heartbeat, err := consensus.DecodeMessage(api.MustMarshal(&pb.Message{Type: pb.MsgHeartbeat.Enum(), Term: new(uint64(2))}), nil)
	require.NoError(t, err)
	var frame consensus.FrameWriter
	for _, partition := range []*api.Descriptor{{Id: 2, End: []byte("m")}, {Id: 3, Start: []byte("m")}} {
		partition.Generation, partition.RangeGeneration, partition.Voters, partition.Learners = 2, 1, []uint64{2, 3, 4}, []uint64{1}
		replicaStore.Directory.AddPartition(partition)
		frame.AddMessage(partition.Id, &heartbeat, &peerpb.RaftMessage{})
	}
	replicaStore.HandleRaftFrame(2, frame.TakeFrame())
	runUntilIdle()
	for index, expectedID := range []uint64{2, 3} {
		require.Equal(t, []uint64{expectedID}, slices.Sorted(maps.Keys(replicaStore.workers[index].replicasByID)), "partitions of loop %d", index)
	}
}
