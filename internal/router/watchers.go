package router

import (
	"container/list"
	"sync"

	"github.com/handoffdb/handoffdb/internal/platform"
)

// watcherList holds the mailboxes that wait for a change of the cache. It has its
// own mutex, because under overload nearly every call joins one, and each write
// lock of the cache blocks all lookups. See journal/overload.md.
type watcherList struct {
	mutex     sync.Mutex
	mailboxes list.List
}

func (w *watcherList) add(mailbox platform.Mailbox) *list.Element {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.mailboxes.PushBack(mailbox)
}

func (w *watcherList) remove(element *list.Element) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.mailboxes.Remove(element)
}

func (w *watcherList) wakeAll() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for element := w.mailboxes.Front(); element != nil; element = element.Next() {
		element.Value.(platform.Mailbox).Wake()
	}
}
