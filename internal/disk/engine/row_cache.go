package engine

import (
	"bytes"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

// loadedRange is a key range whose keys in the database are all in one filter.
type loadedRange struct {
	Span
	filter keyFilter
	// rowBytes is the size of its rows when they were loaded.
	rowBytes int64
	// missCount counts the sampled reads of small values that the value cache lacked.
	missCount int
}

// loadedRanges is ascending, disjoint and immutable.
type loadedRanges []*loadedRange

// countBefore returns the number of ranges that end at or before key.
func (r loadedRanges) countBefore(key []byte) int {
	return sort.Search(len(r), func(index int) bool { return bytes.Compare(r[index].End, key) > 0 })
}

// findRange returns the range that contains key, or nil.
func (r loadedRanges) findRange(key []byte) *loadedRange {
	if index := r.countBefore(key); index < len(r) && bytes.Compare(r[index].Start, key) <= 0 {
		return r[index]
	}
	return nil
}

// rowCache answers point reads of the database from memory: present keys from values, and
// absent ones from the filters of ranges, which a rangeLoader adds. It is safe for
// concurrent use. See journal/resident-rows.md.
//
// Invariant: every write to the database is followed by applyFlush or invalidateSpans before
// anything relies on it. Otherwise a value would be stale, or a filter would hide a key.
type rowCache struct {
	values *valueCache
	ranges atomic.Pointer[loadedRanges]
	// mutex serializes the changes of ranges and their filters. A load holds it from the
	// creation of its iterator on, so each write is either in that iterator or applied afterwards.
	mutex sync.Mutex
	// filterBytes and rowBytes sum all of ranges.
	filterBytes, rowBytes atomic.Int64
}

func newRowCache(valueBytes int) (cache *rowCache, err error) {
	cache = &rowCache{}
	cache.publishRanges(nil)
	cache.values, err = newValueCache(valueBytes)
	return cache, err
}

func (c *rowCache) getRanges() loadedRanges { return *c.ranges.Load() }

func (c *rowCache) getUsedBytes() int64 { return c.values.getUsedBytes() + c.filterBytes.Load() }

// isAbsent is true only if the database lacks key.
func (c *rowCache) isAbsent(hash keyHash, key []byte) bool {
	loaded := c.getRanges().findRange(key)
	return loaded != nil && !loaded.filter.mayContain(hash)
}

// publishRanges and dropRanges require mutex.
func (c *rowCache) publishRanges(ranges loadedRanges) {
	var filterBytes, rowBytes int64
	for _, loaded := range ranges {
		filterBytes, rowBytes = filterBytes+int64(len(loaded.filter.words))*slotBytes, rowBytes+loaded.rowBytes
	}
	c.filterBytes.Store(filterBytes)
	c.rowBytes.Store(rowBytes)
	c.ranges.Store(&ranges)
}

func (c *rowCache) dropRanges(isDropped func(*loadedRange) bool) {
	if slices.ContainsFunc(c.getRanges(), isDropped) {
		c.publishRanges(slices.DeleteFunc(slices.Clone(c.getRanges()), isDropped))
	}
}

// invalidateSpans follows an ingestion, and retains its spans.
func (c *rowCache) invalidateSpans(spans []Span) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, span := range spans {
		c.values.invalidateSpan(span)
		c.dropRanges(func(loaded *loadedRange) bool {
			return bytes.Compare(loaded.Start, span.End) < 0 && bytes.Compare(span.Start, loaded.End) < 0
		})
	}
}

// applyFlush applies the writes of a memtable, which the database has stored.
func (c *rowCache) applyFlush(flushed sortedMemtable) {
	defer runtime.KeepAlive(flushed.table)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, span := range flushed.deleted {
		c.values.invalidateSpan(span.Span)
	}
	var hashes [prefetchCount]keyHash
	ranges := c.getRanges()
	for offsets := range slices.Chunk(flushed.offsets, prefetchCount) {
		flushed.table.records.prefetchRecords(offsets)
		for index, offset := range offsets {
			hashes[index] = hashKey(flushed.table.records.getKey(offset))
		}
		c.values.prefetchSlots(hashes[:len(offsets)])
		for index, offset := range offsets {
			write := flushed.getWrite(offset)
			for len(ranges) > 0 && bytes.Compare(ranges[0].End, write.key) <= 0 {
				ranges = ranges[1:]
			}
			if !write.isDelete && len(ranges) > 0 && bytes.Compare(ranges[0].Start, write.key) <= 0 {
				ranges[0].filter.addKey(hashes[index])
			}
			c.values.update(hashes[index], write)
		}
	}
	// Further reads load such a range again, with a larger filter.
	c.dropRanges(func(loaded *loadedRange) bool { return loaded.filter.isFull() })
}
