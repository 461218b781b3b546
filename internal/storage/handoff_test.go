package storage

import (
	"testing"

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
