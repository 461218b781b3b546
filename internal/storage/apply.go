package storage

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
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
	p.childChunks = nil
	// A handoff is valid for one takeover. After that the successor may have
	// given its locks away.
	if entry.Term > p.State.AppliedTerm {
		p.discardHandoff()
	}
	if entry.Partition != nil {
		p.State.Partition = entry.Partition
	}
	switch body := entry.Command.GetBody().(type) {
	case nil:
		if len(entry.Command.ProtoReflect().GetUnknown()) > 0 {
			panic(fmt.Errorf("entry %d of partition %d holds a command of a later format version", entry.Index, p.id))
		}
	case *logpb.Command_Commit:
		effects.Timestamp = p.assignTimestamp(body.Commit)
		p.commitWrites(body.Commit, effects.Timestamp)
		p.addOutcome(api.TransactionID(body.Commit.Id), &api.Outcome{
			State: api.TransactionState_TRANSACTION_STATE_COMMITTED, Timestamp: effects.Timestamp, CommitDigest: body.Commit.CommitDigest,
		})
	case *logpb.Command_Prepare:
		effects.Timestamp = p.assignTimestamp(body.Prepare)
		p.addPrepared(&Prepared{Record: body.Prepare, Time: now})
	case *logpb.Command_Finish:
		p.applyFinish(body.Finish)
	case *logpb.Command_Spill:
		p.applySpill(body.Spill)
	case *logpb.Command_RestoreState:
		p.State.Restore = body.RestoreState
	case *logpb.Command_RestoreRows:
		p.commitWrites(body.RestoreRows, p.assignTimestamp(body.RestoreRows))
	case *logpb.Command_ResolveIntentBytes:
		p.resolveIntentBatch(int(body.ResolveIntentBytes))
	case *logpb.Command_Handoff:
		p.applyHandoffChunk(body.Handoff)
	case *logpb.Command_Split:
		effects.Child = p.applySplit(body.Split, now)
		p.discardHandoff()
	case *logpb.Command_Pin:
		p.applyPin(body.Pin, false, now)
	case *logpb.Command_UnopenedPin:
		p.applyPin(body.UnopenedPin, true, now)
	case *logpb.Command_PinOpening:
		p.applyPinOpening(body.PinOpening)
	case *logpb.Command_Unpin:
		p.applyUnpin(body.Unpin.SnapshotId)
	case *logpb.Command_PinTimers:
		p.applyPinTimers(body.PinTimers, now)
	case *logpb.Command_Cut:
		p.applyCut(body.Cut)
	case *logpb.Command_HistoryNonce:
		p.State.AddHistoryPoint(&logpb.HistoryPoint{Index: entry.Index, Term: entry.Term, Nonce: body.HistoryNonce})
	case *logpb.Command_AdvanceClock:
		p.State.Clock = max(p.State.Clock, body.AdvanceClock)
	case *logpb.Command_RetentionTick:
		p.applyRetentionTick(body.RetentionTick, now)
	case *logpb.Command_PurgeOutcomes:
		p.purgeOutcomes(body.PurgeOutcomes)
	case *logpb.Command_KeptOutcomes:
		p.applyKeptOutcomes(body.KeptOutcomes)
	case *logpb.Command_TrimUndoCount:
		p.trimUndoRecords(int(body.TrimUndoCount))
	}
	p.State.AppliedIndex, p.State.AppliedTerm, p.entryPosition = entry.Index, entry.Term, 0
	p.releaseEntryLoaders(entry)
	p.markModified()
	// A PurgePlanner reads kept outcomes from the engine.
	if effects.Child != nil || entry.Command.GetKeptOutcomes() != nil {
		p.store.Flush()
	}
	p.store.endEntry()
	return effects
}

// assignTimestamp orders record after everything applied so far, including the
// reads of snapshots, whatever the clock of the leader that proposed it.
func (p *Partition) assignTimestamp(record *logpb.TransactionRecord) int64 {
	if p.entryPosition == 0 {
		p.State.Clock = max(p.State.Clock+1, record.Timestamp)
	}
	record.Timestamp = p.State.Clock
	return record.Timestamp
}

func (p *Partition) commitWrites(record *logpb.TransactionRecord, timestamp int64) {
	p.commitIntents(record.Id, timestamp)
	for index := p.entryPosition; index < len(record.Writes); index++ {
		p.resolveIntentAtKey(record.Writes[index].Key)
		p.writeRow(record.Writes[index], timestamp)
		if p.isBatchFull() {
			p.savePartialEntry(index + 1)
		}
	}
}

func (p *Partition) applyFinish(finish *api.Finish) {
	id, outcome := api.TransactionID(finish.TransactionId), finish.Outcome
	prepared := p.prepared[id]
	if outcome.IsCommitted() {
		p.State.Clock = max(p.State.Clock, outcome.Timestamp)
		p.commitWrites(prepared.Record, outcome.Timestamp)
	} else {
		p.discardIntents(id[:])
	}
	if prepared != nil {
		p.removePrepared(prepared)
	}
	p.addOutcome(id, outcome)
}

// applySplit creates the child. It inherits the clock, the pins, the restore state, the time of a
// loss, which may include that state, and the handoff that precedes the split. Outcomes stay with the parent.
func (p *Partition) applySplit(split *api.Split, now time.Duration) *api.Descriptor {
	// This flushes the store, so it must precede all changes.
	entries, inheritedFrom := p.listEntriesForChild()
	p.State.InheritedFrom = p.getInheritedFrom()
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
	state.ExpiryTimestamp, state.PurgedBefore = p.State.ExpiryTimestamp, p.GetPurgeLimit()
	state.Restore, state.LostBefore = p.State.Restore, p.State.LostBefore
	state.Pins, state.InheritedFrom = append(state.Pins, p.State.Pins...), inheritedFrom
	childPartition := p.store.newPartition(state, now)
	p.passHandoffToChild(childPartition)
	childPartition.saveInheritedEntries(entries)
	if len(p.State.UndoCursor) > 0 {
		p.restartUndoTrim()
		childPartition.restartUndoTrim()
	}
	childPartition.markModified()
	return child
}
