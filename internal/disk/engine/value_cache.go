package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/internal/util/hardware"
)

const (
	// valueShardCount makes it rare that a shard is written during a read of Pebble,
	// whose result then cannot be cached.
	valueShardCount = 64
	// maxRecordBytes keeps large values from evicting the small ones, for which a read
	// of Pebble costs the most per byte.
	maxRecordBytes = 1 << 10
	// A record is the 16-bit lengths of its key and value, followed by both.
	recordHeaderBytes = 2 + 2
	// One slot per ringBytesPerSlot gives a record of a 100-byte row four, so few keys collide.
	ringBytesPerSlot = 32
	// A slot holds a position above tagBits of its key's hash, which save a miss the read
	// of another key's record.
	tagBits = 8
)

// valueCache holds the current values of recently read keys, and evicts the oldest.
// It is safe for concurrent use. See journal/engine.md.
//
// Invariant: every write to the database is followed by update or invalidateSpan.
// Otherwise get would return a stale value.
type valueCache struct {
	// memory is outside Go's heap, where the garbage collector would double its cost.
	memory []byte
	seed   maphash.Seed
	shards [valueShardCount]valueShard
}

type valueShard struct {
	mutex sync.Mutex
	// ring holds the records. The one at a position begins at position % len(ring).
	ring []byte
	// slots holds the position of the latest record for each hash of a key, or 0.
	// Only the first slotCount, a power of two, are in use, so that few keys take few pages.
	slots     []atomic.Uint64
	slotCount atomic.Uint64
	// slotCount doubles beyond this many bytes of records per slot. The shards differ in it,
	// so they do not all copy their slots at once.
	maxBytesPerSlot uint64
	// end is the position of the next record. It starts at 1 and only increases.
	end uint64
	// writeCount counts the calls of update and invalidateSpan.
	writeCount uint64
	// invalidatedPositions holds, for each first byte of a key, the position up to
	// which records are invalid.
	invalidatedPositions [math.MaxUint8 + 1]uint64
}

// newValueCache returns a cache that takes up to about byteCount bytes.
func newValueCache(byteCount int) (*valueCache, error) {
	ringBytes := max(byteCount/valueShardCount/(ringBytesPerSlot+slotBytes)*ringBytesPerSlot, maxRecordBytes)
	shardBytes := ringBytes + ringBytes/ringBytesPerSlot*slotBytes
	memory, err := mapMemory(valueShardCount * shardBytes)
	if err != nil {
		return nil, fmt.Errorf("create value cache: %w", err)
	}
	cache := &valueCache{memory: memory, seed: maphash.MakeSeed()}
	for index := range cache.shards {
		region := memory[index*shardBytes:][:shardBytes]
		adviseHugeTail(region[:ringBytes])
		adviseHugeTail(region[ringBytes:])
		cache.shards[index] = valueShard{ring: region[:ringBytes], slots: castToSlots(region[ringBytes:]), end: 1, maxBytesPerSlot: uint64(ringBytesPerSlot/2 + index*ringBytesPerSlot/2/valueShardCount)}
		cache.shards[index].slotCount.Store(maxRecordBytes / ringBytesPerSlot)
	}
	return cache, nil
}

// adviseHugeTail requests huge pages for region, except for its start, so that few rows take little memory.
func adviseHugeTail(region []byte) {
	const hugePageBytes = 2 << 20
	if start := hugePageBytes + int(-uintptr(unsafe.Pointer(&region[0]))%hugePageBytes); start+hugePageBytes <= len(region) {
		hardware.AdviseHugePages(region[start:][:(len(region)-start)/hugePageBytes*hugePageBytes])
	}
}

func (c *valueCache) close() error { return unix.Munmap(c.memory) }

func (c *valueCache) getUsedBytes() (byteCount int64) {
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		byteCount += int64(min(shard.end, uint64(len(shard.ring))) + shard.slotCount.Load()*slotBytes)
		shard.mutex.Unlock()
	}
	return byteCount
}

// keyHash selects a key's slot in its shard, and its tag.
type keyHash uint64

func (h keyHash) getTag() uint8 { return uint8(h >> (64 - tagBits)) }

func (c *valueCache) locateKey(key []byte) (*valueShard, keyHash) {
	hash := maphash.Bytes(c.seed, key)
	return &c.shards[hash%valueShardCount], keyHash(hash)
}

func (s *valueShard) getSlot(hash keyHash) *atomic.Uint64 {
	return &s.slots[uint64(hash)/valueShardCount&(s.slotCount.Load()-1)]
}

