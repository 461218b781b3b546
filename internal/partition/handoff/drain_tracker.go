package handoff

import (
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// maxDrainCopyCount is how many copies of one partition's handoff count as the progress of
// a shutdown drain. A switch that always fails would otherwise keep the node running.
const maxDrainCopyCount = 3

// DrainTracker records the handoffs of one loop, for which a node that shuts down waits.
type DrainTracker struct {
	handoffsByPartitionID map[uint64]trackedHandoff
	chunkCount            int
}

type trackedHandoff struct {
	// lastIndex is that of the latest chunk. byteCount is the size of its handoff, and of
	// the earlier ones that a replica lacked when it began.
	lastIndex uint64
	byteCount int
	// copyCount is the number of handoffs that this node has begun during its shutdown.
	copyCount int
}

// ChunkPosition locates a chunk in the log of a partition.
type ChunkPosition struct {
	PartitionID, Index uint64
	// ReplicatedIndex is an index that all replicas have.
	ReplicatedIndex uint64
}

// NewDrainTracker returns a tracker without handoffs.
func NewDrainTracker() *DrainTracker {
	return &DrainTracker{handoffsByPartitionID: make(map[uint64]trackedHandoff)}
}

// RecordAppliedChunk ignores a chunk that is recorded already.
func (t *DrainTracker) RecordAppliedChunk(chunk *logpb.HandoffChunk, position ChunkPosition) {
	if position.Index > t.handoffsByPartitionID[position.PartitionID].lastIndex {
		t.RecordChunk(chunk, position, false)
	}
}

// RecordChunk records chunk. isShutdownProgress is set if this node proposes it while shutting down.
func (t *DrainTracker) RecordChunk(chunk *logpb.HandoffChunk, position ChunkPosition, isShutdownProgress bool) {
	if len(chunk.Contexts) == 0 {
		return
	}
	handoff := t.handoffsByPartitionID[position.PartitionID]
	if chunk.First && position.ReplicatedIndex >= handoff.lastIndex {
		handoff.byteCount = 0
	}
	handoff.lastIndex, handoff.byteCount = position.Index, handoff.byteCount+len(chunk.Contexts)
	if isShutdownProgress {
		if chunk.First {
			handoff.copyCount++
		}
		if handoff.copyCount <= maxDrainCopyCount {
			t.chunkCount++
		}
	}
	t.handoffsByPartitionID[position.PartitionID] = handoff
}

// GetChunkCount returns the number of chunks that count as the progress of the shutdown.
func (t *DrainTracker) GetChunkCount() int { return t.chunkCount }

// GetBacklog returns how many entries of log, up to the end of its latest handoff, some replica
// lacks. If there are any, byteCount is the size of the handoffs among them.
func (t *DrainTracker) GetBacklog(partitionID uint64, log *raftlog.Log) (entryCount uint64, byteCount int) {
	handoff := t.handoffsByPartitionID[partitionID]
	lastIndex := min(handoff.lastIndex, log.GetLastIndex())
	return lastIndex - min(lastIndex, log.ReplicatedIndex), handoff.byteCount
}
