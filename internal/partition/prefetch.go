package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// maxPrefetchCount bounds a loop's concurrent prefetches, each of which blocks a thread.
// At 1 ms per disk read, they serve more requests than the loop can.
const maxPrefetchCount = 32

// entryLoadJobCount is how many of them load the rows of large entries of one append.
const entryLoadJobCount = 8

// prefetchRequest reports whether received has to wait for the disk. A job then loads what it
// reads, since a read on the loop delays all its partitions, and queues it again. Later
// requests may overtake it, as they do when a client reconnects. See journal/cold-reads.md.
func (w *worker) prefetchRequest(received *call, class eventloop.Class) (isDeferred bool) {
	r := w.replicasByID[received.request.PartitionId]
	// A refusal must stay cheaper than a read.
	if r == nil || r.state == nil || r.isPaused() || w.permits.IsOverloaded(received.request) {
		return false
	}
	w.prober.Start(r.state, w.resources.Settings.StepBytes)
	w.probeRequest(received.request)
	job := w.prober.Finish()
	if job == nil {
		return false
	}
	w.prefetches.AddJob(uint64(class), job, func() {
		w.loop.Schedule(class, func() { w.dequeueCall(received, class) })
	})
	return true
}

// probeRequest omits scans and snapshot reads, which run outside the loop anyway.
func (w *worker) probeRequest(request *api.Request) {
	probeMutations := func(mutations []*api.Mutation) {
		for _, mutation := range mutations {
			w.prober.ProbeKey(mutation.GetKey(), mutation.GetKind() == api.MutationKind_MUTATION_KIND_ADD)
		}
	}
	switch body := request.Body.(type) {
	case *api.Request_Statement:
		for _, read := range body.Statement.GetKeys() {
			w.prober.ProbeKey(read.GetKey(), true)
		}
		probeMutations(body.Statement.GetMutations())
	case *api.Request_Commit:
		for _, condition := range body.Commit.GetConditions() {
			w.prober.ProbeKey(condition.GetKey(), true)
		}
		probeMutations(body.Commit.GetMutations())
	case *api.Request_Read:
		if body.Read.GetSnapshotId() == 0 {
			for _, key := range body.Read.GetKeys() {
				w.prober.ProbeKey(key, true)
			}
		}
	case *api.Request_Status:
		if id := body.Status.GetTransactionId(); len(id) == api.TransactionIDBytes {
			w.prober.ProbeOutcome(api.TransactionID(id))
		}
	}
}

// prefetchEntries loads in the background what applying entries would wait for: the rows of
// additions, and under a pin those of all writes, for their undo records. deferOutput holds
// the replica back meanwhile. A leader has read the rows of its additions already. If the entries
// read more than a step, the rows of the large ones stay in memory until they are applied.
func (r *replica) prefetchEntries(entries []*raftlog.Entry) {
	if len(entries) == 0 || r.state == nil || r.isPaused() {
		return
	}
	w, hasPin := r.worker, len(r.state.State.Pins) > 0
	if r.leader != nil && !hasPin {
		return
	}
	w.prober.Start(r.state, w.resources.Settings.StepBytes)
	for _, entry := range entries {
		visitLoggedWrites(entry, hasPin, w.prober.ProbeWrite)
	}
	if w.prober.IsExhausted() {
		r.loadLargeEntries(entries, hasPin)
	}
	if job := w.prober.Finish(); job != nil {
		r.prefetchCount++
		w.addEntryPrefetch(job, r.finishPrefetch)
	}
}

func visitLoggedWrites(entry *raftlog.Entry, hasPin bool, visit func(key []byte, readsRow bool)) {
	if !raftlog.IsConfiguration(entry) {
		for kind, key := range logpb.ListLoggedWrites(entry.Data) {
			visit(key, hasPin || kind == api.MutationKind_MUTATION_KIND_ADD)
		}
	}
}

func (r *replica) loadLargeEntries(entries []*raftlog.Entry, hasPin bool) {
	var keys [][]byte
	for _, entry := range entries {
		previousCount := len(keys)
		visitLoggedWrites(entry, hasPin, func(key []byte, readsRow bool) {
			if readsRow {
				keys = append(keys, key)
			}
		})
		if storage.FitsInStep(len(keys)-previousCount, r.worker.resources.Settings.StepBytes) {
			keys = keys[:previousCount]
		}
	}
	if len(keys) > 0 {
		r.prefetchCount++
		loader := r.state.Rows.NewEntryLoader(keys, entries[0].GetIndex(), entries[len(entries)-1].GetIndex())
		loader.LoadInBackground(entryLoadJobCount, r.worker.addEntryPrefetch, r.finishPrefetch)
	}
}

func (w *worker) addEntryPrefetch(run, done func()) {
	w.prefetches.AddJob(uint64(eventloop.ClassUrgent), run, done)
}

func (r *replica) finishPrefetch() {
	r.prefetchCount--
	r.markDirty()
}
