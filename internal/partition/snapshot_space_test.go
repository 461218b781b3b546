package partition

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// fullEngine has no space for the rows of an ingestion.
type fullEngine struct{ engine.Engine }

type fullIngestion struct{ engine.Ingestion }

func (e fullEngine) NewIngestion(spans []engine.Span) engine.Ingestion {
	return fullIngestion{e.Engine.NewIngestion(spans)}
}

func (fullIngestion) Add(_, _ []byte) error { return syscall.ENOSPC }

func TestSnapshotThatDoesNotFitIsRepeatedWithBackoff(t *testing.T) {
	descriptor := &api.Descriptor{Id: 1, RangeGeneration: 1, Voters: []uint64{1, 2, 3}}
	node := &testNode{engine: fullEngine{engine.NewMemory()}}
	storage.Initialize(node.engine, 1, &peerpb.DirectoryUpdate{Partitions: []*api.Descriptor{descriptor}})
	replicaStore := node.start(t)
	r := replicaStore.workers[0].replicasByID[1]
	request := &pb.Message{
		Type: pb.MsgSnap.Enum(), From: new(uint64(3)), To: new(uint64(1)), Term: new(uint64(3)),
		Snapshot: &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(uint64(3)), Term: new(uint64(3))}},
	}
	offerSnapshot := func() (isAccepted bool) {
		offer := &peerpb.SnapshotOffer{TransferId: 7, Message: api.MustMarshal(request), Partition: descriptor}
		replicaStore.HandlePeerMessage(3, &peerpb.PeerMessage{PartitionId: 1, Body: &peerpb.PeerMessage_SnapshotOffer{SnapshotOffer: offer}})
		node.runUntilIdle()
		return r.incoming.IsActive()
	}
	chunk := api.MustMarshal(&peerpb.SnapshotChunk{TransferId: 7, Sequence: 1, Rows: []*api.Row{{Key: []byte("key")}}})
	for _, expectedSeconds := range []time.Duration{5, 10, 20, 40, 80, 120, 120} {
		require.True(t, offerSnapshot())
		replicaStore.HandlePeerMessage(3, &peerpb.PeerMessage{PartitionId: 1, Body: &peerpb.PeerMessage_SnapshotChunk{SnapshotChunk: chunk}})
		for node.runUntilIdle(); len(node.jobs) > 0; node.jobs = node.jobs[1:] {
			node.jobs[0]()
			node.runUntilIdle()
		}
		require.False(t, offerSnapshot())
		require.Contains(t, r.describeCatchUp(), "does not fit")
		node.elapsed += expectedSeconds*time.Second - 1
		require.False(t, offerSnapshot())
		node.elapsed++
	}
}
