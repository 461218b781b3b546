package txn

import (
	"bytes"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/escrow"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
	"github.com/handoffdb/handoffdb/internal/txn/writeset"
)

// A transaction that only adds to a key takes its increment lock, and reserves the total in
// the escrow table. See journal/escrow.md.
//
// Invariant: a context has reservations from the proposal of its record until it releases its
// locks, and before that only during the call of a largeCommit. A handoff or a split therefore
// has none to export, and a new leader finds them all in the prepare records.

// pendingAdds holds the pending Adds of a partition, and the commits that they leave undecided.
type pendingAdds struct {
	escrow.Table
	locks *lock.Table[*transaction]
	rows  *rowView
	// waiters holds those commits by key. It may also hold some that no longer wait.
	waiters map[string][]escrowWaiter
}

type escrowWaiter struct {
	transaction *transaction
	add         *api.Mutation
}

func isAdd(mutation *api.Mutation) bool {
	return mutation.GetKind() == api.MutationKind_MUTATION_KIND_ADD
}

func hasCeiling(mutation *api.Mutation) bool { return mutation.Ceiling != nil }

// awaitsUnboundedAdd reports whether queued transaction c waits to add to a key without a floor or ceiling.
func (c *transaction) awaitsUnboundedAdd() bool {
	awaited := c.GetAwaitedLock()
	return awaited.Mode == lock.Increment && !slices.ContainsFunc(c.call.GetRequest().GetCommit().GetMutations(), func(add *api.Mutation) bool {
		return (add.Floor != nil || hasCeiling(add)) && bytes.Equal(add.Key, awaited.Key)
	})
}

// combineAdds returns, for each key that commit adds to, one Add with the effect of all.
// It holds a put instead for a key that needs the exclusive lock.
func combineAdds(commit *api.Commit) (adds writeset.Set) {
	for _, mutation := range commit.Mutations {
		combineAdd(&adds, mutation)
	}
	excludeOtherOperations(&adds, commit)
	return adds
}

// combineAdd adds mutation to adds, if it is an Add.
func combineAdd(adds *writeset.Set, mutation *api.Mutation) {
	if !isAdd(mutation) {
		return
	}
	combined := mutation
	if earlier := adds.Get(mutation.Key); isAdd(earlier) {
		combined = escrow.Combine(earlier, mutation)
	} else if earlier != nil {
		return
	}
	if combined == nil || !isReservable(combined) {
		combined = &api.Mutation{Key: mutation.Key}
	}
	adds.Put(combined)
}

// excludeOtherOperations replaces by a put each of adds whose key commit also writes or tests.
func excludeOtherOperations(adds *writeset.Set, commit *api.Commit) {
	exclude := func(key []byte) {
		if isAdd(adds.Get(key)) {
			adds.Put(&api.Mutation{Key: key})
		}
	}
	for _, mutation := range commit.Mutations {
		if !isAdd(mutation) {
			exclude(mutation.Key)
		}
	}
	for _, condition := range commit.Conditions {
		exclude(condition.Key)
	}
}

// isReservable reports whether add may be pending beside other Adds.
func isReservable(add *api.Mutation) bool {
	_, canSucceed := escrow.NewAddition(add)
	return canSucceed
}

// checkAdds reports whether each of adds has the same result however the pending Adds end.
// That is then its result on the applied value. Otherwise c, which holds the keys' locks, waits.
// areAdmitted is set if all succeed beside pending Adds, and so need no evaluation.
func (p *pendingAdds) checkAdds(c *transaction, adds writeset.Set) (areDecided, areAdmitted bool) {
	readBytes, admittedCount := 0, 0
	for _, add := range adds.List() {
		// Beyond MaxAddedBytes, evaluateCommit fails before it reaches the remaining keys.
		if !p.HasReservations(add.Key) || readBytes > api.MaxAddedBytes {
			continue
		}
		value := p.rows.readKey(c, add.Key)
		readBytes += len(value.Value)
		switch p.checkAdd(add, value) {
		case escrow.Undecided:
			p.waitForPendingAdds(c, add)
			return false, false
		case escrow.Admitted:
			admittedCount++
		}
	}
	return true, admittedCount == len(adds.List()) && readBytes <= api.MaxAddedBytes
}

func (p *pendingAdds) checkAdd(add *api.Mutation, value *api.Value) escrow.Verdict {
	balance, _, _ := parseBalance(value)
	addition, _ := escrow.NewAddition(add)
	return p.Check(add.Key, balance, addition)
}

// waitForPendingAdds queues c for the exclusive lock, which the pending Adds deny it. Younger
// Adds then cannot starve it, and wounds break its deadlocks. It gives up its increment lock,
// or two such waiters would block each other. Once woken, it asks for that lock again.
func (p *pendingAdds) waitForPendingAdds(c *transaction, add *api.Mutation) {
	c.commit.uncheckedConditions = nil
	p.locks.ReleaseKey(&c.Owner, add.Key)
	p.locks.Acquire(&c.Owner, lock.Lock{Key: add.Key, Mode: lock.Exclusive})
	if p.waiters == nil {
		p.waiters = map[string][]escrowWaiter{}
	}
	isObsolete := func(waiter escrowWaiter) bool { return waiter.transaction == c || !waiter.transaction.IsWaiting() }
	key := string(add.Key)
	p.waiters[key] = append(slices.DeleteFunc(p.waiters[key], isObsolete), escrowWaiter{c, add})
}

// wakeDecidedWaiters wakes the commits whose Add to key no longer depends on a pending one.
// The lock table would keep them waiting until all have ended.
func (p *pendingAdds) wakeDecidedWaiters(key string) {
	waiters := p.waiters[key]
	if len(waiters) == 0 {
		return
	}
	value := p.rows.readKey(&transaction{}, waiters[0].add.Key)
	p.waiters[key] = slices.DeleteFunc(waiters, func(waiter escrowWaiter) bool {
		isDecided := p.checkAdd(waiter.add, value) != escrow.Undecided
		if isDecided {
			p.locks.Wake(&waiter.transaction.Owner)
		}
		return isDecided
	})
	if len(p.waiters[key]) == 0 {
		delete(p.waiters, key)
	}
}

// reserveAdds makes the adds pending for which c has only the increment lock. If no other Add
// can commit earlier, the result that evaluateCommit has put into c.writes is final, and the
// replicas need not read the row. Otherwise the Add itself is logged.
func (p *pendingAdds) reserveAdds(c *transaction, adds writeset.Set, needsDeltas bool) {
	for _, add := range adds.List() {
		if p.locks.GetMode(&c.Owner, add.Key) != lock.Increment || !isAdd(add) {
			continue
		}
		if needsDeltas || p.HasReservations(add.Key) {
			c.writes.Put(add)
		}
		p.reserveAdd(c, add)
	}
}

func (p *pendingAdds) reserveAdd(c *transaction, add *api.Mutation) {
	reservation := &escrow.Reservation{}
	addition, _ := escrow.NewAddition(add)
	p.Reserve(reservation, add.Key, addition)
	c.commit.reservations = append(c.commit.reservations, reservation)
}

// restoreReservations reserves the Adds among the writes of a prepare record.
func (p *pendingAdds) restoreReservations(c *transaction, writes []*api.Mutation) {
	for _, write := range writes {
		if isAdd(write) {
			p.reserveAdd(c, write)
		}
	}
}

func (p *pendingAdds) releaseReservations(c *transaction) {
	for _, reservation := range c.commit.reservations {
		p.Release(reservation)
		p.wakeDecidedWaiters(reservation.GetKey())
	}
	c.commit.reservations = nil
}
