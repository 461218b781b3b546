package txn

import (
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
	"github.com/handoffdb/handoffdb/internal/txn/writeset"
)

// The leader bounds what a request reads, writes and holds before it proposes an
// entry, since a committed entry cannot be refused. See journal/bounded-work.md.

const (
	// maxLockBytes bounds the locks with which a context may start a request. It exceeds
	// the read locks before an escalation plus those of the largest request, so only
	// the locks of abandoned requests reach it. A context then fits in one log entry.
	maxLockBytes = 16 << 20
	// maxOwnerCount bounds a partition's transactions with intents. Each
	// is part of its state record, and of every read.
	maxOwnerCount = 1024
	// maxSplitTransactionBytes bounds the transactions that both halves of a split import before they serve.
	maxSplitTransactionBytes = 256 << 20
	// smallTransactionBytes is the memory up to which a transaction continues on a full loop.
	smallTransactionBytes = 16 << 10
)

// getTransactionBytes returns the memory of the contexts of id on all partitions of the loop.
func (r *Resources) getTransactionBytes(id api.TransactionID) (byteCount int) {
	for _, m := range r.busyManagers.Members() {
		if c := m.transactionsByID[id]; c != nil {
			byteCount += c.accountedBytes
		}
	}
	return byteCount
}

// abortAtLimit aborts open transaction c, and tells its client the description of the limit.
func (m *Manager) abortAtLimit(c *transaction, description string) {
	c.abortLimit = description
	m.abort(c, api.AbortCause_ABORT_CAUSE_OVERLOADED)
}

// checkMemoryLimits reports whether open transaction c may execute its request, and
// otherwise aborts it. Admitted transactions may grow by a quarter of the loop's memory,
// so that they can end.
func (m *Manager) checkMemoryLimits(c *transaction) bool {
	switch {
	case c.getTotalLockBytes() > maxLockBytes:
		m.abortAtLimit(c, fmt.Sprintf("its locks on partition %d exceed the limit of %d MiB", m.id, maxLockBytes>>20))
	case m.GetMemoryBytes() > m.Settings.BufferBytes+m.Settings.BufferBytes/4 && m.getTransactionBytes(c.ID)+c.call.GetRequest().SizeVT() > smallTransactionBytes:
		m.abortAtLimit(c, m.DescribeMemoryLimit())
	default:
		return true
	}
	return false
}

func (c *transaction) getTotalLockBytes() int {
	return c.GetLockBytes(lock.Shared) + c.GetLockBytes(lock.Increment) + c.GetLockBytes(lock.Exclusive)
}

func (m *Manager) canSpill(c *transaction) bool {
	return c.spilledBytes > 0 || len(m.partition.State.Owners) < maxOwnerCount
}

// checkOwnerLimit reports whether c can spill, and otherwise aborts it.
func (m *Manager) checkOwnerLimit(c *transaction) bool {
	if m.canSpill(c) {
		return true
	}
	m.abortAtLimit(c, fmt.Sprintf("partition %d has reached its limit of %d large transactions", m.id, maxOwnerCount))
	return false
}

// acquireLock reports whether c holds requested. Otherwise its call is executed again,
// once the lock may be free or in the next turn: every large transaction of the partition
// can cost a read, and the locks that c already holds cost none.
func (m *Manager) acquireLock(c *transaction, requested lock.Lock) bool {
	if c.wait.readBytes >= m.Settings.StepBytes {
		c.wait.readBytes = 0
		m.scheduleNextStep(c)
		return false
	}
	// Visiting a queued range takes as long as reading waiterVisitBytes.
	const waiterVisitBytes = 8
	meter, visitedCount := m.partition.Rows.StartMeter(), m.locks.GetVisitedWaiterCount()
	isHeld := m.locks.Acquire(&c.Owner, requested)
	c.wait.readBytes += meter.GetBytes() + waiterVisitBytes*(m.locks.GetVisitedWaiterCount()-visitedCount)
	return isHeld
}

// planCommitWrites returns the writes for the commit or prepare record of c. If that
// record would be too large, or applying it would read more than a step, it proposes the
// puts and deletes as a spill first, which intent resolutions then move in steps. Both entries
// are proposed in one callback, so no handoff separates them. It reports false if it
// has aborted c.
func (m *Manager) planCommitWrites(c *transaction, isPrepare bool) (writes []*api.Mutation, ok bool) {
	if m.hasLargeWriteSet(c) && !m.checkSpillSpace(c, c.writes.GetBytes()) {
		return nil, false
	}
	writes = c.writes.List()
	// A pin can be applied between a prepare and its outcome.
	hasPin := isPrepare || m.snapshots.MayHavePin()
	if c.writes.GetBytes()+c.getTotalLockBytes() <= api.MaxEntryBytes/2 && !m.partition.Rows.ReplacesMoreThan(m.Settings.StepBytes, c.ID[:], writes, hasPin) {
		return writes, true
	}
	isIncrement := func(write *api.Mutation) bool { return writeset.GetWriteMode(write) == lock.Increment }
	spilled := slices.DeleteFunc(slices.Clone(writes), isIncrement)
	if len(spilled) == 0 {
		return writes, true
	}
	if !m.checkOwnerLimit(c) {
		return nil, false
	}
	m.proposeSpill(c, spilled, c.writes.GetBytes(), func() {})
	return slices.DeleteFunc(slices.Clone(writes), func(write *api.Mutation) bool { return !isIncrement(write) }), true
}

func (m *Manager) proposeSpill(c *transaction, writes []*api.Mutation, byteCount int, applied func()) {
	c.spilledBytes += byteCount
	m.Metrics.Increment(metrics.Spills)
	record := &logpb.TransactionRecord{Id: c.ID[:], Writes: writes}
	m.leader.Propose(&logpb.Command{Body: &logpb.Command_Spill{Spill: record}}, func(storage.Effects) { applied() })
}
