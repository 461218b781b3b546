package lock

import (
	"bytes"
	"iter"
	"slices"

	"github.com/google/btree"

	"github.com/handoffdb/handoffdb/api"
)

// Table holds the locks of one partition.
type Table[T any] struct {
	thin      thinIndex[T]
	entries   *btree.BTreeG[*entry[T]]
	searchKey entry[T]
	ranges    rangeIndex[T]
	externals []externalHold[T]

	rangeWaiters rangeIndex[T]
	waiterCount  int
	woken        []*waiter[T]
	// queuedEntries holds those of entries that have a queue.
	queuedEntries *btree.BTreeG[*entry[T]]

	rangeWaiterCount, visitedKeyCount, visitedWaiterCount int
}

// NewTable returns an empty table.
func NewTable[T any]() *Table[T] {
	const degree = 16
	isLess := func(a, b *entry[T]) bool { return bytes.Compare(a.key, b.key) < 0 }
	return &Table[T]{entries: btree.NewG(degree, isLess), queuedEntries: btree.NewG(degree, isLess)}
}

// Acquire grants lock and reports true, or queues owner for it. A queued owner
// is returned by PopWoken when another attempt may succeed, and stays queued
// until it calls Acquire with a lock that it lacks, CancelWait or ReleaseAll.
func (t *Table[T]) Acquire(owner *Owner[T], lock Lock) bool {
	e, record := t.findKeyState(owner, lock)
	request, heldMode := waiter[T]{owner: owner, lock: lock, entry: e}, t.getMode(owner, lock, e, record)
	if heldMode.includes(lock.Mode) {
		return true
	}
	request.isUpgrade = heldMode != 0
	if !lock.IsRange {
		request.lock.Mode |= heldMode
	}
	if t.enqueueIfBlocked(&request) {
		return false
	}
	t.grant(owner, request.lock, e, record)
	t.CancelWait(owner)
	return true
}

// CheckRead reports whether the keys of lock can be read now, outside any
// transaction, and otherwise queues owner as Acquire does. Only committing
// owners block it, because the read is ordered before all others.
func (t *Table[T]) CheckRead(owner *Owner[T], lock Lock) bool {
	return !t.enqueueIfBlocked(&waiter[T]{owner: owner, lock: lock, entry: t.findEntry(lock), isRead: true, isYielding: owner.IsYielding})
}

// Restore grants a lock that owner held under a previous leader.
func (t *Table[T]) Restore(owner *Owner[T], lock Lock) {
	e, record := t.findKeyState(owner, lock)
	t.grant(owner, lock, e, record)
}

// GetMode returns the rights of owner on key, apart from external locks.
func (t *Table[T]) GetMode(owner *Owner[T], key []byte) Mode {
	lock := Lock{Key: key}
	e, record := t.findKeyState(owner, lock)
	return t.getMode(owner, lock, e, record)
}

// GetWaiterCount returns the number of requests that are queued for key.
func (t *Table[T]) GetWaiterCount(key []byte) int {
	if t.waiterCount > 0 {
		if e := t.findEntry(Lock{Key: key}); e != nil && e.queue != nil {
			return len(e.queue[Shared]) + len(e.queue[Increment]) + len(e.queue[Exclusive])
		}
	}
	return 0
}

// HasWriter reports whether an owner that satisfies accept has the right to write key.
func (t *Table[T]) HasWriter(key []byte, accept func(*Owner[T]) bool) bool {
	lock := Lock{Key: key, Mode: Shared}
	return t.findHolder(&waiter[T]{lock: lock, entry: t.findEntry(lock)}, accept) != nil
}

// SetExternal registers exclusive locks that owner stores outside the table.
// overlaps reports whether a lock includes one of their keys. It may read the disk, so a
// release does not call it for each waiter, and may wake one that these locks still block.
func (t *Table[T]) SetExternal(owner *Owner[T], overlaps func(Lock) bool) {
	t.addExternal(externalHold[T]{owner: owner, overlaps: overlaps, isStored: true})
}

func (t *Table[T]) addExternal(added externalHold[T]) {
	if !slices.ContainsFunc(t.externals, func(held externalHold[T]) bool { return held.owner == added.owner }) {
		t.externals = append(t.externals, added)
	}
}

