package lock

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"iter"
)

// A key lock that no other request has met is thin: a record in its owner's buffer, and an
// element of a hash table without pointers. It costs no allocation of its own, no search of
// the tree, and no work of the garbage collector. The first request of another owner for the
// key inflates it to an entry, and a request for a range inflates all. See journal/handoff.md.
//
// Invariant: no key has both a thin lock and an entry.

// maxThinCount bounds the locks that one range request must inflate, to about 10 ms.
const maxThinCount = 16384

// thinCountPerOwner raises that bound for thousands of open transactions, up to maxRaisedThinCount. Each
// garbage collection would take longer for their entries than their inflation does once.
const thinCountPerOwner, maxRaisedThinCount = 8, 4 * maxThinCount

// A thinRecord is the mode, the key's length and the key. Its mode is 0 once it is inflated.
type thinRecord []byte

const recordHeaderBytes = 3

func (r thinRecord) getMode() Mode { return Mode(r[0]) }

func (r thinRecord) getKey() []byte {
	end := recordHeaderBytes + int(binary.LittleEndian.Uint16(r[1:]))
	return r[recordHeaderBytes:end:end]
}

func (r thinRecord) getLock() Lock { return Lock{Key: r.getKey(), Mode: r.getMode()} }

// thinLocks are the thin locks of one owner.
type thinLocks struct {
	// records is only appended to, since callers may retain its keys.
	records []byte
	// count excludes the inflated records.
	count int
	// slot is the owner's index in thinIndex.owners, while count is not 0.
	slot uint32
}

// listRecords yields the offset and record of each thin lock from startOffset on.
func (l *thinLocks) listRecords(startOffset int) iter.Seq2[int, thinRecord] {
	return func(yield func(int, thinRecord) bool) {
		for offset := startOffset; offset < len(l.records); {
			record := thinRecord(l.records[offset:])
			if record.getMode() != 0 && !yield(offset, record) {
				return
			}
			offset += recordHeaderBytes + len(record.getKey())
		}
	}
}

// GetThinRecords returns the memory that ListLocks reads first, for a prefetch.
func (o *Owner[T]) GetThinRecords() []byte { return o.thin.records }

type thinPosition struct{ slot, offset uint32 }

// thinIndex finds the thin locks of a table.
type thinIndex[T any] struct {
	positions positionTable
	// owners is nil at the freeSlots.
	owners    []*Owner[T]
	freeSlots []uint32
}

// hashSeed is random so that no client can choose colliding keys. A collision only inflates a lock.
var hashSeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return max(maphash.Bytes(hashSeed, key), 1) }

// find returns the thin lock whose key has the hash of key. owner is nil without one.
func (x *thinIndex[T]) find(key []byte) (owner *Owner[T], offset int) {
	position, isFound := x.positions.getPosition(hashKey(key))
	if !isFound {
		return nil, 0
	}
	return x.owners[position.slot], int(position.offset)
}

// add requires that no thin lock has the hash of the key.
func (x *thinIndex[T]) add(owner *Owner[T], lock Lock) {
	held := &owner.thin
	if held.count++; held.count == 1 {
		if last := len(x.freeSlots) - 1; last >= 0 {
			held.slot, x.freeSlots = x.freeSlots[last], x.freeSlots[:last]
			x.owners[held.slot] = owner
		} else {
			held.slot, x.owners = uint32(len(x.owners)), append(x.owners, owner)
		}
	}
	if held.records == nil {
		const typicalBytes = 192
		held.records = make([]byte, 0, typicalBytes)
	}
	x.positions.addPosition(hashKey(lock.Key), thinPosition{held.slot, uint32(len(held.records))})
	held.records = append(binary.LittleEndian.AppendUint16(append(held.records, byte(lock.Mode)), uint16(len(lock.Key))), lock.Key...)
}

func (x *thinIndex[T]) remove(owner *Owner[T], record thinRecord) {
	x.positions.deletePosition(hashKey(record.getKey()))
	record[0] = 0
	if owner.thin.count--; owner.thin.count == 0 {
		x.owners[owner.thin.slot], x.freeSlots = nil, append(x.freeSlots, owner.thin.slot)
	}
}

// findThinLock returns the thin lock of owner on key, or nil. It inflates that of any
// other owner.
func (t *Table[T]) findThinLock(owner *Owner[T], key []byte) thinRecord {
	holder, offset := t.thin.find(key)
	if holder == nil {
		return nil
	}
	if record := thinRecord(holder.thin.records[offset:]); holder == owner && bytes.Equal(record.getKey(), key) {
		return record
	}
	t.inflateLock(holder, offset)
	return nil
}

func (t *Table[T]) inflateLock(owner *Owner[T], offset int) {
	record := thinRecord(owner.thin.records[offset:])
	// The entry may outlive its first holder, whose records it must not retain.
	owner.addHold(t.addEntry(bytes.Clone(record.getKey())), record.getMode())
	t.thin.remove(owner, record)
	if offset < owner.keptThinBytes {
		owner.keepLastHold()
	}
}

func (t *Table[T]) inflateAll() {
	for _, owner := range t.thin.owners {
		if owner != nil {
			for offset := range owner.thin.listRecords(0) {
				t.inflateLock(owner, offset)
			}
		}
	}
	t.thin.owners, t.thin.freeSlots = t.thin.owners[:0], t.thin.freeSlots[:0]
}

// releaseThinLocks drops the thin locks of owner that isReleased selects, and frees their records.
func (t *Table[T]) releaseThinLocks(owner *Owner[T], isReleased func(Lock) bool) {
	var remaining []Lock
	for _, record := range owner.thin.listRecords(0) {
		if held := record.getLock(); isReleased(held) {
			owner.countLock(held, -1)
		} else {
			remaining = append(remaining, held)
		}
		t.thin.remove(owner, record)
	}
	owner.thin = thinLocks{}
	for _, held := range remaining {
		t.thin.add(owner, held)
	}
}
