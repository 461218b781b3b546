// Package watchers wakes the calls that wait for a change of the route cache.
package watchers

import (
	"sync"

	"github.com/handoffdb/handoffdb/internal/base/platform"
)

// List holds the mailboxes that wait for a change of the cache. It has its
// own mutex, because under overload nearly every call joins one, and each write
// lock of the cache blocks all lookups. See journal/overload.md.
type List struct {
	mutex       sync.Mutex
	first, last *Watcher
}

// Watcher is an element of a List.
type Watcher struct {
	mailbox        platform.Mailbox
	previous, next *Watcher
}

// Add allocates before it locks, since an allocation may wait for the garbage collector.
func (w *List) Add(mailbox platform.Mailbox) *Watcher {
	added := &Watcher{mailbox: mailbox}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if added.previous = w.last; w.last == nil {
		w.first = added
	} else {
		w.last.next = added
	}
	w.last = added
	return added
}

// Remove must be called once for each result of Add.
func (w *List) Remove(removed *Watcher) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if removed.previous == nil {
		w.first = removed.next
	} else {
		removed.previous.next = removed.next
	}
	if removed.next == nil {
		w.last = removed.previous
	} else {
		removed.next.previous = removed.previous
	}
	removed.previous, removed.next = nil, nil
}

// IsEmpty reports whether no call waits.
func (w *List) IsEmpty() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.first == nil
}

// WakeAll wakes the mailboxes in the order of their addition.
func (w *List) WakeAll() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for current := w.first; current != nil; current = current.next {
		current.mailbox.Wake()
	}
}
