package partition

import (
	"slices"

	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/partition/handoff"
)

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
	status, backlogBytes := DrainStatus{ChunkCount: w.drain.GetChunkCount()}, 0
	isUnhealthy := func(nodeID uint64) bool { return !w.view[nodeID].IsHealthy() }
	for _, r := range w.replicas.Members() {
		entryCount, byteCount := w.drain.GetBacklog(r.id, r.log)
		switch {
		case r.isCounted || r.group.GetRole() == consensus.RoleCandidate && r.canReachQuorum():
			status.LeaderCount++
		case entryCount > 0 && r.isVoter() && !slices.ContainsFunc(r.descriptor.ListReplicas(), isUnhealthy):
			status.BacklogEntryCount += entryCount
			backlogBytes += byteCount
		}
	}
	if backlogBytes <= w.resources.Settings.BulkBytes {
		status.BacklogEntryCount = 0
	}
	return status
}

func (r *replica) locateChunk(index uint64) handoff.ChunkPosition {
	return handoff.ChunkPosition{PartitionID: r.id, Index: index, ReplicatedIndex: r.log.ReplicatedIndex}
}
