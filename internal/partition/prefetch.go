package partition

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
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
func (h *host) prefetchRequest(received *call, class eventloop.Class) (isDeferred bool) {
	r := h.replicasByID[received.request.PartitionId]
	// A refusal must stay cheaper than a read.
	if r == nil || r.state == nil || r.isPaused() || h.permits.isOverloaded(received.request) {
		return false
	}
	h.prober.Start(r.state, h.Settings.StepBytes)
	h.probeRequest(received.request)
	job := h.prober.Finish()
	if job == nil {
		return false
	}
	h.prefetches.addJob(uint64(class), job, func() {
		h.Loop.Schedule(class, func() { h.dequeueCall(received, class) })
	})
	return true
}

// probeRequest omits scans and snapshot reads, which run outside the loop anyway.
func (h *host) probeRequest(request *api.Request) {
	probeMutations := func(mutations []*api.Mutation) {
		for _, mutation := range mutations {
			h.prober.ProbeKey(mutation.GetKey(), mutation.GetKind() == api.MutationKind_MUTATION_KIND_ADD)
		}
	}
	switch body := request.Body.(type) {
	case *api.Request_Statement:
		for _, read := range body.Statement.GetKeys() {
			h.prober.ProbeKey(read.GetKey(), true)
		}
		probeMutations(body.Statement.GetMutations())
	case *api.Request_Commit:
		for _, condition := range body.Commit.GetConditions() {
			h.prober.ProbeKey(condition.GetKey(), true)
		}
		probeMutations(body.Commit.GetMutations())
	case *api.Request_Read:
		if body.Read.GetSnapshotId() == 0 {
			for _, key := range body.Read.GetKeys() {
				h.prober.ProbeKey(key, true)
			}
		}
	case *api.Request_Status:
		if id := body.Status.GetTransactionId(); len(id) == api.TransactionIDBytes {
			h.prober.ProbeOutcome(api.TransactionID(id))
		}
	}
}

// prefetchEntries loads in the background what applying entries would wait for: the rows of
// additions, and under a pin those of all writes, for their undo records. deferOutput holds
// the replica back meanwhile. A leader has read the rows of its additions already. If the entries
// read more than a step, the rows of the large ones stay in memory until they are applied.
func (r *replica) prefetchEntries(entries []*pb.Entry) {
	if len(entries) == 0 || r.state == nil || r.isPaused() {
		return
	}
	h, hasPin := r.host, len(r.state.State.Pins) > 0
	if r.leader != nil && !hasPin {
		return
	}
	h.prober.Start(r.state, h.Settings.StepBytes)
	for _, entry := range entries {
		visitLoggedWrites(entry, hasPin, h.prober.ProbeWrite)
	}
	if h.prober.IsExhausted() {
		r.loadLargeEntries(entries, hasPin)
	}
	if job := h.prober.Finish(); job != nil {
		r.prefetchCount++
		h.addEntryPrefetch(job, r.finishPrefetch)
	}
}

func visitLoggedWrites(entry *pb.Entry, hasPin bool, visit func(key []byte, readsRow bool)) {
	if entry.GetType() == pb.EntryNormal {
		for kind, key := range logpb.ListLoggedWrites(entry.Data) {
			visit(key, hasPin || kind == api.MutationKind_MUTATION_KIND_ADD)
		}
	}
}

func (r *replica) loadLargeEntries(entries []*pb.Entry, hasPin bool) {
	var keys [][]byte
	for _, entry := range entries {
		previousCount := len(keys)
		visitLoggedWrites(entry, hasPin, func(key []byte, readsRow bool) {
			if readsRow {
				keys = append(keys, key)
			}
		})
		if storage.FitsInStep(len(keys)-previousCount, r.host.Settings.StepBytes) {
			keys = keys[:previousCount]
		}
	}
	if len(keys) > 0 {
		r.prefetchCount++
		loader := r.state.NewEntryLoader(keys, entries[0].GetIndex(), entries[len(entries)-1].GetIndex())
		loader.LoadInBackground(entryLoadJobCount, r.host.addEntryPrefetch, r.finishPrefetch)
	}
}

func (h *host) addEntryPrefetch(run, done func()) {
	h.prefetches.addJob(uint64(eventloop.ClassUrgent), run, done)
}

func (r *replica) finishPrefetch() {
	r.prefetchCount--
	r.markDirty()
}
