package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestUnsavedHandoffsAreBoundedPerStore(t *testing.T) {
	const partitionCount, chunkCount, chunkBytes = 20, 4, 256 << 10
	memory, update := engine.NewMemory(), &peerpb.DirectoryUpdate{}
	for index := range byte(partitionCount) {
		update.Partitions = append(update.Partitions, &api.Descriptor{Id: uint64(index) + 1, Start: []byte{index}, End: []byte{index + 1}, Voters: []uint64{1}})
	}
	Initialize(memory, 1, update)
	store := NewStore(memory, chunkBytes)
	var partitions []*Partition
	for _, descriptor := range update.Partitions {
		partitions = append(partitions, store.Load(descriptor.Id, 0))
	}
	for index := range chunkCount {
		for _, p := range partitions {
			chunk := &logpb.HandoffChunk{FormatVersion: HandoffFormatVersion, First: index == 0, Contexts: make([]byte, chunkBytes)}
			applyCommand(p, &logpb.Command{Body: &logpb.Command_Handoff{Handoff: chunk}})
		}
	}
	unsavedBytes := 0
	for _, p := range partitions {
		unsavedBytes += chunkBytes * (chunkCount - len(NewStore(memory, 0).Load(p.id, 0).Handoff.chunks))
	}
	if unsavedBytes > maxUnsavedHandoffBytes {
		t.Errorf("the next flush has to write %d bytes of chunks, expected at most %d", unsavedBytes, maxUnsavedHandoffBytes)
	}
}

func TestLargeHandoffIsWholeInMemoryAndAbsentAfterRestart(t *testing.T) {
	const chunkBytes = 1 << 20
	const chunkCount = 2 * maxUnsavedHandoffBytes / chunkBytes
	applyChunk := func(p *Partition, index int) {
		chunk := &logpb.HandoffChunk{FormatVersion: HandoffFormatVersion, First: index == 0, Seal: index == chunkCount-1, Contexts: make([]byte, chunkBytes)}
		applyCommand(p, &logpb.Command{Body: &logpb.Command_Handoff{Handoff: chunk}})
	}
	memory := engine.NewMemory()
	Initialize(memory, 1, &peerpb.DirectoryUpdate{Partitions: []*api.Descriptor{{Id: 1, Voters: []uint64{1}}}})
	store := NewStore(memory, chunkBytes)
	store.AllowsVolatileHandoffs = func() bool { return true }
	p := store.Load(1, 0)
	applyChunk(p, 0)
	store.Flush()
	require.Len(t, NewStore(memory, 0).Load(1, 0).Handoff.GetChunks(), 1)
	for index := 1; index < chunkCount-1; index++ {
		applyChunk(p, index)
	}
	store.Flush()
	restarted := NewStore(memory, 0).Load(1, 0)
	require.Empty(t, restarted.Handoff.GetChunks())

	applyChunk(p, chunkCount-1)
	require.Len(t, p.Handoff.GetSealedChunks(), chunkCount)
	applyChunk(restarted, chunkCount-1)
	require.Empty(t, restarted.Handoff.GetSealedChunks(), "a replica must not use the end of a handoff without its beginning")
	applyChunk(restarted, 0)
	require.Len(t, restarted.Handoff.GetChunks(), 1)
}

func TestDeferredWritesAreCopiedInProportionToNewOnes(t *testing.T) {
	const bufferBytes, valueBytes, commitCount = 256 << 10, 1 << 10, 900
	memory := engine.NewMemory()
	Initialize(memory, 1, &peerpb.DirectoryUpdate{Partitions: []*api.Descriptor{{Id: 2, Voters: []uint64{1}}}})
	store := NewStore(memory, bufferBytes)
	p := store.Load(2, 0)
	applyCommand(p, &logpb.Command{Body: &logpb.Command_Handoff{Handoff: &logpb.HandoffChunk{FormatVersion: HandoffFormatVersion, First: true}}})
	copiedBytes := 0
	for index := range commitCount {
		id := api.TransactionID{byte(index >> 8), byte(index)}
		record := &logpb.TransactionRecord{Id: id[:], Timestamp: int64(index + 1), Writes: []*api.Mutation{{Key: id[:], Value: make([]byte, valueBytes)}}}
		// That is the size on a loop whose flushes are slow.
		store.flushBytes = minFlushBytes
		if applyCommand(p, &logpb.Command{Body: &logpb.Command_Commit{Commit: record}}); store.bufferedBytes == 0 {
			copiedBytes += store.deferredBytes
		}
	}
	require.Less(t, copiedBytes, 4*commitCount*valueBytes)
}
