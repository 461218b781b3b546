package engine

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"
)

const (
	// maxRecordBytes keeps large values from evicting the small ones, for which a read
	// of Pebble costs the most per byte.
	maxRecordBytes = 1 << 10
	// A record is the 16-bit lengths of its key and value, followed by both. A key length
	// of 0 marks the unused end of a ring.
	recordHeaderBytes = 2 + 2
	minSlotCount      = 16
)

// valueShard is a ring of records, which evicts the oldest, and a hash table with linear probing.
//
// Invariant: a slot refers to the start of a record in [start, end), and no two refer to the same key.
type valueShard struct {
	// mutex guards all fields. Only valueCache.prefetchSlots reads without it.
	mutex sync.Mutex
	// ring holds the records. The one at a position begins at offset position % len(ring).
	ring []byte
	// start is the position of the oldest record, and end that of the next. They only increase.
	start, end uint64
	// A slot is 0, or a key's tag followed by its record's offset plus 1. Only the first
	// slotCount, a power of two, are in use, so that few keys take few pages.
	slots         []atomic.Uint64
	slotCount     atomic.Uint32
	usedSlotCount int
	// maxLoadPercent differs among the shards, so that they do not all grow at once.
	maxLoadPercent int
	// writeCount counts the updates and invalidations.
	writeCount uint64
	// A record is invalid if invalidSpans contains its key, and its position is below the
	// element of invalidEnds that the span's offset selects.
	invalidSpans deletedSpans
	invalidEnds  []uint64
}

func (s *valueShard) getSlot(index uint32) *atomic.Uint64 {
	return &s.slots[index&(s.slotCount.Load()-1)]
}

func (s *valueShard) decodeRecord(offset uint32) (key, value []byte) {
	record := s.ring[offset:]
	keyEnd := recordHeaderBytes + binary.LittleEndian.Uint16(record)
	return record[recordHeaderBytes:keyEnd], record[keyEnd:][:binary.LittleEndian.Uint16(record[2:])]
}

// findValue returns the value of key inside the ring, and its slot. It drops an invalid record.
func (s *valueShard) findValue(hash keyHash, key []byte) (value []byte, slotIndex uint32, found bool) {
	for slotIndex = hash.getTag(); ; slotIndex++ {
		content := s.getSlot(slotIndex).Load()
		if content == 0 {
			return nil, 0, false
		}
		if uint32(content>>32) != hash.getTag() {
			continue
		}
		if recordKey, value := s.decodeRecord(uint32(content) - 1); bytes.Equal(recordKey, key) {
			if s.isInvalid(key, uint32(content)-1) {
				s.removeSlot(slotIndex)
				return nil, 0, false
			}
			return value, slotIndex, true
		}
	}
}

func (s *valueShard) isInvalid(key []byte, offset uint32) bool {
	span := s.invalidSpans.findSpan(key)
	if span == nil {
		return false
	}
	ringBytes := uint64(len(s.ring))
	position := s.start + (uint64(offset)+ringBytes-s.start%ringBytes)%ringBytes
	return position < s.invalidEnds[span.offset]
}

// removeSlot moves later slots of the same probe sequence into the gap.
func (s *valueShard) removeSlot(gapIndex uint32) {
	mask := s.slotCount.Load() - 1
	for index := gapIndex + 1; s.getSlot(index).Load() != 0; index++ {
		if content := s.getSlot(index).Load(); (index-uint32(content>>32))&mask >= (index-gapIndex)&mask {
			s.getSlot(gapIndex).Store(content)
			gapIndex = index
		}
	}
	s.getSlot(gapIndex).Store(0)
	s.usedSlotCount--
}

// findSlotWithContent returns the index of the slot with content, or else of a free one for it.
func (s *valueShard) findSlotWithContent(content uint64) (index uint32, found bool) {
	for index = uint32(content >> 32); ; index++ {
		if actual := s.getSlot(index).Load(); actual == 0 || actual == content {
			return index, actual != 0
		}
	}
}

func (s *valueShard) insertSlot(content uint64) {
	index, _ := s.findSlotWithContent(content)
	s.getSlot(index).Store(content)
}

func encodeSlot(hash keyHash, offset uint64) uint64 { return uint64(hash.getTag())<<32 | (offset + 1) }

func (s *valueShard) hasFreeSlot() bool {
	return 100*s.usedSlotCount < s.maxLoadPercent*int(s.slotCount.Load())
}

func (s *valueShard) doubleSlots() {
	contents := make([]uint64, 0, s.usedSlotCount)
	for index := range s.slotCount.Load() {
		if content := s.slots[index].Swap(0); content != 0 {
			contents = append(contents, content)
		}
	}
	s.slotCount.Store(2 * s.slotCount.Load())
	for _, content := range contents {
		s.insertSlot(content)
	}
}

func (s *valueShard) evictOldestRecord() {
	offset := s.start % uint64(len(s.ring))
	if rest := s.ring[offset:]; len(rest) < recordHeaderBytes || binary.LittleEndian.Uint16(rest) == 0 {
		s.start += uint64(len(rest))
		return
	}
	key, value := s.decodeRecord(uint32(offset))
	if index, found := s.findSlotWithContent(encodeSlot(hashKey(key), offset)); found {
		s.removeSlot(index)
	}
	s.start += uint64(getRecordBytes(key, len(value)))
}

func getRecordBytes(key []byte, valueBytes int) int { return recordHeaderBytes + len(key) + valueBytes }

// reserveBytes advances end by byteCount, evicts what that overwrites, and returns the previous offset of end.
func (s *valueShard) reserveBytes(byteCount uint64) (offset uint64) {
	for s.end+byteCount-s.start > uint64(len(s.ring)) {
		s.evictOldestRecord()
	}
	s.end += byteCount
	return (s.end - byteCount) % uint64(len(s.ring))
}

// insertValue does nothing if key has a valid record, or if value is too large.
func (s *valueShard) insertValue(hash keyHash, key, value []byte) {
	recordBytes := uint64(getRecordBytes(key, len(value)))
	if _, _, found := s.findValue(hash, key); found || recordBytes > maxRecordBytes {
		return
	}
	if !s.hasFreeSlot() && 2*int(s.slotCount.Load()) <= len(s.slots) {
		s.doubleSlots()
	}
	for !s.hasFreeSlot() {
		s.evictOldestRecord()
	}
	if restBytes := uint64(len(s.ring)) - s.end%uint64(len(s.ring)); recordBytes > restBytes {
		clear(s.ring[s.reserveBytes(restBytes):])
	}
	offset := s.reserveBytes(recordBytes)
	record := s.ring[offset:]
	binary.LittleEndian.PutUint16(record, uint16(len(key)))
	binary.LittleEndian.PutUint16(record[2:], uint16(len(value)))
	copy(record[recordHeaderBytes:], key)
	copy(record[recordHeaderBytes+len(key):], value)
	s.insertSlot(encodeSlot(hash, offset))
	s.usedSlotCount++
}
