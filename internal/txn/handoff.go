package txn

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
	"github.com/handoffdb/handoffdb/internal/txn/writeset"
	"github.com/handoffdb/handoffdb/internal/util/protofield"
)

// copyState relates a context to the handoff chunks exported so far.
type copyState uint8

const (
	copyAbsent copyState = iota
	copyCurrent
	// copyAged is current except for its timers: it precedes a renewal.
	copyAged
	copyStale
)

// timerBytes is the estimated size of an logpb.ContextTimers.
const timerBytes = 40

// handoffExport is the progress of a handoff at the old leader.
type handoffExport struct {
	chunkCount int
	// nextIndex is where the search for uncopied contexts continues.
	nextIndex int
	// endedIDs are copied transactions that the next chunk must remove.
	endedIDs [][]byte
	pacing   exportPacing
	// predecessor holds the sealed export of this node's previous term, from NewSuccessor
	// until the first ImportStep.
	predecessor *sealedManager
}

// revokeCopy removes the copy of c, which has ended or has a record in the log.
func (e *handoffExport) revokeCopy(c *transaction) {
	if c.export.copyState != copyAbsent {
		c.export.copyState = copyAbsent
		e.endedIDs = append(e.endedIDs, c.ID[:])
	}
}

// getUncopiedBytes estimates what a switch has yet to export of c.
func (c *transaction) getUncopiedBytes() int {
	switch {
	case c.hasRecord() || c.export.copyState == copyCurrent:
		return 0
	case c.export.copyState == copyAged:
		return timerBytes
	}
	return c.accountedBytes
}

// GetUncopiedBytes estimates the size of the chunks that Freeze would return.
func (m *Manager) GetUncopiedBytes() (byteCount int) {
	for _, c := range m.transactions.Members() {
		byteCount += c.getUncopiedBytes()
	}
	return byteCount
}

// HasRecentContext reports whether a transaction that began here within maxAge
// is still open.
func (m *Manager) HasRecentContext(maxAge time.Duration) bool {
	return slices.ContainsFunc(m.transactions.Members(), func(c *transaction) bool {
		return c.state == stateOpen && m.Loop.Now()-c.creationTime < maxAge
	})
}

// IsTooLargeToSplit reports whether a transaction has provisional state, which a split
// could not divide, or the contexts exceed maxSplitContextBytes.
func (m *Manager) IsTooLargeToSplit() bool {
	return m.ownBytes > maxSplitContextBytes || len(m.partition.State.Owners) > 0
}

// CanSplit also requires that no prepare record or spill is applied or proposed.
func (m *Manager) CanSplit() bool {
	return !m.IsTooLargeToSplit() && m.partition.Prepared.Len() == 0 && !slices.ContainsFunc(m.transactions.Members(), func(c *transaction) bool {
		return c.spilledBytes > 0 || c.hasRecord() && len(c.record.Participants) > 1
	})
}

// ExportChunk returns the next chunk of a handoff, whose contexts it appends to
// buffer, and whether it leaves nothing uncopied but changes since StartPacing. The
// Manager keeps serving; a context that changes is exported again.
func (m *Manager) ExportChunk(buffer []byte) (chunk *logpb.HandoffChunk, isComplete bool) {
	export, writer := &m.export, newChunkWriter(m, buffer)
	if m.HasManyChanges() && export.pacing.creditBytes >= 0 {
		writer.writeChanged()
	}
	changedBytes := writer.getBytes()
	isComplete = writer.writeUnchanged()
	export.pacing.creditBytes += writer.getBytes() - 2*changedBytes
	writer.writeChanged()
	buffer = api.MustAppend(writer.buffer, &logpb.TransactionContexts{EndedIds: export.endedIDs})
	export.endedIDs = nil
	export.chunkCount++
	return &logpb.HandoffChunk{FormatVersion: storage.HandoffFormatVersion, Contexts: buffer, First: export.chunkCount == 1}, isComplete
}

