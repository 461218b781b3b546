package storage

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"slices"

	"github.com/handoffdb/handoffdb/internal/util/hardware"
)

const (
	minWriteSlotCount = 16
	// maxSpareWriteBytes bounds the data for which a writeTable keeps memory between flushes.
	maxSpareWriteBytes = 2 << 20
)

// writeSeed affects no output, since a writeTable lists its writes in key order.
var writeSeed = maphash.MakeSeed()

// writeTable holds the last write to each key. It copies keys and values into one buffer, so
// a write allocates nothing, and a flush reads contiguous memory. The zero value is empty.
type writeTable struct {
	data   []byte
	writes []bufferedWrite
	// slots is a hash table of indexes into writes, plus 1. At most half of them are used.
	slots []uint32
	// order is the memory of drainWrites.
	order []uint64
}

// bufferedWrite locates a key and the value that follows it in writeTable.data.
type bufferedWrite struct {
	hash, start, keyEnd, end uint32
	isDelete                 bool
}

func (t *writeTable) getKey(write bufferedWrite) []byte { return t.data[write.start:write.keyEnd] }

func (t *writeTable) getValue(write bufferedWrite) []byte { return t.data[write.keyEnd:write.end] }

// findSlot returns the slot of key, or else a free one.
func (t *writeTable) findSlot(key []byte, hash uint32) *uint32 {
	for index := hash; ; index++ {
		slot := &t.slots[index&uint32(len(t.slots)-1)]
		if *slot == 0 || t.writes[*slot-1].hash == hash && bytes.Equal(t.getKey(t.writes[*slot-1]), key) {
			return slot
		}
	}
}

func hashWriteKey(key []byte) uint32 { return uint32(maphash.Bytes(writeSeed, key)) }

// findWrite returns the write to key, which is valid until the next change of t, or nil.
func (t *writeTable) findWrite(key []byte) *bufferedWrite {
	if len(t.writes) == 0 {
		return nil
	}
	if slot := t.findSlot(key, hashWriteKey(key)); *slot != 0 {
		return &t.writes[*slot-1]
	}
	return nil
}

func (t *writeTable) addWrite(key, value []byte, isDelete bool) {
	if 2*len(t.writes) >= len(t.slots) {
		t.slots = make([]uint32, max(2*len(t.slots), minWriteSlotCount))
		for index, write := range t.writes {
			*t.findSlot(t.getKey(write), write.hash) = uint32(index + 1)
		}
	}
	start := len(t.data)
	t.data = append(append(t.data, key...), value...)
	write := bufferedWrite{hashWriteKey(key), uint32(start), uint32(start + len(key)), uint32(len(t.data)), isDelete}
	if slot := t.findSlot(key, write.hash); *slot != 0 {
		t.writes[*slot-1] = write
	} else {
		t.writes = append(t.writes, write)
		*slot = uint32(len(t.writes))
	}
}

// drainWrites yields the writes in key order, and then empties t. Meanwhile only getKey and getValue may be called.
func (t *writeTable) drainWrites() iter.Seq[bufferedWrite] {
	return func(yield func(bufferedWrite) bool) {
		hardware.PrefetchBytes(t.data)
		t.order = t.order[:0]
		for index := range t.writes {
			t.order = append(t.order, uint64(index))
		}
		t.sortByKey(t.order, 0)
		for _, element := range t.order {
			if !yield(t.writes[uint32(element)]) {
				break
			}
		}
		clear(t.slots)
		if t.data, t.writes = t.data[:0], t.writes[:0]; cap(t.data) > maxSpareWriteBytes {
			*t = writeTable{}
		}
	}
}

// sortByKey sorts elements whose low halves are indexes into t.writes, and whose keys share the
// first depth bytes. It puts four bytes of each key in the high half, and compares those numbers,
// since most keys have long prefixes in common.
func (t *writeTable) sortByKey(elements []uint64, depth int) {
	const maxComparedCount = 4
	getSuffix := func(element uint64) []byte { return t.getKey(t.writes[uint32(element)])[depth:] }
	compareKeys := func(a, b uint64) int { return bytes.Compare(getSuffix(a), getSuffix(b)) }
	if len(elements) <= maxComparedCount {
		slices.SortFunc(elements, compareKeys)
		return
	}
	prefix := getSuffix(elements[0])
	for _, element := range elements[1:] {
		if suffix := getSuffix(element); !bytes.HasPrefix(suffix, prefix) {
			length := 0
			for length < len(suffix) && suffix[length] == prefix[length] {
				length++
			}
			prefix = prefix[:length]
		}
	}
	depth += len(prefix)
	for index, element := range elements {
		var digits [4]byte
		copy(digits[:], getSuffix(element))
		elements[index] = uint64(binary.BigEndian.Uint32(digits[:]))<<32 | uint64(uint32(element))
	}
	slices.Sort(elements)
	if elements[0]>>32 == elements[len(elements)-1]>>32 {
		// A key ends where the others continue with zeros.
		slices.SortFunc(elements, compareKeys)
		return
	}
	for len(elements) > 0 {
		count := 1
		for count < len(elements) && elements[count]>>32 == elements[0]>>32 {
			count++
		}
		t.sortByKey(elements[:count], depth)
		elements = elements[count:]
	}
}
