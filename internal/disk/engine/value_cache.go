package engine

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"math"
	"math/bits"

	"golang.org/x/sys/unix"
)

const (
	// valueShardCount makes it rare that a shard is written during a read of Pebble, whose
	// result then cannot be cached. With 40 million rows, a shard's slots double within about 3 ms.
	valueShardCount = 256
	// With one slot per cacheBytesPerSlot to twice that, the slots suffice for rows of 100 bytes.
	cacheBytesPerSlot = 48
	// maxInvalidationCount bounds the spans that a hit is compared with.
	maxInvalidationCount = 512
)

var keySeed = maphash.MakeSeed()

// keyHash selects a key's shard with its lower half, and its slot with the upper one, the tag.
type keyHash uint64

func hashKey(key []byte) keyHash { return keyHash(maphash.Bytes(keySeed, key)) }

func (h keyHash) getTag() uint32 { return uint32(h >> 32) }

// valueCache holds the database's current values of some keys, and evicts the oldest. It is
// safe for concurrent use, except that calls of invalidateSpan exclude each other.
// See journal/resident-rows.md.
//
// Invariant: every write to the database is followed by update or invalidateSpan.
// Otherwise get would return a stale value.
type valueCache struct {
	// memory is outside Go's heap, where the garbage collector would double its cost.
	memory []byte
	shards [valueShardCount]valueShard
	// The offsets of invalidSpans number the invalidations from 0 to invalidationCount-1.
	invalidSpans      deletedSpans
	invalidationCount uint32
}

// newValueCache returns a cache that takes up to about byteCount bytes.
func newValueCache(byteCount int) (*valueCache, error) {
	shardBytes := min(max(byteCount/valueShardCount, maxRecordBytes+minSlotCount*slotBytes), math.MaxInt32) / slotBytes * slotBytes
	ringBytes := shardBytes - slotBytes<<(bits.Len(uint(shardBytes/cacheBytesPerSlot))-1)
	memory, err := mapMemory(valueShardCount * shardBytes)
	if err != nil {
		return nil, fmt.Errorf("create value cache: %w", err)
	}
	cache := &valueCache{memory: memory}
	for index := range cache.shards {
		const minLoadPercent, loadPercentRange = 65, 15
		region := memory[index*shardBytes:][:shardBytes]
		cache.shards[index] = valueShard{ring: region[:ringBytes], slots: castToSlots(region[ringBytes:]), maxLoadPercent: minLoadPercent + index%loadPercentRange}
		cache.shards[index].slotCount.Store(minSlotCount)
	}
	return cache, nil
}

func (c *valueCache) close() error { return unix.Munmap(c.memory) }

func (c *valueCache) getUsedBytes() (byteCount int64) {
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		byteCount += int64(min(shard.end, uint64(len(shard.ring)))) + int64(shard.slotCount.Load())*slotBytes
		shard.mutex.Unlock()
	}
	return byteCount
}

// getCapacityBytes returns the size of the records that fit.
func (c *valueCache) getCapacityBytes() int64 { return valueShardCount * int64(len(c.shards[0].ring)) }

func (c *valueCache) getShard(hash keyHash) *valueShard { return &c.shards[hash%valueShardCount] }

// prefetchSlots loads the slots of hashes into the CPU's cache, in about the time of one load.
func (c *valueCache) prefetchSlots(hashes []keyHash) {
	for _, hash := range hashes {
		c.getShard(hash).getSlot(hash.getTag()).Load()
	}
}

// get returns a copy of the value of key. On a miss it caches the result of read.
func (c *valueCache) get(hash keyHash, key []byte, read func() ([]byte, bool)) (value []byte, found bool) {
	shard := c.getShard(hash)
	shard.mutex.Lock()
	value, _, found = shard.findValue(hash, key)
	value, writeCount := bytes.Clone(value), shard.writeCount
	shard.mutex.Unlock()
	if found {
		return value, true
	}
	if value, found = read(); found {
		shard.mutex.Lock()
		defer shard.mutex.Unlock()
		// A write during read may have replaced value.
		if shard.writeCount == writeCount {
			shard.insertValue(hash, key, value)
		}
	}
	return value, found
}

// getValueBytes returns the length of the value of key, if that is cached.
func (c *valueCache) getValueBytes(hash keyHash, key []byte) (valueBytes int, found bool) {
	shard := c.getShard(hash)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	value, _, found := shard.findValue(hash, key)
	return len(value), found
}

// insert requires that no update or invalidation has run since value was read from the database.
func (c *valueCache) insert(hash keyHash, key, value []byte) {
	shard := c.getShard(hash)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.insertValue(hash, key, value)
}

// update applies a write to the record of key, if there is one.
func (c *valueCache) update(hash keyHash, write bufferedWrite) {
	shard := c.getShard(hash)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.writeCount++
	switch cached, slotIndex, found := shard.findValue(hash, write.key); {
	case !found:
	case write.isDelete:
		shard.removeSlot(slotIndex)
	case len(write.value) != len(cached):
		shard.removeSlot(slotIndex)
		shard.insertValue(hash, write.key, write.value)
	default:
		copy(cached, write.value)
	}
}

// invalidateSpan drops the records in span, which is not empty, and which it retains. Its
// cost does not depend on the number of records.
func (c *valueCache) invalidateSpan(span Span) {
	var keptOffsets []uint32
	if c.invalidationCount == maxInvalidationCount {
		c.invalidSpans, keptOffsets = mergeByFirstByte(c.invalidSpans)
		c.invalidationCount = uint32(len(keptOffsets))
	}
	c.invalidSpans = c.invalidSpans.addSpan(deletedSpan{span, c.invalidationCount})
	c.invalidationCount++
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		shard.writeCount++
		if previousEnds := shard.invalidEnds; keptOffsets != nil {
			shard.invalidEnds = nil
			for _, offset := range keptOffsets {
				shard.invalidEnds = append(shard.invalidEnds, previousEnds[offset])
			}
		}
		shard.invalidSpans, shard.invalidEnds = c.invalidSpans, append(shard.invalidEnds, shard.end)
		shard.mutex.Unlock()
	}
}

// mergeByFirstByte returns one span for all that start with the same byte, so that frequent
// deletions of one kind of data spare the others. Its offset is its index, at which
// maxOffsets has the highest offset of its parts.
func mergeByFirstByte(spans deletedSpans) (merged deletedSpans, maxOffsets []uint32) {
	for _, span := range spans {
		if last := len(merged) - 1; last >= 0 && merged[last].Start[0] == span.Start[0] {
			merged[last].End, maxOffsets[last] = span.End, max(maxOffsets[last], span.offset)
		} else {
			merged, maxOffsets = append(merged, deletedSpan{span.Span, uint32(last + 1)}), append(maxOffsets, span.offset)
		}
	}
	return merged, maxOffsets
}
