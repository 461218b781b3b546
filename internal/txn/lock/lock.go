// Package lock is the key and range lock table of one partition's leader.
//
// Waiters are served oldest first, so a transaction never waits behind a
// younger waiter and every deadlock contains an older transaction that waits for
// a younger holder. The caller breaks deadlocks by aborting such holders. A
// Table never blocks and is not safe for concurrent use.
//
// Isolation is strict two-phase locking, with Shared and Exclusive locks on keys and
// ranges. Increment lets Adds run concurrently, whose bounds package escrow checks. An
// owner can also hold external locks, which a callback tests: the intents of a large
// transaction are their own locks, and take no memory here.
//
// A request that queues behind an older transaction gives up the locks that it has just
// taken, except those of buffered writes; see ReleaseTentative.
//
// A key lock that no other transaction has requested is thin: a record in its owner's
// buffer, found through a hash table. An open transaction is thus a few objects for the
// garbage collector, however many keys it has. The first other request makes the lock an
// entry of the ordered table, and a request for a range does so for all thin locks, of
// which there are at most 16,384, or 8 per owner up to 65,536.
package lock

import (
	"bytes"
	"iter"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/util/indexset"
)

// Mode is a set of access rights. Holding Shared and Increment equals Exclusive.
type Mode uint8

const (
	// Shared permits reading.
	Shared Mode = 1
	// Increment permits commutative additions, concurrently with other increments.
	Increment Mode = 2
	// Exclusive permits everything.
	Exclusive = Shared | Increment

	// modeCount is the length of an array that is indexed by mode.
	modeCount = Exclusive + 1
)

func (m Mode) conflictsWith(other Mode) bool { return m|other == Exclusive }

func (m Mode) includes(other Mode) bool { return m|other == m }

// Lock names a key, or the range [Key, End) if IsRange. An empty End is
// unbounded. The table retains the slices.
type Lock struct {
	Key, End []byte
	IsRange  bool
	Mode     Mode
}

// ContainsKey reports whether the lock covers key.
func (l Lock) ContainsKey(key []byte) bool {
	if !l.IsRange {
		return bytes.Equal(l.Key, key)
	}
	return api.IsInRange(key, l.Key, l.End)
}

func (l Lock) overlaps(other Lock) bool { return l.ContainsKey(other.Key) || other.ContainsKey(l.Key) }

func (l Lock) equals(other Lock) bool {
	return l.Mode == other.Mode && l.IsRange == other.IsRange && bytes.Equal(l.Key, other.Key) && bytes.Equal(l.End, other.End)
}

// covers reports whether the range lock l contains all keys of other.
func (l Lock) covers(other Lock) bool {
	if !other.IsRange || len(l.End) == 0 {
		return l.ContainsKey(other.Key)
	}
	return l.ContainsKey(other.Key) && len(other.End) > 0 && bytes.Compare(other.End, l.End) <= 0
}

func (l Lock) getBytes() int {
	const overheadBytes = 64
	return len(l.Key) + len(l.End) + overheadBytes
}

// getEnd returns the exclusive upper bound of the locked keys.
func (l Lock) getEnd() []byte {
	if l.IsRange {
		return l.End
	}
	return api.GetKeySuccessor(l.Key)
}

// Owner holds locks and waits for at most one. T is the caller's data.
type Owner[T any] struct {
	Value T
	// Priority and then ID order owners; lower is older. Only AdvanceRead changes one.
	Priority int64
	ID       api.TransactionID
	// IsCommitting marks an owner whose commit may already be acknowledged.
	IsCommitting bool
	// IsYielding makes the next CheckRead wait outside the queues, so that it delays no other request.
	IsYielding bool

	thin   thinLocks
	holds  []*hold[T]
	ranges []*rangeNode[T]
	// The first keptHoldCount holds and keptThinBytes of thin records are not tentative.
	keptHoldCount, keptThinBytes int
	// byteCounts holds the estimated memory of all locks, by mode.
	byteCounts [modeCount]int
	waiter     *waiter[T]
	// dependents are the waiters that are tested again when the locks are released.
	dependents indexset.Set[*waiter[T]]
}

// IsOlderThan reports whether o wins a conflict with other.
func (o *Owner[T]) IsOlderThan(other *Owner[T]) bool {
	if o.Priority != other.Priority {
		return o.Priority < other.Priority
	}
	return bytes.Compare(o.ID[:], other.ID[:]) < 0
}

// IsWaiting reports whether the owner is queued for a lock.
func (o *Owner[T]) IsWaiting() bool { return o.waiter != nil }

// HasDependents reports whether requests are queued directly behind the owner.
func (o *Owner[T]) HasDependents() bool { return o.dependents.Len() > 0 }

// PrecedesWaiter reports whether a request is queued directly behind that of queued owner o.
func (o *Owner[T]) PrecedesWaiter() bool { return o.waiter.dependents.Len() > 0 }

// ListDependents returns the Value of each owner that is queued directly behind this one.
func (o *Owner[T]) ListDependents() (values []T) {
	for _, request := range o.dependents.Members() {
		values = append(values, request.owner.Value)
	}
	return values
}

// GetLockCount returns the number of held locks.
func (o *Owner[T]) GetLockCount() int { return o.thin.count + len(o.holds) + len(o.ranges) }

// GetLockBytes estimates the memory of the held locks of exactly the given mode. It
// exceeds their encoded size.
func (o *Owner[T]) GetLockBytes(mode Mode) int { return o.byteCounts[mode] }

// countLock adds held to byteCounts if sign is 1, and removes it if sign is -1.
func (o *Owner[T]) countLock(held Lock, sign int) { o.byteCounts[held.Mode] += sign * held.getBytes() }

func (o *Owner[T]) addHold(e *entry[T], mode Mode) {
	held := &hold[T]{owner: o, entry: e, mode: mode}
	e.holders.Add(held)
	o.holds = append(o.holds, held)
}

// ListLocks returns the held locks.
func (o *Owner[T]) ListLocks() iter.Seq[Lock] {
	return func(yield func(Lock) bool) {
		for _, record := range o.thin.listRecords(0) {
			if !yield(record.getLock()) {
				return
			}
		}
		for _, held := range o.holds {
			if !yield(held.getLock()) {
				return
			}
		}
		for _, held := range o.ranges {
			if !yield(held.lock) {
				return
			}
		}
	}
}

// entry is a key with holders or waiters.
type entry[T any] struct {
	key []byte
	// Invariant: the holders are compatible, so several holders have one mode.
	holders indexset.Set[*hold[T]]
	// queue is nil without waiters.
	queue *keyQueue[T]
}

// findHold searches whichever list is shorter, because both a hot key and a
// large transaction can have thousands of holds.
func (e *entry[T]) findHold(owner *Owner[T]) *hold[T] {
	holds := e.holders.Members()
	if len(owner.holds) < len(holds) {
		holds = owner.holds
	}
	for _, held := range holds {
		if held.owner == owner && held.entry == e {
			return held
		}
	}
	return nil
}

type hold[T any] struct {
	indexset.Link
	owner *Owner[T]
	entry *entry[T]
	mode  Mode
}

func (h *hold[T]) getLock() Lock { return Lock{Key: h.entry.key, Mode: h.mode} }

// externalHold is a set of exclusive locks that is stored outside the table.
type externalHold[T any] struct {
	owner    *Owner[T]
	overlaps func(Lock) bool
	// isStored is set if overlaps may read the disk.
	isStored bool
}
