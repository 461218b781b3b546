package storage

import (
	"bytes"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// Entry is a committed log entry. At most one of Command and Partition is set.
type Entry struct {
	Index, Term uint64
	// Command belongs to the partition after Apply.
	Command *logpb.Command
	// Partition is the descriptor after a membership change.
	Partition *api.Descriptor
}

// Effects describes what an applied entry means for the replica.
type Effects struct {
	// Child is the partition that the entry split off. It is in the engine.
	Child *api.Descriptor
	// Timestamp is that of a commit or prepare.
	Timestamp int64
}

// Apply applies the entry after State.AppliedIndex. The result depends only on
// the log; now is used for local deadlines.
func (p *Partition) Apply(entry Entry, now time.Duration) (effects Effects) {
	p.Handoff.childChunks = nil
	// A handoff is valid for one takeover. After that the successor may have
	// given its locks away.
	if entry.Term > p.State.AppliedTerm {
		p.Handoff.discardChunks()
	}
	if entry.Partition != nil {
		p.State.Partition = entry.Partition
	}
	// An entry that continues after a crash has already advanced the clock.
	if p.entryPosition == 0 {
		p.State.Clock = AdvanceClock(p.State.Clock, entry.Command)
	}
	switch body := entry.Command.GetBody().(type) {
	case nil:
		if len(entry.Command.ProtoReflect().GetUnknown()) > 0 {
			panic(fmt.Errorf("entry %d of partition %d holds a command of a later format version", entry.Index, p.id))
		}
	case *logpb.Command_Commit:
		effects.Timestamp = p.Clock.assignTimestamp(body.Commit)
		p.commitWrites(body.Commit, effects.Timestamp)
		p.Outcomes.addOutcome(api.TransactionID(body.Commit.Id), &api.Outcome{
			State: api.TransactionState_TRANSACTION_STATE_COMMITTED, Timestamp: effects.Timestamp, CommitDigest: body.Commit.CommitDigest,
		})
	case *logpb.Command_Prepare:
		effects.Timestamp = p.Clock.assignTimestamp(body.Prepare)
		p.Prepared.addPrepared(&Prepared{Record: body.Prepare, Time: now})
	case *logpb.Command_Finish:
		p.applyFinish(body.Finish, entry.Command.TemporaryAbort)
	case *logpb.Command_Spill:
		p.Intents.applySpill(body.Spill)
	case *logpb.Command_RestoreState:
		p.State.Restore = body.RestoreState
	case *logpb.Command_RestoreRows:
		p.Changes.EndFeeds(api.ChangePageStatus_CHANGE_PAGE_STATUS_RESTORED, min(p.GetResolvedTimestamp(), p.State.Clock-1))
		// A snapshot at a time during the restore would have only a part of its rows.
		p.History.dropAllNamedPins()
		p.commitWrites(body.RestoreRows, p.Clock.assignTimestamp(body.RestoreRows))
	case *logpb.Command_ResolveIntentBytes:
		p.resolveIntentBatch(int(body.ResolveIntentBytes))
	case *logpb.Command_Handoff:
		p.Handoff.applyChunk(body.Handoff)
	case *logpb.Command_Split:
		effects.Child = p.applySplit(body.Split, now)
		p.Handoff.discardChunks()
	case *logpb.Command_Pin:
		p.History.applyPin(body.Pin, false, now)
	case *logpb.Command_UnopenedPin:
		p.History.applyPin(body.UnopenedPin, true, now)
	case *logpb.Command_PinOpening:
		p.History.applyPinOpening(body.PinOpening)
	case *logpb.Command_Unpin:
		p.History.applyUnpin(body.Unpin.SnapshotId)
	case *logpb.Command_FencedUnpin:
		p.History.applyFencedUnpin(body.FencedUnpin.SnapshotId)
	case *logpb.Command_PinTimers:
		p.History.applyPinTimers(body.PinTimers, now)
	case *logpb.Command_Cut:
		p.History.applyCut(body.Cut)
	case *logpb.Command_HistoryNonce:
		p.State.AddHistoryPoint(&logpb.HistoryPoint{Index: entry.Index, Term: entry.Term, Nonce: body.HistoryNonce})
	case *logpb.Command_RetentionTick:
		p.Outcomes.applyRetentionTick(body.RetentionTick, now)
	case *logpb.Command_PurgeOutcomes:
		p.Outcomes.purgeOutcomes(body.PurgeOutcomes)
	case *logpb.Command_KeptOutcomes:
		p.Outcomes.applyKeptOutcomes(body.KeptOutcomes)
	case *logpb.Command_FeedCatalog:
		p.State.FeedCatalog = body.FeedCatalog
	case *logpb.Command_SyncFeeds:
		p.Changes.ApplyCatalog(body.SyncFeeds.Catalog)
	case *logpb.Command_TrimChanges:
		p.Changes.ApplyTrim(body.TrimChanges)
	case *logpb.Command_FeedCheckpoint:
		p.Changes.ApplyCheckpoint(body.FeedCheckpoint)
	case *logpb.Command_CheckForks:
		p.Changes.ApplyForkCheck(body.CheckForks)
	case *logpb.Command_SnapshotCatalog:
		p.State.SnapshotCatalog = body.SnapshotCatalog
	case *logpb.Command_SyncSnapshots:
		p.History.applySnapshotCatalog(body.SyncSnapshots)
	case *logpb.Command_DropNamedPin:
		p.History.dropNamedPins(func(pin *api.NamedSnapshot) bool { return pin.Id == body.DropNamedPin })
	case *logpb.Command_TrimUndoCount:
		p.History.trimUndoRecords(int(body.TrimUndoCount))
	}
	p.State.AppliedIndex, p.State.AppliedTerm, p.entryPosition = entry.Index, entry.Term, 0
	p.Rows.releaseEntryLoaders(entry, &p.Prepared)
	p.markModified()
	// A PurgePlanner reads kept outcomes from the engine.
	if effects.Child != nil || entry.Command.GetKeptOutcomes() != nil {
		p.store.Flush()
	}
	p.store.endEntry()
	return effects
}

func (p *Partition) commitWrites(record *logpb.TransactionRecord, timestamp int64) {
	if p.Intents.commitIntents(record.Id, timestamp) {
		p.Rows.journal.recordUnknownKeys()
		p.describeCommittedOwner(record)
	}
	if len(record.Writes) >= minBulkRowCount {
		p.store.bulkRowCount += len(record.Writes)
	}
	for index := p.entryPosition; index < len(record.Writes); index++ {
		p.logWrite(record, record.Writes[index], timestamp)
		p.Rows.commitWrite(record.Writes[index], timestamp)
		if p.isBatchFull() {
			p.savePartialEntry(index + 1)
		}
	}
}

func (p *Partition) applyFinish(finish *api.Finish, temporary *logpb.TemporaryAbort) {
	id, outcome := api.TransactionID(finish.TransactionId), finish.Outcome
	prepared := p.Prepared.Get(id)
	p.endFeedsBeforeDiscard(prepared, outcome)
	if outcome.IsCommitted() {
		p.commitWrites(prepared.Record, outcome.Timestamp)
	} else {
		p.Intents.discardIntents(id[:])
	}
	if prepared != nil {
		p.Prepared.removePrepared(prepared)
	}
	// An unsafe recovery may have turned the abort into a loss, which is stored for the retention.
	if temporary != nil && outcome.State == api.TransactionState_TRANSACTION_STATE_ABORTED {
		p.Outcomes.addTemporaryAbort(id, outcome, temporary.AbortFence)
	} else {
		p.Outcomes.addOutcome(id, outcome)
	}
}

// applySplit creates the child. It inherits the clock, the pins, the restore state, the time of a
// loss, which may include that state, and the handoff that precedes the split. Outcomes stay with the parent.
func (p *Partition) applySplit(split *api.Split, now time.Duration) *api.Descriptor {
	// This flushes the store, so it must precede all changes.
	entries, inheritedFrom := p.Outcomes.listEntriesForChild()
	p.State.InheritedFrom = p.Outcomes.getInheritedFrom()
	parent := proto.CloneOf(p.State.Partition)
	parent.Generation++
	parent.RangeGeneration++
	child := proto.CloneOf(parent)
	child.Id, child.Start, parent.End = split.ChildId, split.Key, split.Key
	p.State.Partition, child.ReplacedIds = parent, nil

	state := newState(child)
	state.InheritHistory(p.State)
	p.State.LastSplit = &logpb.SplitPoint{Clock: p.State.Clock, RangeGeneration: parent.RangeGeneration}
	state.LastSplit = p.State.LastSplit
	state.Clock, state.UndoSequence = p.State.Clock, p.State.UndoSequence
	state.ExpiryTimestamp, state.PurgedBefore = p.State.ExpiryTimestamp, p.Outcomes.GetPurgeLimit()
	state.Restore, state.LostBefore = p.State.Restore, p.State.LostBefore
	state.Pins, state.InheritedFrom = append(state.Pins, p.State.Pins...), inheritedFrom
	state.NamedPins = p.State.NamedPins
	state.ClosedSnapshotIds = append(state.ClosedSnapshotIds, p.State.ClosedSnapshotIds...)
	state.ChangeLog = p.Changes.ApplySplit(child)
	childPartition := p.store.newPartition(state, now)
	p.Handoff.passToChild(&childPartition.Handoff)
	childPartition.Outcomes.saveInheritedEntries(entries)
	if len(p.State.UndoCursor) > 0 {
		p.History.restartUndoTrim()
		childPartition.History.restartUndoTrim()
	}
	childPartition.markModified()
	return child
}

// resolveIntentBatch moves the first writes of the oldest committed owner. Advancing
// FirstKey hides the copies. Each batch deletes all of them so far, so that the disk never holds
// the transaction twice, and the engine keeps one range deletion instead of one per batch.
func (p *Partition) resolveIntentBatch(maxBytes int) {
	owner := p.Intents.getOldestCommittedOwner()
	if owner == nil {
		return
	}
	span, _ := p.Intents.makeIntentSpan(owner, nil, nil)
	iterator := p.store.newIterator(span)
	defer iterator.Close()
	for movedBytes := p.entryPosition; iterator.Next(); {
		key := bytes.Clone(iterator.Key()[intentPrefixLength:])
		if movedBytes >= maxBytes {
			owner.FirstKey = key
			p.store.deleteSpan(engine.Span{Start: p.Intents.makeIntentKey(owner.Id, nil), End: p.Intents.makeIntentKey(owner.Id, key)})
			return
		}
		if movedBytes > 0 && p.isBatchFull() {
			owner.FirstKey = key
			p.savePartialEntry(movedBytes)
		}
		write := decodeIntent(key, bytes.Clone(iterator.Value()))
		p.logIntent(owner, write)
		p.Rows.writeRow(write, owner.CommitTimestamp)
		movedBytes += getIntentResolutionBytes(write)
	}
	p.Intents.discardIntents(owner.Id)
}
