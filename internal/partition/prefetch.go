package partition

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/eventloop"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// maxPrefetchCount bounds a node's concurrent prefetches, each of which blocks a
// thread. A solid-state disk gains little from a deeper queue.
const maxPrefetchCount = 256

// postAfterPrefetch posts handle to the loop of h. While rows come from the disk,
// it first reads those of request in the background, since a read on the loop
// delays all its partitions. Later requests may then overtake request, as they
// do when a client reconnects. See journal/engine.md.
func (s *Set) postAfterPrefetch(h *host, class eventloop.Class, request *api.Request, handle func()) {
	var keys [][]byte
	if s.Engine.IsReadingFromDisk() && s.prefetchCount.Load() < maxPrefetchCount {
		keys = listReadKeys(request)
	}
	if len(keys) == 0 {
		h.Loop.Schedule(class, handle)
		return
	}
	s.prefetchCount.Add(1)
	s.Runtime.Go(func() {
		storage.PrefetchRows(s.Engine, request.PartitionId, keys, s.Settings.StepBytes)
		s.prefetchCount.Add(-1)
		h.Loop.Schedule(class, handle)
	})
}

// listReadKeys returns the keys whose rows request reads. A snapshot read runs
// outside the loop anyway.
func listReadKeys(request *api.Request) (keys [][]byte) {
	for _, read := range request.GetStatement().GetKeys() {
		keys = append(keys, read.GetKey())
	}
	for _, condition := range request.GetCommit().GetConditions() {
		keys = append(keys, condition.GetKey())
	}
	for _, mutation := range request.GetCommit().GetMutations() {
		if mutation.GetKind() == api.MutationKind_MUTATION_KIND_ADD {
			keys = append(keys, mutation.Key)
		}
	}
	if read := request.GetRead(); read.GetSnapshotId() == 0 {
		keys = append(keys, read.GetKeys()...)
	}
	return keys
}

// prefetchEntries reads in the background what applying entries will read, while rows come
// from the disk. deferOutput holds the replica back meanwhile. A leader has read the rows of
// its additions already.
func (r *replica) prefetchEntries(entries []*pb.Entry) {
	s := r.host.set
	if len(entries) == 0 || r.isPaused() || !s.Engine.IsReadingFromDisk() {
		return
	}
	hasPin := len(r.state.State.Pins) > 0
	if r.leader != nil && !hasPin {
		return
	}
	var keys [][]byte
	for _, entry := range entries {
		if entry.GetType() == pb.EntryNormal {
			keys = storage.AppendReadKeys(keys, r.host.commitDecoder.Decode(entry.Data), hasPin)
		}
	}
	if len(keys) == 0 {
		return
	}
	r.prefetchCount++
	s.Runtime.Go(func() {
		storage.PrefetchRows(s.Engine, r.id, keys, s.Settings.StepBytes)
		r.host.Loop.Post(func() {
			r.prefetchCount--
			r.markDirty()
		})
	})
}
