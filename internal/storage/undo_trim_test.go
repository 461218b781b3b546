package storage

import (
	"fmt"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// tombstoneCounter counts the deletions of single keys, each of which a later iterator has to skip.
type tombstoneCounter struct {
	engine.Engine
	tombstoneCount int
}

type countedBatch struct {
	engine.Batch
	counter *tombstoneCounter
}

func (c *tombstoneCounter) NewBatch() engine.Batch { return countedBatch{c.Engine.NewBatch(), c} }

func (b countedBatch) Delete(key []byte) {
	b.counter.tombstoneCount++
	b.Batch.Delete(key)
}

func TestUndoTrimLeavesFewTombstones(t *testing.T) {
	const rowCount, maxTombstoneCount = 10_000, 500
	counter := &tombstoneCounter{Engine: engine.NewMemory()}
	Initialize(counter, 1, &peerpb.DirectoryUpdate{Partitions: []*api.Descriptor{{Id: 1, Voters: []uint64{1}}}})
	p := NewStore(counter, 0).Load(1, 0)
	putRows := func(stride int, value string) {
		id := api.NewTransactionID(1, p.State.AppliedIndex, p.id)
		record := &logpb.TransactionRecord{Id: id[:]}
		for index := 0; index < rowCount; index += stride {
			record.Writes = append(record.Writes, &api.Mutation{Key: fmt.Appendf(nil, "%05d", index), Value: []byte(value)})
		}
		applyCommand(p, &logpb.Command{Body: &logpb.Command_Commit{Commit: record}})
	}
	unpinAndTrim := func(snapshotID uint64, expectedCount int) {
		t.Helper()
		applyCommand(p, &logpb.Command{Body: &logpb.Command_Unpin{Unpin: &api.Unpin{SnapshotId: snapshotID}}})
		for len(p.State.UndoCursor) > 0 {
			applyCommand(p, &logpb.Command{Body: &logpb.Command_TrimUndoCount{TrimUndoCount: 1024}})
		}
		iterator, recordCount := p.store.newIterator(p.History.makeUndoSpan(nil, nil)), 0
		defer iterator.Close()
		for iterator.Next() {
			recordCount++
		}
		if recordCount != expectedCount || counter.tombstoneCount > maxTombstoneCount {
			t.Fatalf("%d undo records and %d tombstones remain, expected %d and at most %d", recordCount, counter.tombstoneCount, expectedCount, maxTombstoneCount)
		}
	}
	applyCommand(p, &logpb.Command{Body: &logpb.Command_Pin{Pin: &api.Pin{SnapshotId: 1}}})
	putRows(1, "old")
	applyCommand(p, &logpb.Command{Body: &logpb.Command_Pin{Pin: &api.Pin{SnapshotId: 2}}})
	putRows(rowCount/4, "new")
	unpinAndTrim(1, 4)
	if value := p.Rows.Get(View{Timestamp: p.History.GetPin(2).Timestamp}, []byte("02500")); string(value.Value) != "old" {
		t.Errorf("the second snapshot reads %q, expected \"old\"", value.Value)
	}
	unpinAndTrim(2, 0)
}
