package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/eventloop"
	"github.com/handoffdb/handoffdb/internal/storage"
)

const (
	// maxPrefetchCount bounds a node's concurrent prefetches, each of which blocks a
	// thread. A solid-state disk gains little from a deeper queue.
	maxPrefetchCount = 256
	// maxPrefetchKeys bounds the reads of one prefetch, and with them its duration.
	maxPrefetchKeys = 16
)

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
		storage.PrefetchRows(s.Engine, request.PartitionId, keys[:min(len(keys), maxPrefetchKeys)])
		s.prefetchCount.Add(-1)
		h.Loop.Schedule(class, handle)
	})
}

// listReadKeys returns the keys whose rows request reads. The commit of an
// existing context is exempt, because it holds locks and has read most of its rows.
func listReadKeys(request *api.Request) (keys [][]byte) {
	for _, read := range request.GetStatement().GetKeys() {
		keys = append(keys, read.GetKey())
	}
	if commit := request.GetCommit(); commit != nil && commit.GetHeader().GetEpoch() == 0 {
		for _, condition := range commit.Conditions {
			keys = append(keys, condition.GetKey())
		}
		for _, mutation := range commit.Mutations {
			if mutation.GetKind() == api.MutationKind_MUTATION_KIND_ADD {
				keys = append(keys, mutation.Key)
			}
		}
	}
	return append(keys, request.GetRead().GetKeys()...)
}
