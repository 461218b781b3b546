package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/handoffdb/handoffdb/internal/util/hardware"
)

const (
	// A record is the 32-bit lengths of its key and value, followed by both.
	writeHeaderBytes = 4 + 4
	// deletionLength is the value length of a record that deletes its key.
	deletionLength = math.MaxUint32
	// maxPooledBatchBytes keeps the memory of a bulk write out of the pool.
	maxPooledBatchBytes = 2 << 20
)

// records holds encoded writes, which their offsets identify. Of two records with the
// same key, the one with the higher offset is newer.
type records []byte

func (r records) getKey(offset uint32) []byte {
	return r[offset+writeHeaderBytes:][:binary.LittleEndian.Uint32(r[offset:])]
}

func (r records) getValue(offset uint32) (value []byte, found bool) {
	valueLength := binary.LittleEndian.Uint32(r[offset+4:])
	if valueLength == deletionLength {
		return nil, false
	}
	return r[offset+writeHeaderBytes+binary.LittleEndian.Uint32(r[offset:]):][:valueLength:valueLength], true
}

// prefetchKeys loads the first two cache lines of each record, which hold a usual key. Go
// has no prefetch instruction, and would drop the loads if it could see the result unused.
//
//go:noinline
func (r records) prefetchKeys(offsets []uint32) (sum byte) {
	for _, offset := range offsets {
		sum += r[offset] + r[min(int(offset)+hardware.CacheLineBytes, len(r)-1)]
	}
	return sum
}

// writeBatch is the Batch of a writeBuffer.
type writeBatch struct {
	buffer       *writeBuffer
	records      records
	offsets      []uint32
	largeOffsets []uint32
	deleted      deletedSpans
	// isUnsorted is set once a key does not follow the previous one.
	isUnsorted bool
	statistics writeStatistics
}

// writeStatistics counts the writes that decide when and how a memtable is flushed.
type writeStatistics struct {
	// separatedBytes is the size of the values that belong in blob files.
	separatedBytes int
	deletionCount  int
}

var writeBatches = sync.Pool{New: func() any { return &writeBatch{} }}

func (b *writeBuffer) newBatch() *writeBatch {
	batch := writeBatches.Get().(*writeBatch)
	batch.buffer = b
	return batch
}

func (b *writeBatch) Set(key, value []byte) {
	b.appendKey(key, uint32(len(value)))
	b.records = append(b.records, value...)
	if len(value) >= separatedValueBytes {
		b.statistics.separatedBytes += len(value)
		b.largeOffsets = append(b.largeOffsets, b.offsets[len(b.offsets)-1])
	}
}

func (b *writeBatch) Delete(key []byte) {
	b.appendKey(key, deletionLength)
	b.statistics.deletionCount++
}

func (b *writeBatch) appendKey(key []byte, valueLength uint32) {
	requireKey(key)
	if count := len(b.offsets); count > 0 && bytes.Compare(b.records.getKey(b.offsets[count-1]), key) >= 0 {
		b.isUnsorted = true
	}
	b.offsets = append(b.offsets, uint32(len(b.records)))
	b.records = binary.LittleEndian.AppendUint32(b.records, uint32(len(key)))
	b.records = append(binary.LittleEndian.AppendUint32(b.records, valueLength), key...)
}

func (b *writeBatch) DeleteRange(span Span) {
	if !span.isEmpty() {
		b.deleted = b.deleted.addSpan(deletedSpan{span.clone(), uint32(len(b.records))})
	}
}

func (b *writeBatch) Commit() {
	if b.isUnsorted {
		slices.SortFunc(b.offsets, func(x, y uint32) int {
			return cmp.Or(bytes.Compare(b.records.getKey(x), b.records.getKey(y)), cmp.Compare(y, x))
		})
		b.offsets = slices.CompactFunc(b.offsets, func(x, y uint32) bool { return bytes.Equal(b.records.getKey(x), b.records.getKey(y)) })
	}
	if len(b.deleted) > 0 {
		// A concurrent Get would otherwise see such a record before the span that deletes it.
		b.offsets = slices.DeleteFunc(b.offsets, func(offset uint32) bool { return b.deleted.deletesRecord(b.records.getKey(offset), offset) })
	}
	if len(b.offsets) > 0 || len(b.deleted) > 0 {
		b.buffer.commitBatch(b)
	}
	if cap(b.records) <= maxPooledBatchBytes {
		*b = writeBatch{records: b.records[:0], offsets: b.offsets[:0]}
		writeBatches.Put(b)
	}
}
