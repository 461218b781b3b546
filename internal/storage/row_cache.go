package storage

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

const (
	// maxCachedBytes bounds one record, so that large rows do not evict the small
	// ones, for which a lookup in the engine costs the most per byte.
	maxCachedBytes = 1 << 10
	// A record begins with its owner and the lengths of its key and value.
	recordHeaderBytes = 8 + 2 + 2
	// bytesPerSlot is half of a typical record, which keeps most slots unshared.
	bytesPerSlot = 64
)

// rowCache holds recently read rows in a ring buffer, and evicts the oldest. It
// has no pointers to its records, so it costs the garbage collector nothing.
//
// A record belongs to an owner, which identifies one Partition value. A replica
// that is loaded again, after a snapshot or a split, thus sees no earlier record.
//
// Invariant: every write of a row calls update. Otherwise reads would be stale.
type rowCache struct {
	ring []byte
	// end is the position of the next record. Positions only increase, and begin so
	// that position 0 is already evicted.
	end uint64
	// slots holds the position of the latest record for each hash of a key.
	slots []uint64
}

func newRowCache(byteCount int) rowCache {
	byteCount = max(byteCount, maxCachedBytes)
	return rowCache{ring: make([]byte, byteCount), end: 2 * uint64(byteCount), slots: make([]uint64, byteCount/bytesPerSlot)}
}

func (c *rowCache) getSlot(key []byte) *uint64 {
	return &c.slots[uint64(crc32.ChecksumIEEE(key))%uint64(len(c.slots))]
}

// findValue returns the value of key inside the ring.
func (c *rowCache) findValue(owner uint64, key []byte) (value []byte, found bool) {
	position, size := *c.getSlot(key), uint64(len(c.ring))
	if c.end-position > size {
		return nil, false
	}
	record := c.ring[position%size:]
	keyEnd := recordHeaderBytes + binary.LittleEndian.Uint16(record[8:])
	if binary.LittleEndian.Uint64(record) != owner || !bytes.Equal(record[recordHeaderBytes:keyEnd], key) {
		return nil, false
	}
	return record[keyEnd:][:binary.LittleEndian.Uint16(record[10:])], true
}

// get returns a copy of the cached value of key.
func (c *rowCache) get(owner uint64, key []byte) (value []byte, found bool) {
	value, found = c.findValue(owner, key)
	return bytes.Clone(value), found
}

// add caches the current value of key, which is not cached.
func (c *rowCache) add(owner uint64, key, value []byte) {
	length, size := uint64(recordHeaderBytes+len(key)+len(value)), uint64(len(c.ring))
	if length > maxCachedBytes {
		return
	}
	if remaining := size - c.end%size; length > remaining {
		c.end += remaining
	}
	record := binary.LittleEndian.AppendUint64(c.ring[c.end%size:][:0], owner)
	record = binary.LittleEndian.AppendUint16(record, uint16(len(key)))
	record = binary.LittleEndian.AppendUint16(record, uint16(len(value)))
	_ = append(append(record, key...), value...)
	*c.getSlot(key) = c.end
	c.end += length
}

// update applies a write to the record of key, if there is one.
func (c *rowCache) update(owner uint64, key []byte, write bufferedWrite) {
	switch cached, found := c.findValue(owner, key); {
	case !found:
	case !write.isDelete && len(write.value) == len(cached):
		copy(cached, write.value)
	default:
		*c.getSlot(key) = 0
	}
}

// getRow returns the value of key, without provisional writes. The caller must
// not modify it.
func (p *Partition) getRow(key []byte) (value []byte, found bool) {
	if value, found = p.store.rows.get(p.cacheOwner, key); found {
		return value, true
	}
	if value, found = p.store.get(makeRowKey(p.table, key)); found {
		p.store.rows.add(p.cacheOwner, key, value)
	}
	return value, found
}

// setRow retains write.value.
func (p *Partition) setRow(key []byte, write bufferedWrite) {
	p.store.rows.update(p.cacheOwner, key, write)
	// Concatenation allocates the map's key once, without a temporary copy.
	p.store.addWrite(string([]byte{prefixRow, p.table})+string(key), write)
}
