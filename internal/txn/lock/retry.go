package lock

import "bytes"

// ReleaseKey drops the lock of owner on key before the end of its transaction, which must
// not depend on it.
func (t *Table[T]) ReleaseKey(owner *Owner[T], key []byte) {
	t.ReleaseRedundant(owner, func(held Lock) bool { return !held.IsRange && bytes.Equal(held.Key, key) })
	t.retestDependents(&owner.dependents)
}

// Wake makes PopWoken return owner, if it is queued, although its lock may not be free.
func (t *Table[T]) Wake(owner *Owner[T]) {
	if request := owner.waiter; request != nil && request.dependency != nil {
		request.setDependency(nil)
		t.woken = append(t.woken, request)
	}
}
