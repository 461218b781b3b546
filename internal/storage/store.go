package storage

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/storage/changelog"
)

// maxDeferredFactor bounds, as a multiple of the buffer's limit, the writes that
// wait for the end of a handoff.
const maxDeferredFactor = 4

// Store buffers the writes of applied entries in front of the engine. The log
// makes them durable, so they can wait: a prepare record that lives for
// milliseconds never reaches the engine, and a hot row reaches it once per batch.
//
// Invariant: Flush runs only between entries, before an entry's first write, or in
// savePartialEntry. Otherwise a crash could leave an entry half applied.
type Store struct {
	// AllowsVolatileHandoffs reports whether format.VolatileHandoffs is active.
	AllowsVolatileHandoffs func() bool

	// maxAbortFence is the highest of the partitions that the store has had.
	maxAbortFence atomic.Int64

	outcomeFilter outcomeFilter
	engine        engine.Engine
	bufferLimit   int
	// flushBytes is the size at which the buffer is full. It is below bufferLimit while flushes are slow.
	flushBytes int
	// maxBatchBytes is the size of the buffer at which it is flushed inside an entry.
	maxBatchBytes int
	// readBytes is the total behind every Meter.
	readBytes int
	clock     readClock

	writes      writeTable
	changeArena changelog.Arena
	// rowKey is the result of formatRowKey.
	rowKey []byte
	// bufferedBytes were added since the last flush, which left deferredBytes.
	bufferedBytes, deferredBytes int
	// bulkRowCount of the buffered rows are from records with at least minBulkRowCount.
	bulkRowCount int
	// deletedSpans apply after writes. Reads do not see them, so the entry that
	// adds one ends with a flush.
	deletedSpans []engine.Span
	modified     []*Partition
}

// NewStore returns a store that buffers about bufferLimit bytes.
func NewStore(target engine.Engine, bufferLimit int) *Store {
	return &Store{
		AllowsVolatileHandoffs: func() bool { return false },
		outcomeFilter:          newOutcomeFilter(bufferLimit / 2),
		engine:                 target, bufferLimit: bufferLimit, flushBytes: bufferLimit, maxBatchBytes: defaultMaxBatchBytes,
	}
}

// Flush commits the buffered writes to the engine, together with the applied
// index of each partition.
func (s *Store) Flush() { s.flushExcept(func(*Partition) bool { return false }) }

// FlushWithoutHandoffs is Flush, except for the partitions that are receiving a handoff.
func (s *Store) FlushWithoutHandoffs() { s.flushExcept(isReceivingHandoff) }

func isReceivingHandoff(p *Partition) bool { return p.Handoff.hasUnsavedChunks() }

// flushExcept keeps the writes and the applied index of the deferred partitions
// in the buffer.
func (s *Store) flushExcept(isDeferred func(*Partition) bool) {
	if len(s.modified) == 0 {
		return
	}
	var deferred []*Partition
	var deferredSpans []engine.Span
	for _, partition := range s.modified {
		if isDeferred(partition) {
			deferred, deferredSpans = append(deferred, partition), append(deferredSpans, ListSpans(partition.State.Partition)...)
		} else {
			partition.saveState()
		}
	}
	batch := s.engine.NewBatch()
	var kept writeTable
	for write := range s.writes.drainWrites() {
		switch key, value := s.writes.getKey(write), s.writes.getValue(write); {
		case slices.ContainsFunc(deferredSpans, func(span engine.Span) bool {
			return bytes.Compare(span.Start, key) <= 0 && bytes.Compare(key, span.End) < 0
		}):
			kept.addWrite(key, value, write.isDelete)
		case write.isDelete:
			batch.Delete(key)
		default:
			batch.Set(key, value)
		}
	}
	for _, span := range s.deletedSpans {
		batch.DeleteRange(span)
	}
	batch.Commit()
	if s.deferredBytes = len(kept.data); len(kept.writes) > 0 {
		s.writes = kept
	}
	s.bufferedBytes, s.bulkRowCount, s.deletedSpans, s.modified = 0, 0, nil, deferred
}

// A flush stalls the loop for about a microsecond per row. Transactions with many rows would make long
// flushes so frequent that they set the 99th percentile of payments, and they gain nothing from the buffer.
const minBulkRowCount, maxBulkRowCount = 16, 512

// endEntry flushes a full buffer. A partition that is receiving a handoff waits for
// the takeover, so that the chunks are never written.
func (s *Store) endEntry() {
	isFull := s.bufferedBytes >= s.flushBytes || s.bulkRowCount >= maxBulkRowCount
	if len(s.deletedSpans) > 0 || isFull && s.deferredBytes >= maxDeferredFactor*s.bufferLimit {
		s.Flush()
	} else if isFull && s.bufferedBytes >= min(s.deferredBytes/2, s.bufferLimit) {
		// This copies the deferred writes again, so it waits for half as many new ones or a whole buffer.
		s.adjustFlushBytes(s.clock.measureDuration(func() { s.flushExcept(isReceivingHandoff) }))
	}
}

// A flush of the default buffer takes 1 to 2 ms. A loop on which one exceeds maxFlushDuration flushes less at a time.
const minFlushBytes, maxFlushDuration = 16 << 10, 10 * time.Millisecond

func (s *Store) adjustFlushBytes(flushDuration time.Duration) {
	if flushDuration > maxFlushDuration {
		s.flushBytes = min(max(s.flushBytes/2, minFlushBytes), s.bufferLimit)
	} else if flushDuration <= maxFlushDuration/2 {
		s.flushBytes = min(2*s.flushBytes, s.bufferLimit)
	}
}

// get returns a value that the caller must not modify.
func (s *Store) get(key []byte) (value []byte, found bool) {
	if write := s.writes.findWrite(key); write != nil {
		if !write.isDelete {
			value = append([]byte{}, s.writes.getValue(*write)...)
		}
		s.readBytes += len(value) + pointReadBytes
		return value, !write.isDelete
	}
	s.readBytes += s.clock.measureRead(func() int {
		value, found = s.engine.Get(key)
		return len(value)
	})
	return value, found
}

// formatRowKey is makeRowKey without the allocation. Its result is valid until its next call.
func (s *Store) formatRowKey(table byte, key []byte) []byte {
	s.rowKey = append(append(s.rowKey[:0], prefixRow, table), key...)
	return s.rowKey
}

func (s *Store) set(key, value []byte) {
	s.writes.addWrite(key, value, false)
	s.bufferedBytes += len(key) + len(value)
}

func (s *Store) delete(key []byte) {
	s.writes.addWrite(key, nil, true)
	s.bufferedBytes += len(key)
}

func (s *Store) deleteSpan(span engine.Span) { s.deletedSpans = append(s.deletedSpans, span) }

func (s *Store) newIterator(span engine.Span) engine.Iterator {
	s.Flush()
	return meteredIterator{s.engine.NewIterator(span), s}
}

// visitValues calls visit with each value under prefix.
func visitValues(reader engine.Reader, prefix []byte, visit func(value []byte)) {
	iterator := reader.NewIterator(makePrefixSpan(prefix))
	defer iterator.Close()
	for iterator.Next() {
		visit(iterator.Value())
	}
}
