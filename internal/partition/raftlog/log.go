package raftlog

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// Log is a replica's hard state and recent entries. It is in memory; the
// node's log on disk is read only after a restart. The zero value is an empty log. The methods
// that reach the disk need Store.OpenLog first.
type Log struct {
	Term, Vote, Commit uint64
	// HasLostData is set while the replica may lack entries that it has acknowledged.
	HasLostData bool
	// IsUnconfirmedCopy, HasDroppedTail and CopyID are as in logpb.LogRecord.
	IsUnconfirmedCopy, HasDroppedTail bool
	CopyID                            uint64
	Progress                          ProgressTable
	// RecoveryCount is that of the replica's last recovery.
	RecoveryCount uint64
	// DivergedGeneration is as in logpb.LogRecord.
	DivergedGeneration uint64
	// ReplicatedIndex is an index that all replicas have. The entries above it are retained.
	ReplicatedIndex uint64

	// replayedReplicatedIndex is ReplicatedIndex before the restart.
	replayedReplicatedIndex uint64
	wasEmpty                bool

	// base is the position before entries[0].
	baseIndex, baseTerm uint64
	entries             []Entry
	// endOffsets[i] is baseOffset plus the size of entries[:i+1].
	endOffsets []int
	baseOffset int

	store    *Store
	retained *retainedLog
	// syncCount is the writer's syncedCount at which the last record is durable.
	syncCount uint64
	// recordTickCount is the number of ticks until a scheduled record, or 0 without one.
	recordTickCount int
}

// WasEmpty reports whether a replica without state wrote the last replayed record.
func (l *Log) WasEmpty() bool { return l.wasEmpty }

// GetBaseIndex returns the index before the oldest entry in memory.
func (l *Log) GetBaseIndex() uint64 { return l.baseIndex }

// GetLastIndex returns the index of the newest entry, or the base index if there is none.
func (l *Log) GetLastIndex() uint64 { return l.baseIndex + uint64(len(l.entries)) }

// GetTerm returns the term of the entry at index, or 0 if it is not in the log.
func (l *Log) GetTerm(index uint64) uint64 {
	switch {
	case index == l.baseIndex:
		return l.baseTerm
	case index < l.baseIndex || index > l.GetLastIndex():
		return 0
	}
	return l.entries[index-l.baseIndex-1].Term
}

// GetLastPosition returns the last index and its term.
func (l *Log) GetLastPosition() *api.LogPosition {
	return &api.LogPosition{Index: l.GetLastIndex(), Term: l.GetTerm(l.GetLastIndex())}
}

func (l *Log) getOffset(index uint64) int {
	if index = min(index, l.GetLastIndex()); index <= l.baseIndex {
		return l.baseOffset
	}
	return l.endOffsets[index-l.baseIndex-1]
}

// GetBytesAfter returns the size of the retained entries above index.
func (l *Log) GetBytesAfter(index uint64) int {
	return l.getOffset(l.GetLastIndex()) - l.getOffset(index)
}

// ListAfter returns the entries above index, which must be in the log.
func (l *Log) ListAfter(index uint64) []Entry { return l.entries[index-l.baseIndex:] }

func (l *Log) reset(index, term uint64) {
	l.baseIndex, l.baseTerm, l.entries, l.endOffsets = index, term, nil, nil
}

// append replaces the suffix at which entries begin. After a gap, which replay
// meets where the disk log was truncated, the base term is unknown.
func (l *Log) AppendEntries(entries []Entry) {
	if len(entries) == 0 {
		return
	}
	if previous := entries[0].Index - 1; previous < l.baseIndex || previous > l.GetLastIndex() {
		l.reset(previous, 0)
	} else if count := previous - l.baseIndex; previous < l.GetLastIndex() {
		// The caller may still hold slices of the old entries.
		l.entries, l.endOffsets = slices.Clone(l.entries[:count]), l.endOffsets[:count]
	}
	offset := l.getOffset(l.GetLastIndex())
	for _, entry := range entries {
		offset += len(entry.Data) + EntryOverheadBytes
		l.endOffsets = append(l.endOffsets, offset)
	}
	l.entries = append(l.entries, entries...)
}

