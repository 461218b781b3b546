package partition

import (
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/internal/disk/logstore"
)

// Every replica keeps the applied entries above replicatedIndex, since any may lead when
// an absent one returns. They move to the disk when they exceed their memory budget,
// and before a checkpoint drops them from the node's log.

// logSaver writes the entries of a worker's replicas to the disk, one file at a time.
type logSaver struct {
	isBusy bool
	// callbacks wait for a file that is yet to be started.
	callbacks      []func()
	hasBudgetTimer bool
}

func (r *replica) initializeRetainedLog() {
	w := r.worker
	r.retained = retainedLog{store: w.replicaStore.logStore, log: r.log}
	r.reader = pageReader{retained: &r.retained, loop: w.loop, runtime: w.runtime, handleRead: r.markDirty}
}

func (r *replica) getRetainedBase() uint64 { return r.retained.getBaseIndex() }

func (r *replica) getRetainedTerm(index uint64) uint64 { return r.retained.getTerm(index) }

// readEntries implements replicationSource.
func (r *replica) readEntries(firstIndex uint64, maxBytes int) []*pb.Entry {
	if firstIndex <= r.log.baseIndex {
		return r.reader.takeEntries(firstIndex, maxBytes)
	}
	return limitEntries(r.log.listAfter(firstIndex-1), maxBytes)
}

// getLogBudget returns how many bytes of entries one replica may keep in memory.
func (w *worker) getLogBudget() int {
	settings := &w.replicaStore.Settings
	if w.logBytes > settings.NodeLogBytes {
		return min(settings.ReplicaLogBytes, settings.NodeLogBytes/max(1, w.replicas.Len()))
	}
	return settings.ReplicaLogBytes
}

func (r *replica) compactLog() { r.compactLogWithin(r.worker.getLogBudget()) }

// compactLogWithin drops applied entries from memory once all replicas have them, or
// once they exceed budget and are saved.
func (r *replica) compactLogWithin(budget int) {
	// Compacting copies the remaining entries, so it waits for a worthwhile prefix.
	const minPrefixBytes = 16 << 10
	w, log, appliedIndex := r.worker, r.log, r.getAppliedIndex()
	index, byteCount := min(r.replicatedIndex, appliedIndex), log.getBytesAfter(0)
	r.retained.releaseThrough(index)
	if r.reader.unloadThrough(index); r.leader == nil {
		r.reader.unloadThrough(appliedIndex)
	}
	if remaining := log.getBytesAfter(index); byteCount > budget {
		log.compact(max(index, min(log.findIndexForSize(budget/2), r.retained.savedIndex, appliedIndex)))
	} else if byteCount-remaining >= max(minPrefixBytes, remaining) {
		log.compact(index)
	}
	byteCount = log.getBytesAfter(0)
	w.logBytes += byteCount - r.logBytes
	r.logBytes = byteCount
	if byteCount-log.getBytesAfter(appliedIndex) > budget && !w.saver.isBusy {
		w.saveLogs(func() {})
	}
}

// saveLogs calls done once the entries that are now applied need not stay in the node's log.
func (w *worker) saveLogs(done func()) {
	w.saver.callbacks = append(w.saver.callbacks, done)
	if !w.saver.isBusy {
		w.saver.isBusy = true
		w.loop.Post(w.startSave)
	}
}

func (w *worker) startSave() {
	callbacks := w.saver.callbacks
	w.saver.callbacks = nil
	var contents []logstore.Content
	var entries [][]*pb.Entry
	pageCounts := map[*replica]int{}
	replicas := slices.Clone(w.replicas.Members())
	for _, r := range replicas {
		for _, unsaved := range r.retained.listUnsaved(r.id, r.replicatedIndex, r.getAppliedIndex(), w.resources.Settings.BulkBytes) {
			contents = append(contents, logstore.Content{Range: unsaved})
			entries = append(entries, r.log.listAfter(unsaved.BaseIndex)[:unsaved.LastIndex-unsaved.BaseIndex])
			pageCounts[r]++
		}
	}
	if len(contents) == 0 {
		w.finishSave(callbacks)
		return
	}
	w.runtime.Go(func() {
		for index := range contents {
			contents[index].Entries = encodeEntries(entries[index])
		}
		pages := w.replicaStore.logStore.Write(contents)
		w.loop.Post(func() {
			end := 0
			for _, r := range replicas {
				start := end
				switch end += pageCounts[r]; {
				case start == end:
				case pages == nil:
					r.retained.discardThrough(contents[end-1].LastIndex)
				default:
					r.retained.addPages(pages[start:end])
				}
				if r.isRemoved {
					r.retained.clear()
				}
			}
			w.watchDiskBudget()
			w.finishSave(callbacks)
		})
	})
}

func (w *worker) finishSave(callbacks []func()) {
	budget := w.getLogBudget()
	for _, r := range w.replicas.Members() {
		r.compactLogWithin(budget)
	}
	if w.saver.isBusy = len(w.saver.callbacks) > 0; w.saver.isBusy {
		w.loop.Post(w.startSave)
	}
	for _, done := range callbacks {
		done()
	}
}

// watchDiskBudget enforces the budget for as long as the node has retained entries.
func (w *worker) watchDiskBudget() {
	if !w.saver.hasBudgetTimer && w.replicaStore.logStore.EnforceBudget() {
		w.saver.hasBudgetTimer = true
		w.loop.After(tickInterval, func() {
			w.saver.hasBudgetTimer = false
			w.watchDiskBudget()
		})
	}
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
	s.workers[0].loop.Post(s.workers[0].watchDiskBudget)
}
