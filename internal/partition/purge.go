package partition

import (
	"slices"

	"github.com/handoffdb/handoffdb/internal/txn/purge"
)

// CollectPurgeProgress calls done, on some loop, with the progress of all replicas that have data.
func (s *Set) CollectPurgeProgress(done func([]purge.Progress)) {
	results := make([][]purge.Progress, len(s.hosts))
	s.runOnHosts(func(index int, h *host, finished func()) {
		for _, r := range h.replicas.Members() {
			if r.state != nil {
				results[index] = append(results[index], purge.Progress{
					PartitionID: r.id, ExpiryTimestamp: r.state.GetPurgeLimit(), Clock: r.state.State.Clock, ResolvedBefore: r.state.GetClosedTimestamp() + 1,
				})
			}
		}
		finished()
	}, func() { done(slices.Concat(results...)) })
}

// SetPurgeSummary passes summary, which may be nil, to the leaders.
func (s *Set) SetPurgeSummary(summary *purge.Summary) {
	for _, h := range s.hosts {
		h.Loop.Post(func() { h.PurgeSummary = summary })
	}
}