// compact drops the entries up to index.
func (l *Log) compact(index uint64) {
	if index <= l.baseIndex {
		return
	}
	count := index - l.baseIndex
	l.baseOffset, l.baseTerm, l.baseIndex = l.getOffset(index), l.GetTerm(index), index
	// A log that refills would otherwise grow its arrays in several steps, and copy them in each.
	const maxSpareCount = 64
	capacity := len(l.entries) - int(count) + min(int(count), maxSpareCount)
	l.entries = append(make([]Entry, 0, capacity), l.entries[count:]...)
	l.endOffsets = append(make([]int, 0, capacity), l.endOffsets[count:]...)
}

// findIndexForSize returns the lowest index above which at most byteCount bytes lie.
func (l *Log) findIndexForSize(byteCount int) uint64 {
	position, _ := slices.BinarySearch(l.endOffsets, l.getOffset(l.GetLastIndex())-byteCount)
	return min(l.baseIndex+uint64(position)+1, l.GetLastIndex())
}

// makeRecord returns the disk record of the hard state and entries, in the buffers of w.
func (l *Log) makeRecord(w *writer, partitionID uint64, entries []Entry) *logpb.LogRecord {
	record := &w.record
	*record = logpb.LogRecord{PartitionId: partitionID, Term: l.Term, Vote: l.Vote, Commit: l.Commit, Marked: l.HasLostData, Progress: l.Progress, RecoveryCount: &l.RecoveryCount}
	record.DivergedGeneration = l.DivergedGeneration
	record.IsUnconfirmedCopy, record.HasDroppedTail, record.CopyId = l.IsUnconfirmedCopy, l.HasDroppedTail, l.CopyID
	if len(entries) > 0 {
		record.FirstIndex, record.Entries = entries[0].Index, w.entries.encodeEntries(entries)
		record.PreviousTerm = l.GetTerm(record.FirstIndex - 1)
	}
	return record
}

// replay applies a disk record.
func (l *Log) ReplayRecord(record *logpb.LogRecord) {
	l.Term, l.Vote, l.HasLostData = record.Term, record.Vote, record.Marked
	l.Progress, l.RecoveryCount, l.DivergedGeneration = record.Progress, record.GetRecoveryCount(), record.DivergedGeneration
	l.IsUnconfirmedCopy, l.HasDroppedTail, l.CopyID = record.IsUnconfirmedCopy, record.HasDroppedTail, record.CopyId
	// In the log of an earlier release, an empty replica may follow one whose removal is not
	// durable. That one needs its commit index to reach its splits.
	if l.wasEmpty = record.Commit == 0; !l.wasEmpty {
		l.Commit = record.Commit
	}
	if record.ResetLog {
		l.reset(0, 0)
	}
	l.AppendEntries(DecodeEntries(record.FirstIndex, record.Entries))
	if l.replayedReplicatedIndex = record.ReplicatedIndex; l.baseTerm == 0 && record.FirstIndex == l.baseIndex+1 {
		l.baseTerm = record.PreviousTerm
	}
}

// AlignWith makes a replayed log continue from state. It reports whether the
// entries had to be dropped, because they predate a snapshot in the engine.
func (l *Log) AlignWith(state *logpb.PartitionState) (isDropped bool) {
	index, term := state.AppliedIndex, state.AppliedTerm
	switch {
	case index == l.baseIndex:
		l.baseTerm = term
	case l.GetTerm(index) != term:
		isDropped = len(l.entries) > 0
		l.reset(index, term)
	case l.baseTerm == 0:
		l.compact(l.baseIndex + 1)
	}
	if l.Term < term {
		l.Term, l.Vote = term, 0
	}
	l.Commit = min(max(l.Commit, index), l.GetLastIndex())
	return isDropped
}
