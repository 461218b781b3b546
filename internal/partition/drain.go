package partition

import (
	"slices"

	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// maxDrainCopyCount is how many copies of one partition's handoff count as the progress of
// a shutdown drain. A switch that always fails would otherwise keep the node running.
const maxDrainCopyCount = 3

// DrainStatus is the work that a node has to finish before it stops.
type DrainStatus struct {
	// LeaderCount is ReplicaStore.GetLeaderCount plus the replicas that may be about to win an election.
	LeaderCount int
	// ChunkCount is the number of handoff chunks proposed since ReplicaStore.StartShutdown.
	ChunkCount int
	// BacklogEntryCount is the number of entries, up to the ends of finished handoffs, that
	// other healthy replicas lack. Without this node, commits would wait for those entries.
	BacklogEntryCount uint64
}

// drainTracker records the handoffs of one worker for its DrainStatus.
type drainTracker struct {
	handoffsByPartitionID map[uint64]trackedHandoff
	chunkCount            int
}

type trackedHandoff struct {
	// lastIndex is that of the latest chunk. byteCount is the size of its handoff, and of
	// the earlier ones that a replica lacked when it began.
	lastIndex uint64
	byteCount int
	// copyCount is the number of handoffs that this node has begun since ReplicaStore.StartShutdown.
	copyCount int
}

// StartShutdown makes the replicas decline the leaderships that are handed to them.
func (s *ReplicaStore) StartShutdown() { s.isStopping.Store(true) }

// CollectDrainStatus calls done, on some loop, with the sum over all replicas.
func (s *ReplicaStore) CollectDrainStatus(done func(DrainStatus)) {
	results := make([]DrainStatus, len(s.workers))
	s.runOnWorkers(func(index int, w *worker, finished func()) {
		results[index] = w.getDrainStatus()
		finished()
	}, func() {
		var total DrainStatus
		for _, result := range results {
			total.LeaderCount += result.LeaderCount
			total.ChunkCount += result.ChunkCount
			total.BacklogEntryCount += result.BacklogEntryCount
		}
		done(total)
	})
}

// getDrainStatus omits a backlog of at most one chunk, which delays no commit noticeably.
func (w *worker) getDrainStatus() DrainStatus {
	status, backlogBytes := DrainStatus{ChunkCount: w.drain.chunkCount}, 0
	isUnhealthy := func(nodeID uint64) bool { return !w.view[nodeID].IsHealthy() }
	for _, r := range w.replicas.Members() {
		handoff := w.drain.handoffsByPartitionID[r.id]
		lastIndex := min(handoff.lastIndex, r.log.GetLastIndex())
		switch {
		case r.isCounted || r.group.GetRole() == consensus.RoleCandidate && r.canReachQuorum():
			status.LeaderCount++
		case r.log.ReplicatedIndex < lastIndex && r.isVoter() && !slices.ContainsFunc(r.descriptor.ListReplicas(), isUnhealthy):
			status.BacklogEntryCount += lastIndex - r.log.ReplicatedIndex
			backlogBytes += handoff.byteCount
		}
	}
	if backlogBytes <= w.resources.Settings.BulkBytes {
		status.BacklogEntryCount = 0
	}
	return status
}

// trackChunk records that chunk is in the log at index. isOwn is set for a proposal of this node.
func (r *replica) trackChunk(chunk *logpb.HandoffChunk, index uint64, isOwn bool) {
	w := r.worker
	handoff := w.drain.handoffsByPartitionID[r.id]
	// Switches between other nodes must not prolong a drain.
	if len(chunk.Contexts) == 0 || !isOwn && (index <= handoff.lastIndex || w.view[w.nodeID].IsDraining) {
		return
	}
	if chunk.First && r.log.ReplicatedIndex >= handoff.lastIndex {
		handoff.byteCount = 0
	}
	handoff.lastIndex, handoff.byteCount = index, handoff.byteCount+len(chunk.Contexts)
	if isOwn && w.replicaStore.isStopping.Load() {
		if chunk.First {
			handoff.copyCount++
		}
		if handoff.copyCount <= maxDrainCopyCount {
			w.drain.chunkCount++
		}
	}
	w.drain.handoffsByPartitionID[r.id] = handoff
}
