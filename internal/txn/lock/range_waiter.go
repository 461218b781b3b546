package lock

import "slices"

// A range may contain any number of locked keys, and a queued request is tested many times.
// It therefore caches one conflicting key lock of each other owner.

// maxCachedHolderCount bounds that cache, which each conflicting grant searches.
const maxCachedHolderCount = 64

// keyHolderCache belongs to a request in Table.rangeWaiters.
//
// Invariant: while isComplete is set, each other owner with a conflicting key lock in the
// range has one element in holds, although it may have released that element.
type keyHolderCache[T any] struct {
	holds      []*hold[T]
	isComplete bool
}

func (c *keyHolderCache[T]) containsOwner(owner *Owner[T]) bool {
	return slices.ContainsFunc(c.holds, func(held *hold[T]) bool { return held.owner == owner })
}

// removeReleasedHolds reports whether holds then has exactly the conflicting owners.
func (c *keyHolderCache[T]) removeReleasedHolds() (isExact bool) {
	c.holds = slices.DeleteFunc(c.holds, func(held *hold[T]) bool {
		if !held.IsLinked() && held.owner.GetLockCount() > 0 {
			c.isComplete = false
		}
		return !held.IsLinked()
	})
	return c.isComplete
}

// fillHolderCache completes the cache of a queued range, unless it has too many holders.
func (t *Table[T]) fillHolderCache(request *waiter[T]) {
	cache := &request.keyHolders
	if request.node == nil || cache.removeReleasedHolds() {
		return
	}
	cache.holds = nil
	excessHolder := t.searchHolds(request, func(held *hold[T]) bool {
		if held.owner != request.owner && !cache.containsOwner(held.owner) {
			cache.holds = append(cache.holds, held)
		}
		return len(cache.holds) > maxCachedHolderCount
	})
	cache.isComplete = excessHolder == nil
}

// invalidateHolderCaches follows the grant of a key lock to owner.
func (t *Table[T]) invalidateHolderCaches(owner *Owner[T], granted Lock) {
	if t.rangeWaiterCount == 0 {
		return
	}
	t.rangeWaiters.findConflict(granted, func(queued *Owner[T]) bool {
		t.visitedWaiterCount++
		cache := &queued.waiter.keyHolders
		cache.isComplete = cache.isComplete && (queued == owner || cache.containsOwner(owner))
		return false
	})
}

// findKeyHolder returns the first owner of a conflicting key lock that satisfies accept, or nil.
// accept must reject the owner of request.
func (t *Table[T]) findKeyHolder(request *waiter[T], accept func(*Owner[T]) bool) *Owner[T] {
	acceptHold := func(held *hold[T]) bool { return accept(held.owner) }
	if !request.lock.IsRange {
		return t.searchHolds(request, acceptHold)
	}
	queued := request.owner.waiter
	if queued == nil || !queued.lock.equals(request.lock) || !queued.keyHolders.removeReleasedHolds() {
		return t.searchHolds(request, acceptHold)
	}
	if index := slices.IndexFunc(queued.keyHolders.holds, acceptHold); index >= 0 {
		return queued.keyHolders.holds[index].owner
	}
	return nil
}

// GetRangeWaiterCount returns the number of queued requests for ranges.
func (t *Table[T]) GetRangeWaiterCount() int { return t.rangeWaiterCount }

// GetVisitedKeyCount returns the total number of keys that tests of ranges have visited.
func (t *Table[T]) GetVisitedKeyCount() int { return t.visitedKeyCount }

// GetVisitedWaiterCount returns the total number of queued ranges that tests and grants of locks have visited.
func (t *Table[T]) GetVisitedWaiterCount() int { return t.visitedWaiterCount }
