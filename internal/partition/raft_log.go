package partition

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// entryOverheadBytes is the estimated memory of an entry without its data.
const entryOverheadBytes = 160

// raftLog is a replica's hard state and recent entries. It is in memory; the
// node's log on disk is read only after a restart.
type raftLog struct {
	term, vote, commit uint64
	// isMarked is set while the replica may lack entries that it has acknowledged.
	isMarked bool
	// isUnconfirmedCopy and hasDroppedTail are as in logpb.LogRecord.
	isUnconfirmedCopy, hasDroppedTail bool
	progress                          progressTable
	// recoveryCount is that of the replica's last recovery.
	recoveryCount uint64
	// divergedGeneration is as in logpb.LogRecord.
	divergedGeneration uint64
	// replayedReplicatedIndex is the replica's replicatedIndex before its restart.
	replayedReplicatedIndex uint64
	// wasEmpty is set if a replica without state wrote the last replayed record.
	wasEmpty bool

	// base is the position before entries[0].
	baseIndex, baseTerm uint64
	entries             []*pb.Entry
	// endOffsets[i] is baseOffset plus the size of entries[:i+1].
	endOffsets []int
	baseOffset int
}

func (l *raftLog) getLastIndex() uint64 { return l.baseIndex + uint64(len(l.entries)) }

// getTerm returns the term of the entry at index, or 0 if it is not in the log.
func (l *raftLog) getTerm(index uint64) uint64 {
	switch {
	case index == l.baseIndex:
		return l.baseTerm
	case index < l.baseIndex || index > l.getLastIndex():
		return 0
	}
	return l.entries[index-l.baseIndex-1].GetTerm()
}

func (l *raftLog) getLastPosition() *api.LogPosition {
	return &api.LogPosition{Index: l.getLastIndex(), Term: l.getTerm(l.getLastIndex())}
}

func (l *raftLog) getOffset(index uint64) int {
	if index = min(index, l.getLastIndex()); index <= l.baseIndex {
		return l.baseOffset
	}
	return l.endOffsets[index-l.baseIndex-1]
}

// getBytesAfter returns the size of the retained entries above index.
func (l *raftLog) getBytesAfter(index uint64) int {
	return l.getOffset(l.getLastIndex()) - l.getOffset(index)
}

// listAfter returns the entries above index, which must be in the log.
func (l *raftLog) listAfter(index uint64) []*pb.Entry { return l.entries[index-l.baseIndex:] }

func (l *raftLog) reset(index, term uint64) {
	l.baseIndex, l.baseTerm, l.entries, l.endOffsets = index, term, nil, nil
}

// append replaces the suffix at which entries begin. After a gap, which replay
// meets where the disk log was truncated, the base term is unknown.
func (l *raftLog) append(entries []*pb.Entry) {
	if len(entries) == 0 {
		return
	}
	if previous := entries[0].GetIndex() - 1; previous < l.baseIndex || previous > l.getLastIndex() {
		l.reset(previous, 0)
	} else if count := previous - l.baseIndex; previous < l.getLastIndex() {
		// Raft may still hold slices of the old entries.
		l.entries, l.endOffsets = slices.Clone(l.entries[:count]), l.endOffsets[:count]
	}
	offset := l.getOffset(l.getLastIndex())
	for _, entry := range entries {
		offset += len(entry.Data) + entryOverheadBytes
		l.endOffsets = append(l.endOffsets, offset)
	}
	l.entries = append(l.entries, entries...)
}

// compact drops the entries up to index.
func (l *raftLog) compact(index uint64) {
	if index <= l.baseIndex {
		return
	}
	count := index - l.baseIndex
	l.baseOffset, l.baseTerm, l.baseIndex = l.getOffset(index), l.getTerm(index), index
	l.entries, l.endOffsets = slices.Clone(l.entries[count:]), slices.Clone(l.endOffsets[count:])
}

// findIndexForSize returns the lowest index above which at most byteCount bytes lie.
func (l *raftLog) findIndexForSize(byteCount int) uint64 {
	position, _ := slices.BinarySearch(l.endOffsets, l.getOffset(l.getLastIndex())-byteCount)
	return min(l.baseIndex+uint64(position)+1, l.getLastIndex())
}

// makeRecord returns the disk record of the hard state and entries.
func (l *raftLog) makeRecord(partitionID uint64, entries []*pb.Entry) *logpb.LogRecord {
	record := &logpb.LogRecord{PartitionId: partitionID, Term: l.term, Vote: l.vote, Commit: l.commit, Marked: l.isMarked, Progress: l.progress, RecoveryCount: &l.recoveryCount}
	record.DivergedGeneration = l.divergedGeneration
	record.IsUnconfirmedCopy, record.HasDroppedTail = l.isUnconfirmedCopy, l.hasDroppedTail
	if len(entries) > 0 {
		record.FirstIndex, record.Entries = entries[0].GetIndex(), encodeEntries(entries)
		record.PreviousTerm = l.getTerm(record.FirstIndex - 1)
	}
	return record
}