// CancelExport abandons the handoff. It returns a chunk that discards the exported
// ones, or nil if there are none.
func (m *Manager) CancelExport() *logpb.HandoffChunk {
	for _, c := range m.export.pacing.changed {
		c.export.changedBytes = 0
	}
	chunkCount := m.export.chunkCount
	if m.export = (handoffExport{}); chunkCount == 0 {
		return nil
	}
	for _, c := range m.transactions.Members() {
		c.export.copyState = copyAbsent
	}
	return &logpb.HandoffChunk{FormatVersion: storage.HandoffFormatVersion, First: true}
}

// Freeze stops the Manager at a statement boundary, and returns the remaining
// chunks of its handoff, which the caller logs after all earlier proposals. A
// transaction is either in the handoff or has a record in those proposals.
//
// Waiting requests are not part of the handoff. Their clients resend them, and
// the age order of the lock queues restores their positions.
func (m *Manager) Freeze() (chunks []*logpb.HandoffChunk) {
	for _, s := range m.services {
		s.Freeze()
	}
	m.leader.Freeze()
	for {
		chunk, isComplete := m.ExportChunk(nil)
		if chunks = append(chunks, chunk); isComplete && len(m.export.pacing.changed) == 0 {
			chunk.Contexts, chunk.Seal = m.exportReadOnlyCommits(chunk.Contexts), true
			return chunks
		}
	}
}

// exportContext sets exported, except for the packed writes, which it returns.
func exportContext(c *transaction, timers *logpb.ContextTimers, exported *logpb.TransactionContext) (packed []byte) {
	writes, packed := c.writes.Export()
	*exported.Header = api.TransactionHeader{
		Id: c.ID[:], Priority: c.Priority, Epoch: c.epoch, Sequence: c.sequence,
		TimeoutMs: timers.TimeoutMs, ExpiresWhenIdle: c.expiresWhenIdle,
	}
	*exported = logpb.TransactionContext{
		Header: exported.Header, Writes: writes, Locks: exportLocks(c),
		IdleMs: timers.IdleMs, AbortCause: c.abortCause, IdListed: c.isIDListed,
	}
	return packed
}

// exportLocks returns the locks of c that its writes do not imply.
func exportLocks(c *transaction) (locks []*logpb.Lock) {
	for held := range c.ListLocks() {
		if !c.writes.Implies(held) {
			locks = append(locks, &logpb.Lock{Key: held.Key, End: held.End, IsRange: held.IsRange, Mode: uint32(held.Mode)})
		}
	}
	return locks
}

