package lock

// TakeLocks moves the key and range locks to a new table, and drops all queued requests and
// external locks. Its cost does not depend on the number of locks. owners must include every
// holder. Any other owner that was queued must not be used again.
func (t *Table[T]) TakeLocks(owners []*Owner[T]) *Table[T] {
	t.queuedEntries.Ascend(func(e *entry[T]) bool {
		e.queue = nil
		t.deleteIfUnused(e)
		return true
	})
	for _, owner := range owners {
		*owner = Owner[T]{
			Value: owner.Value, Priority: owner.Priority, ID: owner.ID,
			thin: owner.thin, holds: owner.holds, ranges: owner.ranges, byteCounts: owner.byteCounts,
		}
		owner.KeepLocks()
	}
	next := NewTable[T]()
	next.thin, next.entries, next.ranges = t.thin, t.entries, t.ranges
	*t = *NewTable[T]()
	return next
}
