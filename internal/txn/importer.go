package txn

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/txn/writeset"
	"github.com/handoffdb/handoffdb/internal/util/protofield"
)

// transactionRegistry is where an importer builds the transactions.
type transactionRegistry interface {
	findTransaction(id api.TransactionID) *transaction
	openTransaction(header *api.TransactionHeader, epoch uint64) *transaction
	recordChange(c *transaction)
	removeTransaction(c *transaction)
}

// importer rebuilds the transactions of a handoff, before its replica serves.
type importer struct {
	leader   *service.Leadership
	locks    *lock.Table[*transaction]
	registry transactionRegistry
	readOnly *readOnlyCommitLog

	// importedCount is the number of handoff chunks that are imported.
	importedCount int
	// preparedSilences holds those of the seal, until the prepare records are restored.
	preparedSilences map[api.TransactionID]time.Duration
}

// GetImportedCount returns the number of handoff chunks that i has imported.
func (i *importer) GetImportedCount() int { return i.importedCount }

// ImportChunk applies the next chunk of a handoff, before Start. Chunks from
// different times can hold conflicting locks, but a sealed handoff cannot.
func (i *importer) ImportChunk(chunk []byte) {
	i.importedCount++
	batch := &logpb.TransactionContexts{}
	transactions := protofield.DecodeExcept(chunk, contextsField, batch)
	for _, id := range batch.EndedIds {
		i.removeCopy(id)
	}
	exported := &logpb.TransactionContext{Header: &api.TransactionHeader{}}
	for field := range protofield.List(transactions) {
		if field.Number == contextsField {
			*exported.Header = api.TransactionHeader{}
			*exported = logpb.TransactionContext{Header: exported.Header}
			i.importTransaction(exported, protofield.DecodeExcept(field.Content, writeset.PackedField, exported))
		}
	}
	for _, commit := range batch.ReadOnlyCommits {
		i.readOnly.addCommit(commit.Epoch, time.Duration(commit.TimeoutMs)*time.Millisecond)
	}
	if len(batch.PreparedTimers) > 0 {
		i.preparedSilences = map[api.TransactionID]time.Duration{}
	}
	for _, timers := range batch.PreparedTimers {
		i.preparedSilences[api.TransactionID(timers.Id)] = time.Duration(timers.IdleMs) * time.Millisecond
	}
	for _, timers := range batch.Timers {
		i.importTimers(i.registry.findTransaction(api.TransactionID(timers.Id)), timers.TimeoutMs, timers.IdleMs)
	}
}

func (i *importer) removeCopy(id []byte) {
	if c := i.registry.findTransaction(api.TransactionID(id)); c != nil {
		i.registry.removeTransaction(c)
	}
}

// importTransaction takes the encoded writes apart from exported, which it does not retain.
func (i *importer) importTransaction(exported *logpb.TransactionContext, writes []byte) {
	i.removeCopy(exported.Header.Id)
	c := i.registry.openTransaction(exported.Header, exported.Header.Epoch)
	c.sequence, c.isInherited = exported.Header.Sequence, true
	c.isIDListed, c.effects = exported.IdListed, requestEffects{exported.DeletedPage, exported.Progress}
	if c.abortCause = exported.AbortCause; c.abortCause != api.AbortCause_ABORT_CAUSE_UNSPECIFIED {
		c.setState(stateAborted)
	}
	if !i.restorePackedWrites(c, writes) {
		exported.Writes = api.MustUnmarshalShared(writes, &logpb.TransactionContext{}).Writes
	}
	i.restoreLocks(c, exported.Writes, exported.Locks)
	i.importTimers(c, exported.Header.TimeoutMs, exported.IdleMs)
}

// restorePackedWrites gives c the writes as they are, with their locks. It reports false, without
// a change, if they are too large for that or a split has moved one.
func (i *importer) restorePackedWrites(c *transaction, packed []byte) (isRestored bool) {
	c.writes, isRestored = writeset.ImportPacked(packed, i.leader.Partition.State.Partition)
	for key := range c.writes.ListPackedKeys {
		i.locks.Restore(&c.Owner, lock.Lock{Key: key, Mode: lock.Exclusive})
	}
	return isRestored
}

// restoreLocks gives c the writes and locks that are inside the partition, which
// after a split is only a part of them.
func (i *importer) restoreLocks(c *transaction, writes []*api.Mutation, locks []*logpb.Lock) {
	partition := i.leader.Partition.State.Partition
	for _, write := range writes {
		if partition.ContainsKey(write.Key) {
			c.writes.Put(write)
			i.locks.Restore(&c.Owner, lock.Lock{Key: write.Key, Mode: writeset.GetWriteMode(write)})
		}
	}
	for _, exported := range locks {
		held := lock.Lock{Key: exported.Key, IsRange: exported.IsRange, Mode: lock.Mode(exported.Mode)}
		if held.IsRange && partition.Overlaps(exported.Key, exported.End) {
			held.Key, held.End = partition.ClampRange(exported.Key, exported.End)
		} else if held.IsRange || !partition.ContainsKey(held.Key) {
			continue
		}
		i.locks.Restore(&c.Owner, held)
	}
	i.registry.recordChange(c)
}

func (i *importer) importTimers(c *transaction, timeoutMs, idleMs uint32) {
	c.deadline = i.leader.Loop.Now() + time.Duration(timeoutMs)*time.Millisecond
	if timeoutMs == 0 {
		// It may have expired long before its export, so isSweepOverdue must hold for it.
		c.deadline -= api.IdleTimeout
	}
	// Start makes this absolute. A renewal reaches a copy late, so it must not age.
	c.activityTime = -time.Duration(idleMs) * time.Millisecond
}