// limitEntries returns the longest prefix of entries within maxBytes, or else the first.
func limitEntries(entries []*pb.Entry, maxBytes int) []*pb.Entry {
	for count, entry := range entries {
		if maxBytes -= len(entry.Data) + entryOverheadBytes; maxBytes < 0 && count > 0 {
			return slices.Clip(entries[:count])
		}
	}
	return slices.Clip(entries)
}

func encodeEntries(entries []*pb.Entry) []*logpb.LogEntry {
	values, encoded := make([]logpb.LogEntry, len(entries)), make([]*logpb.LogEntry, len(entries))
	for index, entry := range entries {
		value := &values[index]
		value.Term, value.Configuration, value.Data = entry.GetTerm(), entry.GetType() == pb.EntryConfChangeV2, entry.Data
		encoded[index] = value
	}
	return encoded
}

func decodeEntries(firstIndex uint64, encoded []*logpb.LogEntry) []*pb.Entry {
	values := make([]struct {
		entry       pb.Entry
		index, term uint64
	}, len(encoded))
	entries := make([]*pb.Entry, len(encoded))
	for offset, entry := range encoded {
		value := &values[offset]
		value.index, value.term = firstIndex+uint64(offset), entry.Term
		value.entry.Index, value.entry.Term, value.entry.Data = &value.index, &value.term, entry.Data
		entries[offset] = &value.entry
		if entry.Configuration {
			entries[offset].Type = pb.EntryConfChangeV2.Enum()
		}
	}
	return entries
}

// replay applies a disk record.
func (l *raftLog) replay(record *logpb.LogRecord) {
	l.term, l.vote, l.isMarked = record.Term, record.Vote, record.Marked
	l.progress, l.recoveryCount, l.divergedGeneration = record.Progress, record.GetRecoveryCount(), record.DivergedGeneration
	l.isUnconfirmedCopy, l.hasDroppedTail = record.IsUnconfirmedCopy, record.HasDroppedTail
	// In the log of an earlier release, an empty replica may follow one whose removal is not
	// durable. That one needs its commit index to reach its splits.
	if l.wasEmpty = record.Commit == 0; !l.wasEmpty {
		l.commit = record.Commit
	}
	if record.ResetLog {
		l.reset(0, 0)
	}
	l.append(decodeEntries(record.FirstIndex, record.Entries))
	if l.replayedReplicatedIndex = record.ReplicatedIndex; l.baseTerm == 0 && record.FirstIndex == l.baseIndex+1 {
		l.baseTerm = record.PreviousTerm
	}
}

// alignWith makes a replayed log continue from state. It reports whether the
// entries had to be dropped, because they predate a snapshot in the engine.
func (l *raftLog) alignWith(state *logpb.PartitionState) (isDropped bool) {
	index, term := state.AppliedIndex, state.AppliedTerm
	switch {
	case index == l.baseIndex:
		l.baseTerm = term
	case l.getTerm(index) != term:
		isDropped = len(l.entries) > 0
		l.reset(index, term)
	case l.baseTerm == 0:
		l.compact(l.baseIndex + 1)
	}
	if l.term < term {
		l.term, l.vote = term, 0
	}
	l.commit = min(max(l.commit, index), l.getLastIndex())
	return isDropped
}

// raftStorage presents a replica to Raft, which needs only the entries in memory.
type raftStorage struct{ *replica }

func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.log.term), Vote: new(s.log.vote), Commit: new(s.log.commit)}, s.getConfState(), nil
}

func (s raftStorage) getConfState() *pb.ConfState {
	if s.state == nil {
		return pb.EnsureConfState(nil)
	}
	return newConfState(s.descriptor)
}

func (s raftStorage) Entries(low, high, maxSize uint64) ([]*pb.Entry, error) {
	if low <= s.log.baseIndex {
		return nil, raft.ErrCompacted
	}
	if s.leader == nil && low > s.getAppliedIndex() {
		high = min(high, low+maxFollowerApplyCount)
	}
	return limitEntries(s.log.listAfter(low - 1)[:high-low], int(min(maxSize, math.MaxInt))), nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.baseIndex:
		return 0, raft.ErrCompacted
	case index > s.log.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return s.log.getTerm(index), nil
}

func (s raftStorage) LastIndex() (uint64, error) { return s.log.getLastIndex(), nil }

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.baseIndex + 1, nil }

// Snapshot returns only metadata. The data is streamed from the engine.
func (s raftStorage) Snapshot() (*pb.Snapshot, error) {
	state := s.state.State
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{ConfState: s.getConfState(), Index: new(state.AppliedIndex), Term: new(state.AppliedTerm)}}, nil
}

// raftLogger keeps Raft's assertions and discards its routine messages.
type raftLogger struct{ partitionID uint64 }

func (raftLogger) Debug(...any)            {}
func (raftLogger) Debugf(string, ...any)   {}
func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warning(...any)          {}
func (raftLogger) Warningf(string, ...any) {}
func (raftLogger) Error(...any)            {}
func (raftLogger) Errorf(string, ...any)   {}

func (l raftLogger) Fatal(values ...any)                 { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }
func (l raftLogger) Panicf(format string, values ...any) { l.Panic(fmt.Sprintf(format, values...)) }

func (l raftLogger) Panic(values ...any) {
	panic(fmt.Sprintf("Raft failed on partition %d: %s", l.partitionID, fmt.Sprint(values...)))
}
