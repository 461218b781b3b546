package txn

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
)

// Transactions that read a key under a shared lock and then write it deadlock with each other,
// and all but one abort in every turn. After such a deadlock the key's readers get exclusive
// locks, and so form a bounded queue, until one of them ends without having written it.

// readPromotion is that state of one key.
type readPromotion struct {
	isActive bool
	// lastUpgrader is the latest reader that has queued for a write, and lastHolder the
	// latest waiter that was granted an exclusive lock. Either may be nil.
	lastUpgrader, lastHolder *transaction
}

// recordUpgrade follows the entry of c, which has read the key, into c.wait.queue.
func (p *readPromotion) recordUpgrade(c *transaction) {
	if previous := p.lastUpgrader; previous != nil && previous != c && previous.wait.queue == c.wait.queue {
		p.isActive = true
	}
	p.lastUpgrader = c
}

// recordExclusiveGrant follows the grant of the key of queue to waiter c.
func (k *keyQueues) recordExclusiveGrant(c *transaction, queue *keyQueue) {
	promotion := &queue.promotion
	previous := promotion.lastHolder
	promotion.lastHolder = c
	if !promotion.isActive || previous == nil || previous == c || previous.writes.Get(queue.key) != nil || previous.abortCause == api.AbortCause_ABORT_CAUSE_CONFLICT {
		return
	}
	promotion.isActive = false
	// The readers among them queue again, for shared locks.
	for _, waiter := range k.locks.ListWaiters(queue.key) {
		k.locks.Wake(&waiter.Owner)
	}
}

// getReadMode returns the mode in which c locks the key of read.
func (k *keyQueues) getReadMode(c *transaction, read *api.KeyRead) lock.Mode {
	if read.ForUpdate {
		return lock.Exclusive
	}
	if queue := k.queuesByKey[string(read.Key)]; queue != nil && queue.promotion.isActive && k.locks.GetMode(&c.Owner, read.Key) == 0 {
		return lock.Exclusive
	}
	return lock.Shared
}
