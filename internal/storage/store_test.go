package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestFullBufferSkipsPartitionThatReceivesHandoff(t *testing.T) {
	const bufferLimit = 1000
	memory := engine.NewMemory()
	Initialize(memory, 1, &peerpb.DirectoryUpdate{Partitions: []*api.Descriptor{
		{Id: 1, End: []byte("m"), Voters: []uint64{1}}, {Id: 2, Start: []byte("m"), Voters: []uint64{1}},
	}})
	store := NewStore(memory, bufferLimit)
	receiving, other := store.Load(1, 0), store.Load(2, 0)
	fillBuffer := func(p *Partition, key string) {
		id := api.NewTransactionID(1, p.State.AppliedIndex, p.id)
		record := &logpb.TransactionRecord{Id: id[:], Writes: []*api.Mutation{{Key: []byte(key), Value: make([]byte, bufferLimit)}}}
		applyCommand(p, &logpb.Command{Body: &logpb.Command_Commit{Commit: record}})
	}
	// checkStored requires the row and the applied index to reach the engine together.
	checkStored := func(p *Partition, key string, expected bool) {
		t.Helper()
		_, hasRow := memory.Get(makeRowKey(tableUser, []byte(key)))
		isCurrent := NewStore(memory, 0).Load(p.id, 0).State.AppliedIndex == p.State.AppliedIndex
		if _, isReadable := store.get(makeRowKey(tableUser, []byte(key))); hasRow != expected || isCurrent != expected || !isReadable {
			t.Fatalf("row %q is stored: %t, with its applied index: %t, expected %t; it is readable: %t", key, hasRow, isCurrent, expected, isReadable)
		}
	}
	applyCommand(receiving, &logpb.Command{Body: &logpb.Command_Handoff{Handoff: &logpb.HandoffChunk{FormatVersion: HandoffFormatVersion, First: true}}})
	fillBuffer(receiving, "a")
	fillBuffer(other, "x")
	checkStored(receiving, "a", false)
	checkStored(other, "x", true)

	for index := range maxDeferredFactor {
		fillBuffer(receiving, fmt.Sprint("b", index))
	}
	checkStored(receiving, "a", true)
}

// clockedEngine advances now by rowDuration for each row of a batch, and records the size of the last one.
type clockedEngine struct {
	engine.Engine
	now, rowDuration time.Duration
	lastRowCount     int
}

type clockedBatch struct {
	engine.Batch
	target *clockedEngine
}

func (e *clockedEngine) NewBatch() engine.Batch {
	e.lastRowCount = 0
	return clockedBatch{e.Engine.NewBatch(), e}
}

func (b clockedBatch) Set(key, value []byte) {
	b.target.now += b.target.rowDuration
	b.target.lastRowCount++
	b.Batch.Set(key, value)
}

func TestFlushSizeFollowsSpeedOfLoop(t *testing.T) {
	const bufferBytes, rowBytes = 256 << 10, 1 << 10
	target := &clockedEngine{Engine: engine.NewMemory()}
	Initialize(target, 1, &peerpb.DirectoryUpdate{Partitions: []*api.Descriptor{{Id: 1, Voters: []uint64{1}}}})
	store := NewStore(target, bufferBytes)
	store.SetClock(func() time.Duration { return target.now })
	partition := store.Load(1, 0)
	for _, testCase := range []struct {
		rowDuration   time.Duration
		expectedBytes int
	}{{time.Microsecond, bufferBytes}, {maxFlushDuration / 100, 64 * rowBytes}, {time.Second, minFlushBytes}, {time.Microsecond, bufferBytes}} {
		target.rowDuration = testCase.rowDuration
		for range 4 * bufferBytes / rowBytes {
			index := partition.State.AppliedIndex + 1
			write := &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_PUT, Key: fmt.Append(nil, index), Value: make([]byte, rowBytes)}
			record := &logpb.TransactionRecord{Writes: []*api.Mutation{write}}
			partition.Apply(Entry{Index: index, Term: 1, Command: &logpb.Command{Body: &logpb.Command_RestoreRows{RestoreRows: record}}}, 0)
		}
		require.InDelta(t, testCase.expectedBytes/rowBytes, target.lastRowCount, 2, "rows per flush at %v per row", testCase.rowDuration)
	}
}
