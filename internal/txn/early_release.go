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
	if !c.HasDependents() || c.spilledBytes > 0 || max(len(writes), len(m.rows.released)) >= maxEarlyReleaseCount || slices.ContainsFunc(writes, isAdd) {
		return
	}
	m.Metrics.Increment(metrics.EarlyReleases)
	m.rows.released = append(m.rows.released, c)
	m.locks.ReplaceByExternal(&c.Owner, func(requested lock.Lock) bool {
		isWriter := !requested.IsRange && requested.Mode != lock.Shared
		return !isWriter && slices.ContainsFunc(writes, func(write *api.Mutation) bool { return requested.ContainsKey(write.Key) })
	})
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
	for _, blocker := range m.wounder.listWoundCandidates(c) {
		m.expediteOutcome(blocker)
		if blocker.isCommitted && !slices.Contains(m.rows.released, blocker) {
			m.releaseEarly(blocker)
		}
	}
}
