package lock

import (
	"math"
	"slices"
	"sort"

	"github.com/handoffdb/handoffdb/internal/util/indexset"
)

// waiter is a request for a lock, queued or about to be tested.
//
// Invariant: a queued request that has not been woken is a dependent of one holder
// or older request that blocks it. A release therefore tests only its own
// dependents, however many others wait.
type waiter[T any] struct {
	indexset.Link
	owner *Owner[T]
	lock  Lock
	// entry is nil for a range, and for an unqueued key without an entry.
	entry *entry[T]
	// node is set for a queued range.
	node       *rangeNode[T]
	keyHolders keyHolderCache[T]
	// isUpgrade marks an owner with weaker rights on the same keys. It bypasses
	// the queue, whose members may be waiting for it.
	isUpgrade bool
	// isRead marks a request from CheckRead.
	isRead bool
	// isYielding marks a read that is only a dependent. It does not keep its entry in the table.
	isYielding bool
	// isRetested is set while retestDependents tests the request.
	isRetested bool

	// dependency is the set of dependents that holds the request, or nil.
	dependency *indexset.Set[*waiter[T]]
	// dependents are tested again when the request leaves the queue.
	dependents indexset.Set[*waiter[T]]
}

func (w *waiter[T]) setDependency(dependency *indexset.Set[*waiter[T]]) {
	if w.dependency != nil {
		w.dependency.Remove(w)
	}
	if w.dependency = dependency; dependency != nil {
		dependency.Add(w)
	}
}

// keyQueue holds the owners that wait for one key, by mode and oldest first.
type keyQueue[T any] [modeCount][]*Owner[T]

// countOlder returns the number of waiters in mode that are older than owner.
func (q *keyQueue[T]) countOlder(mode Mode, owner *Owner[T]) int {
	return sort.Search(len(q[mode]), func(index int) bool { return !q[mode][index].IsOlderThan(owner) })
}

func (q *keyQueue[T]) insert(mode Mode, owner *Owner[T]) {
	q[mode] = slices.Insert(q[mode], q.countOlder(mode, owner), owner)
}

// remove deletes owner, and reports whether the queue is then empty.
func (q *keyQueue[T]) remove(mode Mode, owner *Owner[T]) (isEmpty bool) {
	index := q.countOlder(mode, owner)
	if index += slices.Index(q[mode][index:], owner); index < len(q[mode])/2 {
		copy(q[mode][1:], q[mode][:index])
		q[mode][0], q[mode] = nil, q[mode][1:]
	} else {
		q[mode] = slices.Delete(q[mode], index, index+1)
	}
	return len(q[Shared])+len(q[Increment])+len(q[Exclusive]) == 0
}

// findPredecessor returns the youngest conflicting waiter that is older than
// owner, or nil.
func (q *keyQueue[T]) findPredecessor(requested Mode, owner *Owner[T]) (youngest *Owner[T]) {
	for mode := Shared; mode <= Exclusive; mode++ {
		count := q.countOlder(mode, owner)
		if count > 0 && mode.conflictsWith(requested) && (youngest == nil || youngest.IsOlderThan(q[mode][count-1])) {
			youngest = q[mode][count-1]
		}
	}
	return youngest
}

// CancelWait removes the queued request of owner, if any.
func (t *Table[T]) CancelWait(owner *Owner[T]) {
	request := owner.waiter
	if request == nil {
		return
	}
	owner.waiter = nil
	t.waiterCount--
	if request.setDependency(nil); request.isYielding {
		return
	}
	if request.lock.IsRange {
		t.rangeWaiters.remove(request.node)
		t.rangeWaiterCount--
	} else if request.entry.queue.remove(request.lock.Mode, owner) {
		request.entry.queue = nil
		t.queuedEntries.Delete(request.entry)
		t.deleteIfUnused(request.entry)
	}
	t.retestDependents(&request.dependents)
}

// PopWoken returns a queued owner that should try again, or nil.
func (t *Table[T]) PopWoken() *Owner[T] {
	for len(t.woken) > 0 {
		request := t.woken[0]
		t.woken[0], t.woken = nil, t.woken[1:]
		if request.owner.waiter == request && request.dependency == nil {
			return request.owner
		}
	}
	return nil
}

