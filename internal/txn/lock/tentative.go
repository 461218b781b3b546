package lock

// KeepLocks marks the key locks that the owner holds now as kept. Later ones are tentative,
// until the next call or ReleaseRedundant.
func (o *Owner[T]) KeepLocks() { o.keptHoldCount, o.keptThinBytes = len(o.holds), len(o.thin.records) }

// keepLastHold moves the newest hold in front of the tentative ones.
func (o *Owner[T]) keepLastHold() {
	last := len(o.holds) - 1
	o.holds[o.keptHoldCount], o.holds[last] = o.holds[last], o.holds[o.keptHoldCount]
	o.keptHoldCount++
}

// releaseTentative drops the tentative locks of owner, and reports whether it had any. The
// caller must then test the owner's dependents again.
func (t *Table[T]) releaseTentative(owner *Owner[T]) (hasReleased bool) {
	lockCount := owner.GetLockCount()
	for _, held := range owner.holds[owner.keptHoldCount:] {
		owner.countLock(held.getLock(), -1)
		held.entry.holders.Remove(held)
		t.deleteIfUnused(held.entry)
	}
	clear(owner.holds[owner.keptHoldCount:])
	owner.holds = owner.holds[:owner.keptHoldCount]
	for _, record := range owner.thin.listRecords(owner.keptThinBytes) {
		owner.countLock(record.getLock(), -1)
		t.thin.remove(owner, record)
	}
	// Without spare capacity, later records cannot overwrite a key that a caller has retained.
	owner.thin.records = owner.thin.records[:owner.keptThinBytes:owner.keptThinBytes]
	return owner.GetLockCount() < lockCount
}
