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
	if base, interval := s.getCheckpointSchedule(); position < base+interval || !s.isCheckpointing.CompareAndSwap(false, true) {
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
		rewritePosition := s.Log.GetPosition()
		s.Runtime.Go(func() {
			s.Engine.Flush()
			s.Log.Truncate(position)
			s.Metrics.Increment(metrics.Checkpoints)
			s.rewritePosition.Store(rewritePosition)
			s.checkpointPosition.Store(s.Log.GetPosition())
			s.isCheckpointing.Store(false)
		})
	})
}

// CheckpointIfDiskFull is for a log that gets no further records, since the partitions refuse
// or drop them until it has been truncated. It is safe for concurrent use.
func (s *ReplicaStore) CheckpointIfDiskFull() {
	if s.Runtime.GetDiskState() != api.DiskState_DISK_STATE_NORMAL {
		s.checkpointIfDue()
	}
}

// getCheckpointSchedule returns a log position, and the bytes after it from which a checkpoint is due.
//
// Invariant: on a full disk, the log and the flush of its records take a small part of the free space.
// The interval follows that space and includes the records from during the last flush, and deletes
// wait from two intervals on.
func (s *ReplicaStore) getCheckpointSchedule() (base, interval uint64) {
	const freeBytesPerIntervalByte, minIntervalBytes = 16, 1 << 20
	switch interval = s.Settings.CheckpointBytes; {
	case s.Runtime.GetDiskState() != api.DiskState_DISK_STATE_NORMAL:
		return s.rewritePosition.Load(), min(interval, max(s.Runtime.GetFreeDiskBytes()/freeBytesPerIntervalByte, minIntervalBytes))
	case s.applyBacklogCount.Load() > 0 || s.IsPreempting():
		// The checkpoint would log an applyBacklog again, or store the chunks of preempting handoffs.
		interval *= 2
	}
	return s.checkpointPosition.Load(), interval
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
