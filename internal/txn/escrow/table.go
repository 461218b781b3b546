// Package escrow decides whether an Add may run beside the pending Adds of its key.
//
// An Add is pending from its admission until it is applied or aborted. Any
// subset of the pending Adds may commit, and a snapshot sees them in timestamp order, which
// is not the order in which they were admitted.
//
// Invariant: for every subset and order of a key's pending Adds, each of them keeps its
// floor, its ceiling and the 64-bit range. The end of a pending Add only removes orders, so
// admission is the only check.
//
// A transaction that only adds to a key combines those Adds into one delta, with the range of
// values on which they all succeed. For each key, a Table keeps the sums of the pending negative
// and positive deltas, and their tightest floor and ceiling in two heaps. That gives the lowest
// and highest possible value, and decides the next Add in constant time.
//
// The caller must prevent all other writes of a key that has a reservation. A Table is not
// safe for concurrent use.
package escrow

import (
	"container/heap"
	"math"
)

// Verdict is the result of Table.Check.
type Verdict uint8

const (
	// Admitted means that the Add and all pending ones succeed in every subset and order.
	Admitted Verdict = iota
	// Refused means that the Add fails however the pending ones end.
	Refused
	// Undecided means that the Add has to wait for the end of a pending one.
	Undecided
)

// Table holds the reservations of one partition. The zero value is empty.
type Table struct {
	accounts map[string]*account
}

// account summarizes the reservations of one key.
type account struct {
	key              string
	reservationCount int
	// hasOverlap is set once reservationCount has exceeded 1.
	hasOverlap bool
	// decrease and increase are the sums of the negative and of the positive deltas. They may
	// wrap around, but their sums with the key's value are exact, since those fit in an int64.
	decrease, increase int64
	// floors holds the limits for the lowest possible value. ceilings holds the bitwise
	// complements of those for the highest, which reverses their order.
	floors, ceilings limitHeap
}

// Reservation is a pending Add. It must not be copied while it is in a Table.
type Reservation struct {
	account        *account
	delta          int64
	floor, ceiling limit
}

// GetKey returns the key of a Reservation that has been passed to Table.Reserve.
func (r *Reservation) GetKey() string { return r.account.key }

// HasOverlapped reports whether another Add of the key has been pending together with r.
func (r *Reservation) HasOverlapped() bool { return r.account.hasOverlap }

// HasReservations reports whether key has pending Adds.
func (t *Table) HasReservations(key []byte) bool { return t.accounts[string(key)] != nil }

// Check decides addition on key, whose value includes no pending Add. It takes constant time.
func (t *Table) Check(key []byte, value int64, addition Addition) Verdict {
	a := t.accounts[string(key)]
	if a == nil {
		a = &account{}
	}
	lowest, highest := value+a.decrease, value+a.increase
	switch {
	case highest < addition.lowest || lowest > addition.highest:
		return Refused
	case lowest < addition.lowest || highest > addition.highest:
		return Undecided
	case lowest+min(addition.delta, 0) < a.floors.getMax() || highest+max(addition.delta, 0) > ^a.ceilings.getMax():
		return Undecided
	}
	return Admitted
}

// Reserve makes addition pending on key, and records that in reservation. This leader or an
// earlier one must have admitted it. Like Release, it takes logarithmic time.
func (t *Table) Reserve(reservation *Reservation, key []byte, addition Addition) {
	a := t.accounts[string(key)]
	if a == nil {
		if a = (&account{key: string(key)}); t.accounts == nil {
			t.accounts = map[string]*account{}
		}
		t.accounts[a.key] = a
	}
	decrease, increase := min(addition.delta, 0), max(addition.delta, 0)
	a.reservationCount++
	a.hasOverlap = a.hasOverlap || a.reservationCount > 1
	a.decrease, a.increase = a.decrease+decrease, a.increase+increase
	// The possible values include the reservation's own delta, and its range does not.
	*reservation = Reservation{a, addition.delta, limit{value: addition.lowest + decrease}, limit{value: ^(addition.highest + increase)}}
	a.floors.addLimit(&reservation.floor)
	a.ceilings.addLimit(&reservation.ceiling)
}

// Release ends reservation. If its Add has committed, the value of later checks includes it.
func (t *Table) Release(reservation *Reservation) {
	a := reservation.account
	if a.reservationCount--; a.reservationCount == 0 {
		delete(t.accounts, a.key)
		return
	}
	a.decrease, a.increase = a.decrease-min(reservation.delta, 0), a.increase-max(reservation.delta, 0)
	a.floors.removeLimit(&reservation.floor)
	a.ceilings.removeLimit(&reservation.ceiling)
}

// noLimit is the value of a limit that every int64 satisfies. No heap holds it.
const noLimit = math.MinInt64

type limit struct {
	value int64
	// index is the position in its limitHeap.
	index int
}

// limitHeap is a max-heap that implements heap.Interface.
type limitHeap []*limit

func (h *limitHeap) getMax() int64 {
	if len(*h) == 0 {
		return noLimit
	}
	return (*h)[0].value
}

func (h *limitHeap) addLimit(added *limit) {
	if added.value != noLimit {
		heap.Push(h, added)
	}
}

func (h *limitHeap) removeLimit(removed *limit) {
	if removed.value != noLimit {
		heap.Remove(h, removed.index)
	}
}

func (h *limitHeap) Len() int { return len(*h) }

func (h *limitHeap) Less(i, j int) bool { return (*h)[i].value > (*h)[j].value }

func (h *limitHeap) Swap(i, j int) {
	limits := *h
	limits[i], limits[j] = limits[j], limits[i]
	limits[i].index, limits[j].index = i, j
}

func (h *limitHeap) Push(element any) {
	added := element.(*limit)
	added.index, *h = len(*h), append(*h, added)
}

func (h *limitHeap) Pop() any {
	limits, lastIndex := *h, len(*h)-1
	last := limits[lastIndex]
	limits[lastIndex], *h = nil, limits[:lastIndex]
	return last
}