// IsBehindWaiter reports whether an older request precedes the queued request of
// owner, or waits for the same holders. Every deadlock contains an owner for which
// neither is true, and that waits for a younger holder. A yielding read is behind all requests.
func (t *Table[T]) IsBehindWaiter(owner *Owner[T]) bool {
	request := owner.waiter
	if request.isYielding {
		return true
	}
	if e, mode := request.entry, request.lock.Mode; e != nil {
		for _, older := range slices.Backward(e.queue[mode][:e.queue.countOlder(mode, owner)]) {
			if request.isRead || !older.waiter.isRead {
				return true
			}
		}
	}
	return t.findOlderWaiter(request) != nil
}

// AdvanceRead lowers the Priority of owner, which CheckRead has queued, to just above that of the youngest
// conflicting holder. Only the requests that are older than a holder then pass the read. They must, because
// that holder may be waiting for them on another partition, and no wound breaks a deadlock through a read.
func (t *Table[T]) AdvanceRead(owner *Owner[T]) {
	request, maxPriority := owner.waiter, int64(math.MinInt64)
	if request.isYielding || request.dependency == nil {
		return
	}
	// Without isRead, the search includes the holders that may start to commit later.
	t.findHolder(&waiter[T]{owner: owner, lock: request.lock, entry: request.entry}, func(holder *Owner[T]) bool {
		maxPriority = max(maxPriority, holder.Priority)
		return false
	})
	switch {
	case maxPriority >= owner.Priority:
	case request.lock.IsRange:
		owner.Priority = maxPriority + 1
	default:
		request.entry.queue.remove(request.lock.Mode, owner)
		owner.Priority = maxPriority + 1
		request.entry.queue.insert(request.lock.Mode, owner)
	}
}

func (t *Table[T]) enqueueIfBlocked(request *waiter[T]) (isBlocked bool) {
	dependency := t.findDependency(request)
	if dependency == nil {
		return false
	}
	owner := request.owner
	if queued := owner.waiter; queued == nil || queued.isYielding || request.isYielding || queued.isRead != request.isRead || !queued.lock.equals(request.lock) {
		t.CancelWait(owner)
		t.enqueue(*request)
	}
	owner.waiter.setDependency(dependency)
	return true
}

func (t *Table[T]) enqueue(request waiter[T]) {
	owner, lock := request.owner, request.lock
	owner.waiter = &request
	if t.waiterCount++; request.isYielding {
		return
	}
	if lock.IsRange {
		request.node = &rangeNode[T]{owner: owner, lock: lock}
		t.rangeWaiters.add(request.node)
		t.rangeWaiterCount++
		return
	}
	if request.entry = t.findEntry(lock); request.entry == nil {
		request.entry = t.addEntry(lock.Key)
	}
	if request.entry.queue == nil {
		request.entry.queue = &keyQueue[T]{}
		t.queuedEntries.ReplaceOrInsert(request.entry)
	}
	request.entry.queue.insert(lock.Mode, owner)
}

// retestDependents wakes each dependent of something that no longer blocks it, or
// moves it to its next blocker.
func (t *Table[T]) retestDependents(dependents *indexset.Set[*waiter[T]]) {
	for _, request := range slices.Clone(dependents.Members()) {
		request.isRetested = true
		request.setDependency(t.findDependency(request))
		if request.isRetested = false; request.dependency == nil {
			t.woken = append(t.woken, request)
		}
	}
}

// findDependency returns the dependents of something that blocks request, or nil.
// It prefers a waiter, so that a queue forms a chain.
func (t *Table[T]) findDependency(request *waiter[T]) *indexset.Set[*waiter[T]] {
	if older := t.findOlderWaiter(request); older != nil {
		return &older.waiter.dependents
	}
	if holder := t.findHolder(request, func(*Owner[T]) bool { return true }); holder != nil {
		return &holder.dependents
	}
	return nil
}

// findOlderWaiter returns an owner whose queued request precedes request, or nil.
func (t *Table[T]) findOlderWaiter(request *waiter[T]) *Owner[T] {
	if t.waiterCount == 0 || request.isUpgrade || request.isRead {
		return nil
	}
	owner, mode := request.owner, request.lock.Mode
	older := t.searchEntries(t.queuedEntries, request, func(e *entry[T]) *Owner[T] {
		if e.queue == nil || e.findHold(owner) != nil {
			return nil
		}
		return e.queue.findPredecessor(mode, owner)
	})
	if older != nil {
		return older
	}
	return t.rangeWaiters.findConflict(request.lock, func(queued *Owner[T]) bool {
		t.visitedWaiterCount++
		return queued.IsOlderThan(owner)
	})
}
