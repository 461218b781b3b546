package txn

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/lock"
	"github.com/handoffdb/handoffdb/internal/metrics"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// GetHandoffBytes estimates the size of the handoff that Freeze would return.
func (m *Manager) GetHandoffBytes() int { return m.ownBytes }

// HasRecentContext reports whether a transaction that began here within maxAge
// is still open.
func (m *Manager) HasRecentContext(maxAge time.Duration) bool {
	return slices.ContainsFunc(m.contexts.Members(), func(c *context) bool {
		return c.state == stateOpen && m.Loop.Now()-c.creationTime < maxAge
	})
}

// CanSplit reports whether no transaction has prepared or provisional state,
// which a split could not divide.
func (m *Manager) CanSplit() bool {
	return len(m.partition.State.Owners) == 0 && !slices.ContainsFunc(m.contexts.Members(), func(c *context) bool {
		return c.spilledBytes > 0 || c.hasRecord() && len(c.participants) > 1
	})
}

// Freeze stops the Manager at a statement boundary, and returns the chunks of
// its handoff, which the caller logs after all earlier proposals. A transaction
// is either in the handoff or has a record in those proposals, never both.
//
// Waiting requests are not part of the handoff. Their clients resend them, and
// the age order of the lock queues restores their positions.
func (m *Manager) Freeze() (chunks []*api.HandoffChunk) {
	m.isFrozen = true
	batch, batchBytes := &api.TransactionContexts{}, 0
	endChunk := func(isLast bool) {
		chunks = append(chunks, &api.HandoffChunk{FormatVersion: storage.HandoffFormatVersion, Contexts: api.MustMarshal(batch), Seal: isLast})
		batch.Contexts, batchBytes = batch.Contexts[:0], 0
	}
	for _, c := range m.contexts.Members() {
		if c.hasRecord() {
			continue
		}
		if batchBytes >= m.Settings.BulkBytes {
			endChunk(false)
		}
		batch.Contexts = append(batch.Contexts, m.exportContext(c))
		batchBytes += c.accountedBytes
	}
	endChunk(true)
	return chunks
}

func (m *Manager) exportContext(c *context) *api.TransactionContext {
	now := m.Loop.Now()
	return &api.TransactionContext{
		Header: &api.TransactionHeader{
			Id: c.ID[:], Priority: c.Priority, Epoch: c.epoch, Sequence: c.sequence,
			TimeoutMs: uint32(max(c.deadline-now, 0).Milliseconds()), ExpiresWhenIdle: c.expiresWhenIdle,
		},
		Writes: c.writes.writes, Locks: exportLocks(c),
		IdleMs: uint32((now - c.activityTime).Milliseconds()), AbortCause: c.abortCause,
	}
}

// exportLocks returns the locks of c that its writes do not imply.
func exportLocks(c *context) (locks []*api.Lock) {
	for held := range c.ListLocks() {
		if !c.writes.implies(held) {
			locks = append(locks, &api.Lock{Key: held.Key, End: held.End, IsRange: held.IsRange, Mode: uint32(held.Mode)})
		}
	}
	return locks
}

// restoreLocks gives c the writes and locks that are inside the partition, which
// after a split is only a part of them.
func (m *Manager) restoreLocks(c *context, writes []*api.Mutation, locks []*api.Lock) {
	partition := m.partition.State.Partition
	for _, write := range writes {
		if partition.ContainsKey(write.Key) {
			c.writes.put(write)
			m.locks.Restore(&c.Owner, lock.Lock{Key: write.Key, Mode: getWriteMode(write)})
		}
	}
	for _, exported := range locks {
		held := lock.Lock{Key: exported.Key, IsRange: exported.IsRange, Mode: lock.Mode(exported.Mode)}
		if held.IsRange && partition.Overlaps(exported.Key, exported.End) {
			held.Key, held.End = partition.ClampRange(exported.Key, exported.End)
		} else if held.IsRange || !partition.ContainsKey(held.Key) {
			continue
		}
		m.locks.Restore(&c.Owner, held)
		*c.getReadLockBytes(held.Mode) += getLockBytes(held)
	}
	m.updateBytes(c)
}

func (m *Manager) restorePrepared() {
	for _, prepared := range m.partition.ListPrepared() {
		record := prepared.Record
		c := m.addContext(api.TransactionID(record.Id), record.Priority)
		c.state, c.IsCommitting, c.participants = statePrepared, true, record.Participants
		m.restoreLocks(c, record.Writes, record.Locks)
	}
}

func (m *Manager) importHandoff(chunks [][]byte) {
	for _, chunk := range chunks {
		contexts := api.MustUnmarshal(chunk, &api.TransactionContexts{}).Contexts
		m.Metrics.Add(metrics.ContextsHandedOff, int64(len(contexts)))
		for _, exported := range contexts {
			c := m.openContext(exported.Header, exported.Header.Epoch)
			c.sequence = exported.Header.Sequence
			c.activityTime -= time.Duration(exported.IdleMs) * time.Millisecond
			c.creationTime = c.activityTime
			if c.abortCause = exported.AbortCause; c.abortCause != api.AbortCause_ABORT_CAUSE_UNSPECIFIED {
				c.state = stateAborted
			}
			m.restoreLocks(c, exported.Writes, exported.Locks)
		}
	}
}

// restoreProvisional attaches provisional writes to their contexts, and aborts
// the transactions whose contexts were lost.
func (m *Manager) restoreProvisional() {
	for _, owner := range m.partition.State.Owners {
		if owner.CommitTimestamp != 0 {
			continue
		}
		id := api.TransactionID(owner.Id)
		if c := m.contextsByID[id]; c != nil {
			c.spilledBytes = m.Settings.SpillBytes
			m.registerProvisionalLocks(c)
		} else {
			m.finish(m.addContext(id, 0), api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_CONTEXT_LOST))
		}
	}
}
