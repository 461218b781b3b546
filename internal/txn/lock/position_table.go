package lock

const minPositionSlotCount = 16

// positionTable maps the hashes of keys to thin locks, by linear probing. A partition's table has
// usually left the CPU's cache, and a lookup then loads one line, where Go's map loads three in a
// row. The zero value is empty.
type positionTable struct {
	// The length of slots is 0 or a power of two, and at most half of them are used.
	slots []positionSlot
	count int
}

// positionSlot is free if hash is 0, which hashKey never returns.
type positionSlot struct {
	hash     uint64
	position thinPosition
}

// findIndex returns the index of the slot of hash, or else of a free one. slots must not be empty.
func (t *positionTable) findIndex(hash uint64) uint64 {
	mask := uint64(len(t.slots) - 1)
	index := hash & mask
	for t.slots[index].hash != hash && t.slots[index].hash != 0 {
		index = (index + 1) & mask
	}
	return index
}

func (t *positionTable) getPosition(hash uint64) (position thinPosition, isFound bool) {
	if t.count == 0 {
		return position, false
	}
	slot := t.slots[t.findIndex(hash)]
	return slot.position, slot.hash != 0
}

// addPosition requires that hash is absent.
func (t *positionTable) addPosition(hash uint64, position thinPosition) {
	if t.count++; 2*t.count > len(t.slots) {
		previous := t.slots
		t.slots = make([]positionSlot, max(2*len(previous), minPositionSlotCount))
		for _, slot := range previous {
			if slot.hash != 0 {
				t.slots[t.findIndex(slot.hash)] = slot
			}
		}
	}
	t.slots[t.findIndex(hash)] = positionSlot{hash, position}
}

// deletePosition requires that hash is present.
func (t *positionTable) deletePosition(hash uint64) {
	mask, freeIndex := uint64(len(t.slots)-1), t.findIndex(hash)
	// A later slot moves up if its probes pass the free one, where they would now end.
	for index := (freeIndex + 1) & mask; t.slots[index].hash != 0; index = (index + 1) & mask {
		if (index-t.slots[index].hash)&mask >= (index-freeIndex)&mask {
			t.slots[freeIndex], freeIndex = t.slots[index], index
		}
	}
	t.slots[freeIndex] = positionSlot{}
	t.count--
}
