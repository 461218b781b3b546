package lock

import (
	"bytes"
	"slices"

	"github.com/google/btree"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/indexset"
)

// Table holds the locks of one partition.
type Table[T any] struct {
	entries      *btree.BTreeG[*entry[T]]
	searchKey    entry[T]
	ranges       indexset.Set[*rangeHold[T]]
	externals    []externalHold[T]
	keyWaiters   indexset.Set[*waiter[T]]
	rangeWaiters indexset.Set[*waiter[T]]
	woken        []*waiter[T]
}

// NewTable returns an empty table.
func NewTable[T any]() *Table[T] {
	const degree = 16
	isLess := func(a, b *entry[T]) bool { return bytes.Compare(a.key, b.key) < 0 }
	return &Table[T]{entries: btree.NewG(degree, isLess)}
}

// Acquire grants lock and reports true, or queues owner for it. A queued owner
// is returned by PopWoken when another attempt may succeed, and stays queued
// until it calls Acquire with a lock that it lacks, CancelWait or ReleaseAll.
func (t *Table[T]) Acquire(owner *Owner[T], lock Lock) bool {
	request := waiter[T]{owner: owner, lock: lock, entry: t.findEntry(lock)}
	heldMode := t.getMode(owner, lock, request.entry)
	if heldMode.includes(lock.Mode) {
		return true
	}
	request.isUpgrade = heldMode != 0
	if !lock.IsRange {
		request.lock.Mode |= heldMode
	}
	if t.isBlocked(&request) {
		t.enqueue(request)
		return false
	}
	t.grant(owner, request.lock, request.entry)
	t.CancelWait(owner)
	return true
}

// CheckRead reports whether the keys of lock can be read now, outside any
// transaction, and otherwise queues owner as Acquire does. Only committing
// owners block it, because the read is ordered before all others.
func (t *Table[T]) CheckRead(owner *Owner[T], lock Lock) bool {
	request := waiter[T]{owner: owner, lock: lock, entry: t.findEntry(lock), isRead: true}
	if t.isBlocked(&request) {
		t.enqueue(request)
		return false
	}
	return true
}

// Restore grants a lock that owner held under a previous leader.
func (t *Table[T]) Restore(owner *Owner[T], lock Lock) { t.grant(owner, lock, t.findEntry(lock)) }

// GetMode returns the rights of owner on key, apart from external locks.
func (t *Table[T]) GetMode(owner *Owner[T], key []byte) Mode {
	lock := Lock{Key: key}
	return t.getMode(owner, lock, t.findEntry(lock))
}

// SetExternal registers exclusive locks that owner stores outside the table.
// overlaps reports whether a lock includes one of their keys.
func (t *Table[T]) SetExternal(owner *Owner[T], overlaps func(Lock) bool) {
	if !slices.ContainsFunc(t.externals, func(held externalHold[T]) bool { return held.owner == owner }) {
		t.externals = append(t.externals, externalHold[T]{owner, overlaps})
	}
}

// ReleaseRedundant drops the locks of owner that isRedundant selects. Each must
// be implied by another of its locks, so no waiter is woken.
func (t *Table[T]) ReleaseRedundant(owner *Owner[T], isRedundant func(Lock) bool) {
	owner.holds = slices.DeleteFunc(owner.holds, func(held *hold[T]) bool {
		if !isRedundant(Lock{Key: held.entry.key, Mode: held.mode}) {
			return false
		}
		held.entry.holders.Remove(held)
		t.deleteIfUnused(held.entry)
		return true
	})
	owner.ranges = slices.DeleteFunc(owner.ranges, func(held *rangeHold[T]) bool {
		if !isRedundant(held.lock) {
			return false
		}
		t.ranges.Remove(held)
		return true
	})
}

// Escalate replaces all locks of owner in mode by one range lock, and reports
// the result of acquiring that lock.
func (t *Table[T]) Escalate(owner *Owner[T], mode Mode) bool {
	cover := owner.GetCover(mode)
	if !cover.IsRange {
		return true
	}
	if !t.Acquire(owner, cover) {
		return false
	}
	t.ReleaseRedundant(owner, func(held Lock) bool { return held.Mode == mode })
	t.grant(owner, cover, nil)
	return true
}

