package partition

import (
	"slices"

	"github.com/handoffdb/handoffdb/internal/txn/purge"
)

// CollectPurgeProgress calls done, on some loop, with the progress of all replicas that have data.
func (s *ReplicaStore) CollectPurgeProgress(done func([]purge.Progress)) {
	results := make([][]purge.Progress, len(s.workers))
	s.runOnWorkers(func(index int, w *worker, finished func()) {
		for _, r := range w.replicas.Members() {
			if r.state != nil {
				results[index] = append(results[index], purge.Progress{
					PartitionID: r.id, ExpiryTimestamp: r.state.Outcomes.GetPurgeLimit(), Clock: r.state.State.Clock, ResolvedBefore: r.state.Clock.GetClosedTimestamp() + 1,
				})
			}
		}
		finished()
	}, func() { done(slices.Concat(results...)) })
}

// SetPurgeSummary passes summary, which may be nil, to the leaders.
func (s *ReplicaStore) SetPurgeSummary(summary *purge.Summary) {
	for _, w := range s.workers {
		w.loop.Post(func() { w.resources.PurgeSummary = summary })
	}
}