// ReleaseRedundant drops the locks of owner that isRedundant selects. Each must
// be implied by another of its locks, so no waiter is woken.
func (t *Table[T]) ReleaseRedundant(owner *Owner[T], isRedundant func(Lock) bool) {
	defer owner.KeepLocks()
	t.releaseThinLocks(owner, isRedundant)
	owner.holds = slices.DeleteFunc(owner.holds, func(held *hold[T]) bool {
		if !isRedundant(held.getLock()) {
			return false
		}
		owner.countLock(held.getLock(), -1)
		held.entry.holders.Remove(held)
		t.deleteIfUnused(held.entry)
		return true
	})
	owner.ranges = slices.DeleteFunc(owner.ranges, func(held *rangeNode[T]) bool {
		if !isRedundant(held.lock) {
			return false
		}
		owner.countLock(held.lock, -1)
		t.ranges.remove(held)
		return true
	})
}

// ReleaseAll drops the locks and the queued request of owner.
func (t *Table[T]) ReleaseAll(owner *Owner[T]) {
	t.externals = slices.DeleteFunc(t.externals, func(held externalHold[T]) bool { return held.owner == owner })
	t.releaseInternal(owner)
}

// ReplaceByExternal drops the locks of owner, which from now on blocks only the
// requests that overlaps selects.
func (t *Table[T]) ReplaceByExternal(owner *Owner[T], overlaps func(Lock) bool) {
	t.addExternal(externalHold[T]{owner: owner, overlaps: overlaps})
	t.releaseInternal(owner)
}

func (t *Table[T]) releaseInternal(owner *Owner[T]) {
	t.CancelWait(owner)
	for _, held := range owner.ranges {
		t.ranges.remove(held)
	}
	for _, held := range owner.holds {
		held.entry.holders.Remove(held)
		t.deleteIfUnused(held.entry)
	}
	t.releaseThinLocks(owner, func(Lock) bool { return true })
	owner.holds, owner.ranges, owner.byteCounts = nil, nil, [modeCount]int{}
	owner.KeepLocks()
	t.retestDependents(&owner.dependents)
}

// ListBlockers yields the holders that the queued request of owner conflicts
// with. An owner can occur more than once. The table must not change meanwhile.
func (t *Table[T]) ListBlockers(owner *Owner[T]) iter.Seq[*Owner[T]] {
	return func(yield func(*Owner[T]) bool) {
		if owner.waiter != nil {
			t.fillHolderCache(owner.waiter)
			t.findHolder(owner.waiter, func(holder *Owner[T]) bool { return !yield(holder) })
		}
	}
}

// ListReadBlockers yields the holders that CheckRead of lock would wait for. An owner
// can occur more than once. The table must not change meanwhile.
func (t *Table[T]) ListReadBlockers(owner *Owner[T], lock Lock) iter.Seq[*Owner[T]] {
	return func(yield func(*Owner[T]) bool) {
		request := &waiter[T]{owner: owner, lock: lock, entry: t.findEntry(lock), isRead: true}
		t.findHolder(request, func(holder *Owner[T]) bool { return !yield(holder) })
	}
}

// findEntry returns the entry of a key lock, or nil if the key is free.
func (t *Table[T]) findEntry(lock Lock) *entry[T] {
	e, _ := t.findKeyState(nil, lock)
	return e
}

// findKeyState is findEntry, but leaves a thin lock of owner as it is, and returns that instead.
func (t *Table[T]) findKeyState(owner *Owner[T], lock Lock) (e *entry[T], record thinRecord) {
	if lock.IsRange {
		return nil, nil
	}
	if record = t.findThinLock(owner, lock.Key); record == nil {
		t.searchKey.key = lock.Key
		e, _ = t.entries.Get(&t.searchKey)
	}
	return e, record
}

func (t *Table[T]) addEntry(key []byte) *entry[T] {
	added := &entry[T]{key: key}
	t.entries.ReplaceOrInsert(added)
	return added
}

func (t *Table[T]) deleteIfUnused(e *entry[T]) {
	if e.holders.Len() == 0 && e.queue == nil {
		t.entries.Delete(e)
	}
}