// restoreLocks gives c the writes and locks that are inside the partition, which
// after a split is only a part of them.
func (m *Manager) restoreLocks(c *transaction, writes []*api.Mutation, locks []*logpb.Lock) {
	partition := m.partition.State.Partition
	for _, write := range writes {
		if partition.ContainsKey(write.Key) {
			c.writes.Put(write)
			m.locks.Restore(&c.Owner, lock.Lock{Key: write.Key, Mode: writeset.GetWriteMode(write)})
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
	}
	m.recordChange(c)
}

func (m *Manager) restorePrepared() {
	for prepared := range m.partition.Prepared.All() {
		record := prepared.Record
		c := m.addTransaction(api.TransactionID(record.Id), record.Priority)
		c.setState(statePrepared)
		c.record.Participants = record.Participants
		m.restoreLocks(c, record.Writes, record.Locks)
		m.restoreReservations(c, record.Writes)
	}
}

// ImportChunk applies the next chunk of a handoff, before Start. Chunks from
// different times can hold conflicting locks, but a sealed handoff cannot.
func (m *Manager) ImportChunk(chunk []byte) {
	m.importedCount++
	batch := &logpb.TransactionContexts{}
	transactions := protofield.DecodeExcept(chunk, contextsField, batch)
	for _, id := range batch.EndedIds {
		m.removeCopy(id)
	}
	exported := &logpb.TransactionContext{Header: &api.TransactionHeader{}}
	for field := range protofield.List(transactions) {
		if field.Number == contextsField {
			*exported.Header = api.TransactionHeader{}
			*exported = logpb.TransactionContext{Header: exported.Header}
			m.importContext(exported, protofield.DecodeExcept(field.Content, writeset.PackedField, exported))
		}
	}
	for _, commit := range batch.ReadOnlyCommits {
		m.addReadOnlyCommit(commit.Epoch, time.Duration(commit.TimeoutMs)*time.Millisecond)
	}
	for _, timers := range batch.Timers {
		m.importTimers(m.transactionsByID[api.TransactionID(timers.Id)], timers.TimeoutMs, timers.IdleMs)
	}
}

// ImportStep imports about Settings.BulkBytes of the chunks that follow those passed to
// ImportChunk, and reports whether all of handoff is imported.
func (m *Manager) ImportStep(handoff [][]byte) (isComplete bool) {
	if m.HasPredecessor() {
		m.reclaimTransactions(len(handoff))
	}
	for byteCount := 0; m.importedCount < len(handoff) && byteCount < m.Settings.BulkBytes; {
		byteCount += len(handoff[m.importedCount])
		m.ImportChunk(handoff[m.importedCount])
	}
	return m.importedCount == len(handoff)
}

func (m *Manager) removeCopy(id []byte) {
	if c := m.transactionsByID[api.TransactionID(id)]; c != nil {
		m.removeTransaction(c)
	}
}

// importContext takes the encoded writes apart from exported, which it does not retain.
func (m *Manager) importContext(exported *logpb.TransactionContext, writes []byte) {
	m.removeCopy(exported.Header.Id)
	c := m.openTransaction(exported.Header, exported.Header.Epoch)
	c.sequence, c.isInherited = exported.Header.Sequence, true
	c.isIDListed = exported.IdListed
	if c.abortCause = exported.AbortCause; c.abortCause != api.AbortCause_ABORT_CAUSE_UNSPECIFIED {
		c.setState(stateAborted)
	}
	if !m.restorePackedWrites(c, writes) {
		exported.Writes = api.MustUnmarshalShared(writes, &logpb.TransactionContext{}).Writes
	}
	m.restoreLocks(c, exported.Writes, exported.Locks)
	m.importTimers(c, exported.Header.TimeoutMs, exported.IdleMs)
}

// ClaimInheritedContext reports, at most once per context, whether that of id came from a handoff.
// Only then can a split have given a part of it to a child.
func (m *Manager) ClaimInheritedContext(id api.TransactionID) (isInherited bool) {
	if c := m.transactionsByID[id]; c != nil {
		isInherited, c.isInherited = c.isInherited, false
	}
	return isInherited
}

// restorePackedWrites gives c the writes as they are, with their locks. It reports false, without
// a change, if they are too large for that or a split has moved one.
func (m *Manager) restorePackedWrites(c *transaction, packed []byte) (isRestored bool) {
	c.writes, isRestored = writeset.ImportPacked(packed, m.partition.State.Partition)
	for key := range c.writes.ListPackedKeys {
		m.locks.Restore(&c.Owner, lock.Lock{Key: key, Mode: lock.Exclusive})
	}
	return isRestored
}

func (m *Manager) importTimers(c *transaction, timeoutMs, idleMs uint32) {
	c.deadline = m.Loop.Now() + time.Duration(timeoutMs)*time.Millisecond
	// Start makes this absolute. A renewal reaches a copy late, so it must not age.
	c.activityTime = -time.Duration(idleMs) * time.Millisecond
}

// restoreIntents attaches provisional writes to their contexts, and aborts
// the transactions whose contexts were lost.
func (m *Manager) restoreIntents() {
	for _, owner := range m.partition.State.Owners {
		if owner.CommitTimestamp != 0 {
			continue
		}
		id := api.TransactionID(owner.Id)
		if c := m.transactionsByID[id]; c != nil {
			c.spilledBytes = m.Settings.SpillBytes
			m.registerIntentLocks(c)
		} else {
			m.logOutcome(m.addTransaction(id, 0), api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_CONTEXT_LOST))
		}
	}
}
