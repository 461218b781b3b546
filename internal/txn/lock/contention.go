package lock

import "slices"

// ReleaseTentative drops the key locks that queued owner has taken since KeepLocks, if it
// waits for an older owner. The oldest owner thus keeps its locks, and cannot be starved by
// keys that are never free at the same time.
func (t *Table[T]) ReleaseTentative(owner *Owner[T]) {
	if t.isWaitingForOlder(owner) && t.releaseTentative(owner) {
		t.retestDependents(&owner.dependents)
	}
}

func (t *Table[T]) isWaitingForOlder(owner *Owner[T]) bool {
	return t.findOlderWaiter(owner.waiter) != nil || t.findHolder(owner.waiter, func(holder *Owner[T]) bool { return holder.IsOlderThan(owner) }) != nil
}

// GetAwaitedLock returns the lock that queued owner waits for.
func (o *Owner[T]) GetAwaitedLock() Lock { return o.waiter.lock }

// CountTurnsAhead returns at most how many times the key that queued owner waits for is
// granted to older waiters first. Compatible waiters share a turn. It is 0 for a range.
func (o *Owner[T]) CountTurnsAhead() int {
	if o.waiter.entry == nil || o.waiter.isUpgrade {
		return 0
	}
	queue := o.waiter.entry.queue
	shared, increment, exclusive := queue.countOlder(Shared, o), queue.countOlder(Increment, o), queue.countOlder(Exclusive, o)
	return exclusive + min(shared, exclusive+increment) + min(increment, exclusive+shared)
}

// ListWaiters returns the Value of each owner that is queued for key, oldest first.
func (t *Table[T]) ListWaiters(key []byte) (values []T) {
	e := t.findEntry(Lock{Key: key})
	if e == nil || e.queue == nil {
		return nil
	}
	owners := slices.Concat(e.queue[:]...)
	slices.SortFunc(owners, func(a, b *Owner[T]) int {
		if a.IsOlderThan(b) {
			return -1
		}
		return 1
	})
	for _, owner := range owners {
		values = append(values, owner.Value)
	}
	return values
}
