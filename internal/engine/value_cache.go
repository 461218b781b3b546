package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"math"
	"sync"

	"golang.org/x/sys/unix"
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
	// A slot is a 64-bit position. One per ringBytesPerSlot gives a record of a 100-byte
	// row four slots, so few keys collide.
	slotBytes        = 8
	ringBytesPerSlot = 32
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
	slots []byte
	// end is the position of the next record. It starts at 1 and only increases.
	end uint64
	// writeCount counts the calls of update and invalidateSpan.
	writeCount uint64
	// invalidatedPositions holds, for each first byte of a key, the position up to
	// which records are invalid.
	invalidatedPositions [math.MaxUint8 + 1]uint64
}

// newValueCache returns a cache for about byteCount bytes of records.
func newValueCache(byteCount int) (*valueCache, error) {
	ringBytes := max(byteCount/valueShardCount, maxRecordBytes)
	shardBytes := ringBytes + ringBytes/ringBytesPerSlot*slotBytes
	memory, err := unix.Mmap(-1, 0, valueShardCount*shardBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("allocate value cache of %d bytes: %w", byteCount, err)
	}
	cache := &valueCache{memory: memory, seed: maphash.MakeSeed()}
	for index := range cache.shards {
		region := memory[index*shardBytes:][:shardBytes]
		cache.shards[index] = valueShard{ring: region[:ringBytes], slots: region[ringBytes:], end: 1}
	}
	return cache, nil
}

func (c *valueCache) close() error { return unix.Munmap(c.memory) }

func (c *valueCache) locateKey(key []byte) (shard *valueShard, slot []byte) {
	hash := maphash.Bytes(c.seed, key)
	shard = &c.shards[hash%valueShardCount]
	slotIndex := hash / valueShardCount % uint64(len(shard.slots)/slotBytes)
	return shard, shard.slots[slotIndex*slotBytes:][:slotBytes]
}

// get returns a copy of the value of key. On a miss it caches the result of read.
func (c *valueCache) get(key []byte, read func(key []byte) ([]byte, bool)) (value []byte, found bool) {
	shard, slot := c.locateKey(key)
	shard.mutex.Lock()
	value, found = shard.findValue(slot, key)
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
			shard.appendRecord(slot, key, value)
		}
	}
	return value, found
}

// update applies a write to the record of key, if there is one.
func (c *valueCache) update(key, value []byte, isDelete bool) {
	shard, slot := c.locateKey(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.writeCount++
	switch cached, found := shard.findValue(slot, key); {
	case !found:
	case isDelete || len(value) != len(cached):
		clear(slot)
	default:
		copy(cached, value)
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
func (s *valueShard) findValue(slot, key []byte) (value []byte, found bool) {
	position, ringBytes := binary.LittleEndian.Uint64(slot), uint64(len(s.ring))
	if len(key) == 0 || position <= s.invalidatedPositions[key[0]] || s.end-position > ringBytes {
		return nil, false
	}
	record := s.ring[position%ringBytes:]
	keyEnd := recordHeaderBytes + binary.LittleEndian.Uint16(record)
	if !bytes.Equal(record[recordHeaderBytes:keyEnd], key) {
		return nil, false
	}
	return record[keyEnd:][:binary.LittleEndian.Uint16(record[2:])], true
}

func (s *valueShard) appendRecord(slot, key, value []byte) {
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
	binary.LittleEndian.PutUint64(slot, s.end)
	s.end += recordBytes
}
