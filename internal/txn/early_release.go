package txn

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
)

// maxEarlyReleaseCount bounds both the transactions whose writes a read searches
// in memory, and the writes of each.
const maxEarlyReleaseCount = 16

// releaseEarly lets the next writer of a contended key run as soon as the commit
// of prepared transaction c is certain, a replication round before it is applied.
// That commit is durable already, and the writer's own entry follows it in the
// log. Shared and range requests still wait for the apply.
func (m *Manager) releaseEarly(c *transaction) {
	writes := c.writes.List()
	if !c.HasDependents() || c.spilledBytes > 0 || max(len(writes), len(m.released)) >= maxEarlyReleaseCount || slices.ContainsFunc(writes, isAdd) {
		return
	}
	m.Metrics.Increment(metrics.EarlyReleases)
	m.released = append(m.released, c)
	m.locks.ReplaceByExternal(&c.Owner, func(requested lock.Lock) bool {
		isWriter := !requested.IsRange && requested.Mode != lock.Shared
		return !isWriter && slices.ContainsFunc(writes, func(write *api.Mutation) bool { return requested.ContainsKey(write.Key) })
	})
}

// findReleasedWrite returns the committed, unapplied write of key, or nil.
func (m *Manager) findReleasedWrite(key []byte) *api.Mutation {
	for _, c := range m.released {
		if write := c.writes.Get(key); write != nil {
			return write
		}
	}
	return nil
}

// expediteOutcome is called when a request begins to wait for c, since the replica defers
// an outcome that nothing waits for.
func (m *Manager) expediteOutcome(c *transaction) {
	if c.isCommitted {
		m.leader.ExpediteProposals()
	}
}

// expediteBlockers ends the wait of c for holders that have committed, as if it had begun
// before their outcomes were proposed.
func (m *Manager) expediteBlockers(c *transaction) {
	for _, blocker := range m.listWoundCandidates(c) {
		m.expediteOutcome(blocker)
		if blocker.isCommitted && !slices.Contains(m.released, blocker) {
			m.releaseEarly(blocker)
		}
	}
}
