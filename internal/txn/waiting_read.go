package txn

import (
	"time"

	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// A read outside a transaction needs an instant at which no prepared transaction holds its keys.
// Later writers queue behind it, or overlapping ones would starve it. While it waits for a slow
// holder, it yields instead: it lets them pass. Once slow holders overlap, it stops yielding, and
// a tentativeRead ends its wait for those that are blocked on another partition.
// See journal/bugs/reader-scan-aborts-prepared-payment.md.

// initialMaxHolderAge exceeds the time for which a transaction is usually prepared.
const initialMaxHolderAge = 50 * time.Millisecond

// readWait is the state of a waiting read between two reviews.
type readWait struct {
	// maxHolderAge is how long a holder is prepared before it is slow. It becomes twice the
	// age of a slow holder that others have succeeded, so the read completes even if all are slow.
	maxHolderAge time.Duration
	// slowHolder is not nil while the read yields.
	slowHolder *transaction
	// prepareTime is that of slowHolder.
	prepareTime time.Duration
	// tentative may be nil.
	tentative *tentativeRead
}

// reviewRead repeats itself for as long as the read of c waits.
func (r *reader) reviewRead(c *transaction, wait readWait) {
	if c.call != nil && wait.tentative != nil {
		wait.tentative = r.verifyTentativeRead(c, wait.tentative)
	}
	if c.call == nil {
		r.discardTentativeRead(wait.tentative)
		return
	}
	timeout := service.GetRequestTimeout(c.call)
	isAbandoned := timeout != 0 && r.leader.Loop.Now()-c.call.GetArrivalTime() > timeout
	if isAbandoned || wait.slowHolder != nil && r.resolver.RefuseIfBlocked(c.call, &wait.slowHolder.record) {
		r.discardTentativeRead(wait.tentative)
		r.waitingReads.RemoveRead()
		r.calls.takeCall(c).Respond(nil)
		return
	}
	if c.IsWaiting() {
		// Otherwise all later writers pass the read if their clocks are behind that of this node.
		r.locks.AdvanceRead(&c.Owner)
	}
	if wait.slowHolder != nil && wait.slowHolder.state != statePrepared {
		wait.maxHolderAge, wait.slowHolder = 2*(r.leader.Loop.Now()-wait.prepareTime), nil
	}
	if wait.slowHolder == nil {
		if wait.slowHolder = r.findSlowHolder(c, wait.maxHolderAge); wait.slowHolder != nil {
			wait.prepareTime = r.leader.Partition.Prepared.Get(wait.slowHolder.ID).Time
		}
	}
	delay := woundDelay
	if wait.slowHolder != nil {
		delay = service.RetryInterval
		r.resolver.ResolvePrepared(&wait.slowHolder.record, false)
	} else if wait.tentative == nil && wait.maxHolderAge > initialMaxHolderAge {
		wait.tentative = r.startTentativeRead(c)
	}
	r.scheduleReview(c, wait, delay)
	if isYielding := wait.slowHolder != nil; isYielding != c.IsYielding {
		c.IsYielding = isYielding
		r.calls.executeCall(c)
	}
}

func (r *reader) scheduleReview(c *transaction, wait readWait, delay time.Duration) {
	r.leader.Loop.After(delay, r.leader.SkipIfFrozen(func() { r.reviewRead(c, wait) }))
}

// findSlowHolder returns a blocker of c that has been prepared for at least maxAge, or nil.
func (r *reader) findSlowHolder(c *transaction, maxAge time.Duration) *transaction {
	for holder := range r.locks.ListBlockers(&c.Owner) {
		if holder.Value.state == statePrepared && r.leader.Loop.Now()-r.leader.Partition.Prepared.Get(holder.ID).Time >= maxAge {
			return holder.Value
		}
	}
	return nil
}
