package engine

import (
	"bytes"
	"hash/maphash"
	"iter"
	"math/bits"
	"runtime"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// recordBytesPerSlot sizes a memtable's index. At most half of the slots are used, so
	// smaller records than twice this fill the index first.
	recordBytesPerSlot = 64
	// prefetchCount is how many independent loads from memory are issued together. One
	// takes about as long as all of them.
	prefetchCount = 16
)

// memtable holds committed batches until they are flushed. Its records are only appended,
// and a hash table finds the newest one of a key. Unlike a skip list, which misses the
// CPU's cache at each of 20 levels, that costs the same at any size.
//
// One goroutine at a time may append, concurrently with any number of readers.
type memtable struct {
	// records and slots lie in memory, which is outside Go's heap and is reused once the
	// memtable is unreachable. A reader must keep it alive.
	memory  *memtableMemory
	records records
	// A slot is 0, or 32 bits of a key's hash followed by its record's offset plus 1.
	slots        []atomic.Uint64
	seed         maphash.Seed
	creationTime time.Time

	// The remaining fields belong to the appender.
	usedBytes, recordCount int
	statistics             writeStatistics
}

// newMemtable returns a memtable of capacityBytes, or more if firstBatch needs that.
func newMemtable(capacityBytes int, firstBatch *writeBatch, pool *memtablePool) (*memtable, error) {
	slotCount := 1 << bits.Len(uint(max(capacityBytes/recordBytesPerSlot, 2*len(firstBatch.offsets), 2)-1))
	memory, err := pool.acquireMemory(slotCount, max(capacityBytes, len(firstBatch.records)))
	if err != nil {
		return nil, err
	}
	table := &memtable{
		records: memory.bytes[slotCount*slotBytes:], slots: castToSlots(memory.bytes[:slotCount*slotBytes]),
		memory: memory, seed: maphash.MakeSeed(), creationTime: time.Now(),
	}
	runtime.AddCleanup(table, pool.releaseMemory, memory)
	return table, nil
}

func (m *memtable) hasRoom(batch *writeBatch) bool {
	return m.usedBytes+len(batch.records) <= len(m.records) && 2*(m.recordCount+len(batch.offsets)) <= len(m.slots)
}

func (m *memtable) getUsedFraction() float64 {
	return max(float64(m.usedBytes)/float64(len(m.records)), float64(2*m.recordCount)/float64(len(m.slots)))
}

// appendBatch returns the offsets of the batch's records, in key order.
func (m *memtable) appendBatch(batch *writeBatch) []uint32 {
	offsets := make([]uint32, len(batch.offsets))
	for index, offset := range batch.offsets {
		offsets[index] = uint32(m.usedBytes) + offset
	}
	m.usedBytes += copy(m.records[m.usedBytes:], batch.records)
	m.recordCount += len(offsets)
	m.statistics.separatedBytes += batch.statistics.separatedBytes
	m.statistics.deletionCount += batch.statistics.deletionCount
	var hashes [prefetchCount]uint64
	for chunk := range slices.Chunk(offsets, prefetchCount) {
		for index, offset := range chunk {
			hashes[index] = maphash.Bytes(m.seed, m.records.getKey(offset))
		}
		for _, hash := range hashes[:len(chunk)] {
			m.slots[hash&uint64(len(m.slots)-1)].Load()
		}
		for index, offset := range chunk {
			slot, _ := m.findSlot(m.records.getKey(offset), hashes[index])
			slot.Store(hashes[index]>>32<<32 | uint64(offset+1))
		}
	}
	return offsets
}

// findSlot returns the slot of key or else a free one, and its content.
func (m *memtable) findSlot(key []byte, hash uint64) (slot *atomic.Uint64, content uint64) {
	for index := hash; ; index++ {
		slot = &m.slots[index&uint64(len(m.slots)-1)]
		content = slot.Load()
		if content == 0 || content>>32 == hash>>32 && bytes.Equal(m.records.getKey(uint32(content)-1), key) {
			return slot, content
		}
	}
}

// listNewestRecords yields the offset of each key's newest record, in no order, and in
// groups that are already in the CPU's cache. The memtable must be frozen.
func (m *memtable) listNewestRecords() iter.Seq[[]uint32] {
	return func(yield func([]uint32) bool) {
		offsets := make([]uint32, 0, prefetchCount)
		for index := range m.slots {
			if content := m.slots[index].Load(); content != 0 {
				offsets = append(offsets, uint32(content)-1)
			}
			if len(offsets) == prefetchCount || index == len(m.slots)-1 {
				if m.records.prefetchKeys(offsets); !yield(offsets) {
					return
				}
				offsets = offsets[:0]
			}
		}
	}
}

// memtableView is the immutable content of a memtable at one time.
type memtableView struct {
	table *memtable
	// runs holds every record that a later one had not replaced when they were merged.
	runs    []sortedRun
	deleted deletedSpans
	// largeOffsets holds the records with at least separatedValueBytes.
	largeOffsets               []uint32
	isHalfFull                 bool
	recordCount, deletionCount int
}

// findValue returns the value of key, which may be newer than the view, and is valid while
// the view is reachable. isKnown is false if older data decides.
func (v *memtableView) findValue(key []byte) (value []byte, found, isKnown bool) {
	defer runtime.KeepAlive(v.table)
	_, content := v.table.findSlot(key, maphash.Bytes(v.table.seed, key))
	if content == 0 {
		return nil, false, v.deleted.findSpan(key) != nil
	}
	offset := uint32(content) - 1
	if value, found = v.table.records.getValue(offset); !found || v.deleted.deletesRecord(key, offset) {
		return nil, false, true
	}
	return value, true, true
}

// estimateSize returns about how many bytes of keys and values the memtable holds in span.
// It samples the small rows of each run. A large row in a sample would distort it.
func (v *memtableView) estimateSize(span Span) (byteCount uint64) {
	defer runtime.KeepAlive(v.table)
	const sampleCount = 32
	measureRow := func(offset uint32) (rowBytes int, isLarge bool) {
		key := v.table.records.getKey(offset)
		value, found := v.table.records.getValue(offset)
		// Only the newest record of a key counts.
		if _, content := v.table.findSlot(key, maphash.Bytes(v.table.seed, key)); !found || uint32(content)-1 != offset || v.deleted.deletesRecord(key, offset) {
			return 0, false
		}
		return len(key) + len(value), len(value) >= separatedValueBytes
	}
	for _, run := range v.runs {
		offsets := run.selectSpan(v.table.records, span)
		for chunk := range slices.Chunk(offsets, len(offsets)/sampleCount+1) {
			if rowBytes, isLarge := measureRow(chunk[0]); !isLarge {
				byteCount += uint64(len(chunk) * rowBytes)
			}
		}
	}
	for _, offset := range v.largeOffsets {
		if key := v.table.records.getKey(offset); bytes.Compare(span.Start, key) <= 0 && bytes.Compare(key, span.End) < 0 {
			rowBytes, _ := measureRow(offset)
			byteCount += uint64(rowBytes)
		}
	}
	return byteCount
}
