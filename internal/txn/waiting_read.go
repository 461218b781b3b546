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
func (m *Manager) reviewRead(c *transaction, wait readWait) {
	if c.call != nil && wait.tentative != nil {
		wait.tentative = m.verifyTentativeRead(c, wait.tentative)
	}
	if c.call == nil {
		m.discardTentativeRead(wait.tentative)
		return
	}
	timeout := getRequestTimeout(c.call)
	isAbandoned := timeout != 0 && m.Loop.Now()-c.call.GetArrivalTime() > timeout
	if isAbandoned || wait.slowHolder != nil && m.resolver.RefuseIfBlocked(c.call, &wait.slowHolder.record) {
		m.discardTentativeRead(wait.tentative)
		m.waitingReads.RemoveRead()
		m.respond(c, nil)
		return
	}
	if wait.slowHolder != nil && wait.slowHolder.state != statePrepared {
		wait.maxHolderAge, wait.slowHolder = 2*(m.Loop.Now()-wait.prepareTime), nil
	}
	if wait.slowHolder == nil {
		if wait.slowHolder = m.findSlowHolder(c, wait.maxHolderAge); wait.slowHolder != nil {
			wait.prepareTime = m.partition.Prepared.Get(wait.slowHolder.ID).Time
		}
	}
	delay := woundDelay
	if wait.slowHolder != nil {
		delay = service.RetryInterval
		m.resolver.ResolvePrepared(&wait.slowHolder.record, false)
	} else if wait.tentative == nil && wait.maxHolderAge > initialMaxHolderAge {
		wait.tentative = m.startTentativeRead(c)
	}
	m.scheduleReview(c, wait, delay)
	if isYielding := wait.slowHolder != nil; isYielding != c.IsYielding {
		c.IsYielding = isYielding
		m.executeCall(c)
	}
}

func (m *Manager) scheduleReview(c *transaction, wait readWait, delay time.Duration) {
	m.Loop.After(delay, m.leader.SkipIfFrozen(func() { m.reviewRead(c, wait) }))
}

// findSlowHolder returns a blocker of c that has been prepared for at least maxAge, or nil.
func (m *Manager) findSlowHolder(c *transaction, maxAge time.Duration) *transaction {
	for holder := range m.locks.ListBlockers(&c.Owner) {
		if holder.Value.state == statePrepared && m.Loop.Now()-m.partition.Prepared.Get(holder.ID).Time >= maxAge {
			return holder.Value
		}
	}
	return nil
}