// ReleaseAll drops the locks and the queued request of owner.
func (t *Table[T]) ReleaseAll(owner *Owner[T]) {
	t.CancelWait(owner)
	holds, ranges, externalCount := owner.holds, owner.ranges, len(t.externals)
	owner.holds, owner.ranges = nil, nil
	t.externals = slices.DeleteFunc(t.externals, func(held externalHold[T]) bool { return held.owner == owner })
	for _, held := range ranges {
		t.ranges.Remove(held)
	}
	for _, held := range holds {
		held.entry.holders.Remove(held)
		t.wakeEntry(held.entry)
	}
	if len(ranges) > 0 || len(t.externals) < externalCount {
		t.wakeUnblocked(t.keyWaiters.Members())
	}
	t.wakeUnblocked(t.rangeWaiters.Members())
}

// CancelWait removes the queued request of owner, if any.
func (t *Table[T]) CancelWait(owner *Owner[T]) {
	request := owner.waiter
	if request == nil {
		return
	}
	owner.waiter = nil
	if request.lock.IsRange {
		t.rangeWaiters.Remove(request)
		t.wakeUnblocked(t.keyWaiters.Members())
	} else {
		t.keyWaiters.Remove(request)
		index := slices.Index(request.entry.waiters, request)
		request.entry.waiters = slices.Delete(request.entry.waiters, index, index+1)
		t.wakeEntry(request.entry)
	}
	t.wakeUnblocked(t.rangeWaiters.Members())
}

// PopWoken returns a queued owner that should try again, or nil.
func (t *Table[T]) PopWoken() *Owner[T] {
	for len(t.woken) > 0 {
		request := t.woken[0]
		t.woken[0], t.woken = nil, t.woken[1:]
		request.isWoken = false
		if request.owner.waiter == request {
			return request.owner
		}
	}
	return nil
}

// ListBlockers returns the holders that the queued request of owner conflicts
// with. An owner can occur more than once.
func (t *Table[T]) ListBlockers(owner *Owner[T]) (holders []*Owner[T]) {
	if owner.waiter != nil {
		t.findHolder(owner.waiter, func(holder *Owner[T]) bool {
			holders = append(holders, holder)
			return false
		})
	}
	return holders
}

func (t *Table[T]) findEntry(lock Lock) *entry[T] {
	if lock.IsRange {
		return nil
	}
	t.searchKey.key = lock.Key
	found, _ := t.entries.Get(&t.searchKey)
	return found
}

func (t *Table[T]) addEntry(key []byte) *entry[T] {
	added := &entry[T]{key: key}
	t.entries.ReplaceOrInsert(added)
	return added
}

func (t *Table[T]) deleteIfUnused(e *entry[T]) {
	if e.holders.Len() == 0 && len(e.waiters) == 0 {
		t.entries.Delete(e)
	}
}

func (t *Table[T]) getMode(owner *Owner[T], lock Lock, e *entry[T]) Mode {
	mode := owner.getRangeMode(lock)
	if e != nil {
		if held := e.findHold(owner); held != nil {
			mode |= held.mode
		}
	}
	return mode
}

func (t *Table[T]) grant(owner *Owner[T], lock Lock, e *entry[T]) {
	if lock.IsRange {
		// Consecutive pages of a scan extend one lock.
		if count := len(owner.ranges); count > 0 {
			last := &owner.ranges[count-1].lock
			if last.Mode == lock.Mode && len(last.End) > 0 && bytes.Equal(last.End, lock.Key) {
				last.End = lock.End
				return
			}
		}
		held := &rangeHold[T]{owner: owner, lock: lock}
		t.ranges.Add(held)
		owner.ranges = append(owner.ranges, held)
		return
	}
	if e == nil {
		e = t.addEntry(lock.Key)
	} else if held := e.findHold(owner); held != nil {
		held.mode |= lock.Mode
		return
	}
	held := &hold[T]{owner: owner, entry: e, mode: lock.Mode}
	e.holders.Add(held)
	owner.holds = append(owner.holds, held)
}

