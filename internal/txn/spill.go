package txn

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
	"github.com/handoffdb/handoffdb/internal/txn/writeset"
)

// spillEntryDivisor divides Settings.SpillBytes into entries. Each stage of replication
// handles an entry whole, so a payment behind a large one would wait for it at every stage.
const spillEntryDivisor = 4

func (m *Manager) shouldSpill(c *transaction) bool {
	const pressureDivisor = 16
	threshold := m.Settings.SpillBytes
	if m.GetMemoryBytes() > m.Settings.BufferBytes/2 && m.canSpill(c) {
		threshold /= pressureDivisor
	}
	return c.writes.GetBytes() > threshold
}

// spillWrites moves the buffered writes of c into intents, which also takes
// over their locks, and then continues the statement. Delaying the response
// until then bounds the memory of a transaction and paces its client.
//
// The writes stay buffered until the last entry is proposed, so a handoff between two
// entries has them all, and its successor spills them again.
func (m *Manager) spillWrites(c *transaction) {
	if !m.checkSpillSpace(c, c.writes.GetBytes()) {
		return
	}
	c.isSpilling = true
	m.locks.CancelWait(&c.Owner)
	for writes, isFirst := c.writes.List(), c.spilledBytes == 0; len(writes) > 0; isFirst = false {
		count, byteCount := 1, writeset.GetWriteBytes(writes[0])
		for ; count < len(writes) && byteCount+writeset.GetWriteBytes(writes[count]) <= m.Settings.SpillBytes/spillEntryDivisor; count++ {
			byteCount += writeset.GetWriteBytes(writes[count])
		}
		entryWrites, isLast := writes[:count], count == len(writes)
		m.cleanup.PaceSpill(byteCount, isFirst, c.isOpen, func() { m.scheduleSpill(c, entryWrites, byteCount, isLast) })
		writes = writes[count:]
	}
}

func (m *Manager) scheduleSpill(c *transaction, writes []*api.Mutation, byteCount int, isLast bool) {
	m.leader.ScheduleBulk(byteCount, func() {
		// The entries of other transactions may have taken the space while this one waited.
		if c.state != stateOpen || !m.checkOwnerLimit(c) || !m.checkSpillSpace(c, byteCount) {
			return
		}
		applied := func() {}
		if isLast {
			spilled := c.writes
			c.writes, applied = writeset.Set{}, func() { m.finishSpill(c, &spilled) }
		}
		m.recordChange(c)
		m.proposeSpill(c, writes, byteCount, applied)
	})
}

func (m *Manager) finishSpill(c *transaction, spilled *writeset.Set) {
	if c.state != stateOpen || m.leader.IsFrozen() {
		return
	}
	m.registerIntentLocks(c)
	m.locks.ReleaseRedundant(&c.Owner, spilled.Implies)
	c.isSpilling = false
	m.executeCall(c)
}

func (m *Manager) registerIntentLocks(c *transaction) {
	owner := m.partition.Intents.GetOwner(c.ID[:])
	m.locks.SetExternal(&c.Owner, func(requested lock.Lock) bool {
		if requested.IsRange {
			return m.partition.Intents.HasKeyInRange(owner, requested.Key, requested.End)
		}
		return m.partition.Intents.HasKey(owner, requested.Key)
	})
}