func (t *Table[T]) getMode(owner *Owner[T], lock Lock, e *entry[T], record thinRecord) Mode {
	mode := t.ranges.getMode(owner, lock)
	if record != nil {
		mode |= record.getMode()
	} else if e != nil {
		if held := e.findHold(owner); held != nil {
			mode |= held.mode
		}
	}
	return mode
}

// grant takes e and record from findKeyState.
func (t *Table[T]) grant(owner *Owner[T], lock Lock, e *entry[T], record thinRecord) {
	var held *hold[T]
	if e != nil {
		held = e.findHold(owner)
	}
	switch {
	case lock.IsRange:
		t.grantRange(owner, lock)
		return
	case record != nil:
		owner.countLock(record.getLock(), -1)
		lock.Mode |= record.getMode()
		record[0] = byte(lock.Mode)
	case held != nil:
		owner.countLock(held.getLock(), -1)
		lock.Mode |= held.mode
		held.mode = lock.Mode
	case e != nil:
		owner.addHold(e, lock.Mode)
	case t.thin.positions.count < max(maxThinCount, min(thinCountPerOwner*len(t.thin.owners), maxRaisedThinCount)):
		t.thin.add(owner, lock)
	default:
		owner.addHold(t.addEntry(lock.Key), lock.Mode)
	}
	owner.countLock(lock, 1)
	t.invalidateHolderCaches(owner, lock)
}

func (t *Table[T]) grantRange(owner *Owner[T], lock Lock) {
	// Consecutive pages of a scan extend one lock.
	if count := len(owner.ranges); count > 0 {
		if last := owner.ranges[count-1]; last.lock.Mode == lock.Mode && len(last.lock.End) > 0 && bytes.Equal(last.lock.End, lock.Key) {
			t.ranges.remove(last)
			owner.countLock(last.lock, -1)
			lock.Key, owner.ranges = last.lock.Key, owner.ranges[:count-1]
		}
	}
	held := &rangeNode[T]{owner: owner, lock: lock}
	t.ranges.add(held)
	owner.ranges = append(owner.ranges, held)
	owner.countLock(lock, 1)
}

// findHolder returns the first conflicting holder that satisfies accept, or nil.
func (t *Table[T]) findHolder(request *waiter[T], accept func(*Owner[T]) bool) *Owner[T] {
	canBlock := func(holder *Owner[T]) bool {
		return holder != request.owner && (holder.IsCommitting || !request.isRead)
	}
	if holder := t.ranges.findConflict(request.lock, func(holder *Owner[T]) bool { return canBlock(holder) && accept(holder) }); holder != nil {
		return holder
	}
	for _, held := range t.externals {
		if (!held.isStored || !request.isRetested) && canBlock(held.owner) && held.overlaps(request.lock) && accept(held.owner) {
			return held.owner
		}
	}
	return t.findKeyHolder(request, func(holder *Owner[T]) bool { return canBlock(holder) && accept(holder) })
}

// searchHolds returns the owner of the first conflicting key lock that satisfies accept, or nil.
func (t *Table[T]) searchHolds(request *waiter[T], accept func(*hold[T]) bool) *Owner[T] {
	return t.searchEntries(t.entries, request, func(e *entry[T]) *Owner[T] {
		// Recent holders come first, because they are likely to release last.
		for _, held := range slices.Backward(e.holders.Members()) {
			if !held.mode.conflictsWith(request.lock.Mode) {
				break
			}
			if accept(held) {
				return held.owner
			}
		}
		return nil
	})
}

// searchEntries calls search for the requested keys' entries until it returns an owner.
// For a range, it takes them from entries.
func (t *Table[T]) searchEntries(entries *btree.BTreeG[*entry[T]], request *waiter[T], search func(*entry[T]) *Owner[T]) (found *Owner[T]) {
	if request.entry != nil {
		return search(request.entry)
	}
	if !request.lock.IsRange {
		return nil
	}
	t.inflateAll()
	end := request.lock.End
	t.searchKey.key = request.lock.Key
	entries.AscendGreaterOrEqual(&t.searchKey, func(e *entry[T]) bool {
		if !api.IsBeforeEnd(e.key, end) {
			return false
		}
		t.visitedKeyCount++
		found = search(e)
		return found == nil
	})
	return found
}
