package router

import (
	"sync"

	"github.com/handoffdb/handoffdb/internal/base/platform"
)

// watcherList holds the mailboxes that wait for a change of the cache. It has its
// own mutex, because under overload nearly every call joins one, and each write
// lock of the cache blocks all lookups. See journal/overload.md.
type watcherList struct {
	mutex       sync.Mutex
	first, last *watcher
}

type watcher struct {
	mailbox        platform.Mailbox
	previous, next *watcher
}

// add allocates before it locks, since an allocation may wait for the garbage collector.
func (w *watcherList) add(mailbox platform.Mailbox) *watcher {
	added := &watcher{mailbox: mailbox}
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

// remove must be called once for each result of add.
func (w *watcherList) remove(removed *watcher) {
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

func (w *watcherList) wakeAll() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for current := w.first; current != nil; current = current.next {
		current.mailbox.Wake()
	}
}
