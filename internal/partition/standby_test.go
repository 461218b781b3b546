package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/cluster/wallclock"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/partition/handoff"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn"
	"github.com/handoffdb/handoffdb/internal/txn/lease"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

type constantRandomRuntime struct{ env.Runtime }

func (constantRandomRuntime) GetRandom() uint64 { return 0 }

// A leader that hands off to its own next term names itself only while it has memory to spare.
func TestStandbyImportsEachChunkOnceIfTargetAlternates(t *testing.T) {
	const nodeID = 1
	memory, descriptor := engine.NewMemory(), &api.Descriptor{Id: 1, Voters: []uint64{nodeID}}
	storage.Initialize(memory, nodeID, &peerpb.DirectoryUpdate{Partitions: []*api.Descriptor{descriptor}})
	w := &worker{replicaStore: &ReplicaStore{}}
	w.nodeID, w.drain = nodeID, handoff.NewDrainTracker()
	w.resources = txn.Resources{
		Leases: &lease.Table{},
		Environment: service.Environment{
			Settings: txn.Settings{BulkBytes: 1, BufferBytes: 1 << 20},
			Loop:     eventloop.New(func() time.Duration { return 0 }, func() {}), Runtime: constantRandomRuntime{}, ClockPeak: &wallclock.Peak{},
		},
	}
	w.loop, w.runtime = w.resources.Loop, w.resources.Runtime
	r := &replica{log: &raftlog.Log{}, worker: w, id: 1, descriptor: descriptor, state: storage.NewStore(memory, 1<<10).Load(1, 0)}
	targetIDs := []uint64{nodeID, 0, nodeID, nodeID, 0}
	for index, targetID := range targetIDs {
		id := api.NewTransactionID(int64(index+1), 0, 1)
		chunk := &logpb.HandoffChunk{
			FormatVersion: storage.HandoffFormatVersion, First: index == 0, TargetId: targetID,
			Contexts: api.MustMarshal(&logpb.TransactionContexts{Contexts: []*logpb.TransactionContext{{Header: &api.TransactionHeader{Id: id[:], Epoch: 1}}}}),
		}
		r.state.Apply(storage.Entry{Index: r.getAppliedIndex() + 1, Term: 1, Command: &logpb.Command{Body: &logpb.Command_Handoff{Handoff: chunk}}}, 0)
		r.updateStandby(chunk)
	}
	for w.loop.GetBacklog() > 0 {
		w.loop.RunTurn()
	}
	require.Equal(t, len(targetIDs), r.standby.GetOpenCount())
}
