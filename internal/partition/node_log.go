package partition

import (
	"maps"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/disk/logstore"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
)

func newLogStore(w *worker) *raftlog.Store {
	settings := &w.replicaStore.Settings
	return raftlog.NewStore(raftlog.Config{
		Loop: w.loop, Runtime: w.runtime, AppendBatch: w.appendToNodeLog, Pages: w.replicaStore.logStore,
		PageBytes: settings.BulkBytes, MaxLogBytes: settings.ReplicaLogBytes, MaxTotalBytes: settings.NodeLogBytes,
	})
}

func (w *worker) appendToNodeLog(encoded []byte, done func()) {
	w.metrics.Increment(metrics.LogWrites)
	w.progress.recordSubmission(w.loop.ReadClock())
	w.replicaStore.Log.Append(encoded, func() {
		w.metrics.ObserveSyncLatency(w.progress.recordSync(w.loop.ReadClock()))
		done()
	})
	w.replicaStore.checkpointIfDue()
}

// checkpointIfDue truncates the node's log. Every replica first logs its hard
// state and unapplied entries again, so an idle one pins no old segment, and saves
// the applied ones that another replica lacks.
func (s *ReplicaStore) checkpointIfDue() {
	position := s.Log.GetPosition()
	if position-s.checkpointPosition.Load() < s.getCheckpointBytes() || !s.isCheckpointing.CompareAndSwap(false, true) {
		return
	}
	s.runOnWorkers(func(_ int, w *worker, finished func()) {
		w.store.Flush()
		for _, r := range w.replicas.Members() {
			r.log.WriteRecord(r.log.ListAfter(r.getAppliedIndex()))
		}
		w.rejoin.RewriteEmptyLogs(w.logs)
		w.logs.CallAfterSync(func() { w.logs.SaveLogs(finished) })
	}, func() {
		s.Runtime.Go(func() {
			s.Engine.Flush()
			s.Log.Truncate(position)
			s.Metrics.Increment(metrics.Checkpoints)
			s.checkpointPosition.Store(s.Log.GetPosition())
			s.isCheckpointing.Store(false)
		})
	})
}

// getCheckpointBytes postpones a checkpoint that would log an applyBacklog again, or store the chunks of
// preempting handoffs, if the disk has space.
func (s *ReplicaStore) getCheckpointBytes() uint64 {
	if (s.applyBacklogCount.Load() > 0 || s.IsPreempting()) && s.Runtime.GetDiskState() == api.DiskState_DISK_STATE_NORMAL {
		return 2 * s.Settings.CheckpointBytes
	}
	return s.Settings.CheckpointBytes
}

// releaseOrphanedPages releases the pages, by partition ID, that no replica took at startup.
func (s *ReplicaStore) releaseOrphanedPages(pages map[uint64][]logstore.Page) {
	for _, id := range slices.Sorted(maps.Keys(pages)) {
		if s.getWorker(id).replicasByID[id] == nil {
			for _, page := range pages[id] {
				s.logStore.Release(page)
			}
		}
	}
	s.workers[0].loop.Post(s.workers[0].logs.WatchDiskBudget)
}