func (t *Table[T]) enqueue(request waiter[T]) {
	owner, lock := request.owner, request.lock
	if queued := owner.waiter; queued != nil && queued.isRead == request.isRead && queued.lock.Mode == lock.Mode &&
		queued.lock.IsRange == lock.IsRange && bytes.Equal(queued.lock.Key, lock.Key) && bytes.Equal(queued.lock.End, lock.End) {
		return
	}
	t.CancelWait(owner)
	owner.waiter = &request
	if lock.IsRange {
		t.rangeWaiters.Add(&request)
	} else {
		if request.entry = t.findEntry(lock); request.entry == nil {
			request.entry = t.addEntry(lock.Key)
		}
		waiters := request.entry.waiters
		index := len(waiters)
		for index > 0 && owner.IsOlderThan(waiters[index-1].owner) {
			index--
		}
		request.entry.waiters = slices.Insert(waiters, index, &request)
		t.keyWaiters.Add(&request)
	}
}

// wakeEntry wakes the waiters for a key whose holders or queue have changed.
func (t *Table[T]) wakeEntry(e *entry[T]) {
	var queuedMode Mode
	for _, request := range e.waiters {
		if request.isUpgrade || request.isRead || queuedMode == 0 || !queuedMode.conflictsWith(request.lock.Mode) {
			t.wakeIfUnblocked(request)
		}
		queuedMode |= request.lock.Mode
	}
	t.deleteIfUnused(e)
}

func (t *Table[T]) wakeUnblocked(requests []*waiter[T]) {
	for _, request := range requests {
		t.wakeIfUnblocked(request)
	}
}

func (t *Table[T]) wakeIfUnblocked(request *waiter[T]) {
	if !request.isWoken && !t.isBlocked(request) {
		request.isWoken = true
		t.woken = append(t.woken, request)
	}
}

func (t *Table[T]) isBlocked(request *waiter[T]) bool {
	return t.findHolder(request, func(*Owner[T]) bool { return true }) || t.isBehindOlderWaiter(request)
}

// findHolder calls accept for conflicting holders until it returns true.
func (t *Table[T]) findHolder(request *waiter[T], accept func(*Owner[T]) bool) bool {
	canBlock := func(holder *Owner[T]) bool {
		return holder != request.owner && (holder.IsCommitting || !request.isRead)
	}
	for _, held := range t.ranges.Members() {
		if canBlock(held.owner) && held.lock.conflictsWith(request.lock) && accept(held.owner) {
			return true
		}
	}
	for _, held := range t.externals {
		if canBlock(held.owner) && held.overlaps(request.lock) && accept(held.owner) {
			return true
		}
	}
	return t.findOverlappingEntry(request, func(e *entry[T]) bool {
		for _, held := range e.holders.Members() {
			if !held.mode.conflictsWith(request.lock.Mode) {
				break
			}
			if canBlock(held.owner) && accept(held.owner) {
				return true
			}
		}
		return false
	})
}

func (t *Table[T]) isBehindOlderWaiter(request *waiter[T]) bool {
	if request.isUpgrade || request.isRead {
		return false
	}
	for _, queued := range t.rangeWaiters.Members() {
		if queued.owner.IsOlderThan(request.owner) && queued.lock.conflictsWith(request.lock) {
			return true
		}
	}
	return t.keyWaiters.Len() > 0 && t.findOverlappingEntry(request, func(e *entry[T]) bool {
		for _, queued := range e.waiters {
			if !queued.owner.IsOlderThan(request.owner) {
				break
			}
			if queued.lock.Mode.conflictsWith(request.lock.Mode) {
				return e.findHold(request.owner) == nil
			}
		}
		return false
	})
}

// findOverlappingEntry calls accept for the requested keys' entries until it
// returns true.
func (t *Table[T]) findOverlappingEntry(request *waiter[T], accept func(*entry[T]) bool) (found bool) {
	if !request.lock.IsRange {
		return request.entry != nil && accept(request.entry)
	}
	end := request.lock.End
	t.entries.AscendGreaterOrEqual(&entry[T]{key: request.lock.Key}, func(e *entry[T]) bool {
		if !api.IsBeforeEnd(e.key, end) {
			return false
		}
		found = accept(e)
		return !found
	})
	return found
}
