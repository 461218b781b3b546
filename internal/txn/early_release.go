package txn

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/lock"
	"github.com/handoffdb/handoffdb/internal/metrics"
)

// maxEarlyReleaseCount bounds both the transactions whose writes a read searches
// in memory, and the writes of each.
const maxEarlyReleaseCount = 16

// releaseEarly lets the next writer of a contended key run as soon as the commit
// of prepared transaction c is certain, a replication round before it is applied.
// That commit is durable already, and the writer's own entry follows it in the
// log. Shared and range requests still wait for the apply.
func (m *Manager) releaseEarly(c *context) {
	writes := c.writes.list()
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
		if write := c.writes.get(key); write != nil {
			return write
		}
	}
	return nil
}