// prefetchSlot starts the load that get begins with, so that it overlaps the caller's next one.
func (c *valueCache) prefetchSlot(key []byte) {
	shard, hash := c.locateKey(key)
	shard.getSlot(hash).Load()
}

// get returns a copy of the value of key. On a miss it caches the result of read.
func (c *valueCache) get(key []byte, read func(key []byte) ([]byte, bool)) (value []byte, found bool) {
	shard, hash := c.locateKey(key)
	shard.mutex.Lock()
	value, found = shard.findValue(hash, key)
	value, writeCount := bytes.Clone(value), shard.writeCount
	shard.mutex.Unlock()
	if found {
		return value, true
	}
	if value, found = read(key); found {
		shard.mutex.Lock()
		defer shard.mutex.Unlock()
		// A write during read may have replaced value.
		if shard.writeCount == writeCount {
			shard.appendRecord(hash, key, value)
		}
	}
	return value, found
}

// update applies a write to the record of key, if there is one.
func (c *valueCache) update(key, value []byte, isDelete bool) {
	shard, hash := c.locateKey(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.writeCount++
	switch cached, found := shard.findValue(hash, key); {
	case !found:
	case isDelete || len(value) != len(cached):
		shard.getSlot(hash).Store(0)
	default:
		copy(cached, value)
	}
}

// applyMemtable applies the writes of view, which the database has stored.
func (c *valueCache) applyMemtable(view memtableView, pause func()) {
	defer runtime.KeepAlive(view.table)
	for _, span := range view.deleted {
		c.invalidateSpan(span.Span)
	}
	source := view.table.records
	var slots [prefetchCount]*atomic.Uint64
	recordCount := 0
	for offsets := range view.table.listNewestRecords() {
		if recordCount += len(offsets); recordCount%pausedRecordCount == 0 {
			pause()
		}
		for index, offset := range offsets {
			shard, hash := c.locateKey(source.getKey(offset))
			slots[index] = shard.getSlot(hash)
		}
		for _, slot := range slots[:len(offsets)] {
			slot.Load()
		}
		for _, offset := range offsets {
			key := source.getKey(offset)
			value, found := source.getValue(offset)
			c.update(key, value, !found || view.deleted.deletesRecord(key, offset))
		}
	}
}

// invalidateSpan drops the records of all keys whose first byte is that of a key in
// span, which is not empty. Its cost does not depend on the number of records.
func (c *valueCache) invalidateSpan(span Span) {
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		shard.writeCount++
		for firstByte := int(span.getStartKey()[0]); firstByte <= int(span.End[0]); firstByte++ {
			shard.invalidatedPositions[firstByte] = shard.end - 1
		}
		shard.mutex.Unlock()
	}
}

// findValue returns the value of key inside the ring.
func (s *valueShard) findValue(hash keyHash, key []byte) (value []byte, found bool) {
	content := s.getSlot(hash).Load()
	position, ringBytes := content>>tagBits, uint64(len(s.ring))
	if uint8(content) != hash.getTag() || len(key) == 0 || position <= s.invalidatedPositions[key[0]] || s.end-position > ringBytes {
		return nil, false
	}
	record := s.ring[position%ringBytes:]
	keyEnd := recordHeaderBytes + binary.LittleEndian.Uint16(record)
	if !bytes.Equal(record[recordHeaderBytes:keyEnd], key) {
		return nil, false
	}
	return record[keyEnd:][:binary.LittleEndian.Uint16(record[2:])], true
}

func (s *valueShard) appendRecord(hash keyHash, key, value []byte) {
	recordBytes, ringBytes := uint64(recordHeaderBytes+len(key)+len(value)), uint64(len(s.ring))
	if recordBytes > maxRecordBytes {
		return
	}
	if remainingBytes := ringBytes - s.end%ringBytes; recordBytes > remainingBytes {
		s.end += remainingBytes
	}
	record := s.ring[s.end%ringBytes:]
	binary.LittleEndian.PutUint16(record, uint16(len(key)))
	binary.LittleEndian.PutUint16(record[2:], uint16(len(value)))
	copy(record[recordHeaderBytes:], key)
	copy(record[recordHeaderBytes+len(key):], value)
	s.getSlot(hash).Store(s.end<<tagBits | uint64(hash.getTag()))
	s.end += recordBytes
	if count := s.slotCount.Load(); s.end > count*s.maxBytesPerSlot && 2*count <= uint64(len(s.slots)) {
		// Each key finds its position in either half. No key with that record uses the other copy.
		copy(s.slots[count:], s.slots[:count])
		s.slotCount.Store(2 * count)
	}
}
