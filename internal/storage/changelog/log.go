package changelog

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// maxBlockBytes ends a record after the change, and a block after the record, that reaches it.
const maxBlockBytes = 16 << 10

// headerShareBytes is what a segment counts per change for the header of its record. A flush ends
// a record, so the headers differ between replicas, but their segments must be equal.
const headerShareBytes = 16

// Buffer is the write buffer of the partition's store. Unsaved records do not count toward its limit, or they would
// double the rate of its flushes. That bounds them too, since each change repeats a buffered row, and each header an outcome.
type Buffer interface {
	// Set copies key and value.
	Set(key, value []byte)
	DeleteSpan(span engine.Span)
}

// Log is the change log of one replica. It is not safe for concurrent use.
type Log struct {
	// Log changes only ChangeLog of partition.
	partition *logpb.PartitionState
	buffer    Buffer
	arena     *Arena
	keyPrefix []byte

	// unsaved holds the records since the last flush, in the order applied. Their bodies are never overwritten.
	unsaved []unsavedRecord
	// savedClock bounds the timestamps in the engine.
	savedClock int64
	// reportedTimestamp is the highest resolved timestamp of a read, and reportedLogTimestamp that of one without intents.
	reportedTimestamp, reportedLogTimestamp int64
	// observationTimes holds the monotonic time at which PlanTrim first saw each ChangeSegment.LastClock.
	observationTimes map[int64]time.Duration
}

type unsavedRecord struct {
	changes.Record
	lastSequence uint64
}

func compareRecords(a, b unsavedRecord) int { return a.Compare(b.Position) }

func (r *unsavedRecord) getLastPosition() changes.Position {
	position := r.Position
	position.Sequence = r.lastSequence
	return position
}

// New returns the log whose blocks are stored under keyPrefix.
func New(partition *logpb.PartitionState, buffer Buffer, arena *Arena, keyPrefix []byte) Log {
	return Log{partition: partition, buffer: buffer, arena: arena, keyPrefix: slices.Clip(keyPrefix), savedClock: partition.Clock}
}

// IsEnabled reports whether a feed is registered.
func (l *Log) IsEnabled() bool { return len(l.partition.ChangeLog.GetFeeds()) > 0 }

// AddChange logs a change of the transaction in header, whose sequence and body are ignored. The log must be enabled.
// isIntent is set if the change was among the CommittedIntents until now.
func (l *Log) AddChange(header changes.Record, change *changes.Change, isIntent bool) {
	state := l.partition.ChangeLog
	if header.Timestamp <= l.reportedLogTimestamp || header.Timestamp <= l.reportedTimestamp && !isIntent {
		panic(fmt.Errorf("partition %d has a change at %d, but has reported %d as resolved", l.partition.Partition.Id, header.Timestamp, l.reportedTimestamp))
	}
	if header.Timestamp <= state.TrimmedTimestamp || !l.isSubscribed(change) {
		return
	}
	arena := l.arena
	if count := len(l.unsaved); !arena.reserveChange(l, change) || count == 0 || l.unsaved[count-1].TransactionID != header.TransactionID || len(l.unsaved[count-1].Body) >= maxBlockBytes {
		header.Sequence, header.Body = state.NextSequence, nil
		l.unsaved = append(l.unsaved, unsavedRecord{Record: header})
	}
	record, previousLength := &l.unsaved[len(l.unsaved)-1], len(arena.chunk)
	arena.chunk = changes.AppendChange(arena.chunk, change)
	record.Body, record.lastSequence = arena.chunk[previousLength-len(record.Body):], state.NextSequence
	state.NextSequence++
	l.addToSegment(uint64(len(arena.chunk) - previousLength + headerShareBytes))
}

// SaveRecords is part of a flush.
func (l *Log) SaveRecords(resolvedTimestamp int64) {
	slices.SortFunc(l.unsaved, compareRecords)
	arena := l.arena
	for index := range l.unsaved {
		record := &l.unsaved[index]
		arena.block = changes.AppendRecord(arena.block, &record.Record)
		isNextAdjacent := index+1 < len(l.unsaved) && record.Timestamp > l.savedClock && l.unsaved[index+1].Timestamp <= resolvedTimestamp
		if !isNextAdjacent || len(arena.block) >= maxBlockBytes {
			arena.key = record.getLastPosition().AppendKey(append(arena.key[:0], l.keyPrefix...))
			l.buffer.Set(arena.key, arena.block)
			arena.block = arena.block[:0]
		}
	}
	l.unsaved, l.savedClock = nil, l.partition.Clock
}

// endPosition follows every change.
var endPosition = changes.Position{Timestamp: math.MaxInt64}

func (l *Log) deleteBlocksBefore(position changes.Position) {
	l.buffer.DeleteSpan(engine.Span{Start: l.keyPrefix, End: position.AppendKey(l.keyPrefix)})
}
