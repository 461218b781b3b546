package txn

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/cut"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
	"github.com/handoffdb/handoffdb/internal/txn/resolver"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// woundDelay is how long an older transaction waits before it aborts a
// younger holder. A holder that is not deadlocked usually ends sooner.
const woundDelay = 25 * time.Millisecond

// eagerWoundDuration is how long a partition with repeated deadlocks wounds without
// woundDelay. Each period ends with one delayed wound, which costs 3% of it.
const eagerWoundDuration = time.Second

// keyVisitInterval is about ten times the cost of visiting one locked key. Each waiter for a
// range pauses that long per visited key and such waiter, so together they take a tenth of the loop.
const keyVisitInterval = 500 * time.Nanosecond

// woundHistory decides whether deadlocks are frequent on a partition. Each stalls
// whole queues for woundDelay, which costs far more than a needless abort.
type woundHistory struct {
	// A delayed wound before repeatDeadline is a repetition, and sets eagerDeadline.
	repeatDeadline, eagerDeadline time.Duration
}

func (h *woundHistory) recordDelayedWound(now time.Duration) {
	if now < h.repeatDeadline {
		h.eagerDeadline = now + eagerWoundDuration
	}
	h.repeatDeadline = now + 2*eagerWoundDuration
}

func (h *woundHistory) isEager(now time.Duration) bool { return now < h.eagerDeadline }

// wounder ends the waits for holders that are deadlocked, expired or already ended elsewhere.
type wounder struct {
	leader   *service.Leadership
	locks    *lock.Table[*transaction]
	peers    service.PartitionCaller
	clients  *clientMonitor
	resolver *resolver.Service
	cuts     *cut.Service
	// abort ends an open transaction.
	abort func(*transaction, api.AbortCause)
	// refuseWaiter aborts a waiting transaction.
	refuseWaiter func(*transaction, *api.BusyKey)

	history woundHistory
}

func (w *wounder) scheduleWound(c *transaction, delay time.Duration) {
	c.wait.hasWoundTimer = true
	w.leader.Loop.After(delay, w.leader.SkipIfFrozen(func() {
		c.wait.hasWoundTimer = false
		if !c.IsWaiting() {
			return
		}
		if waitTime := w.leader.Loop.Now() - c.wait.startTime; waitTime < woundDelay {
			w.scheduleWound(c, woundDelay-waitTime)
			return
		}
		startCount := w.locks.GetVisitedKeyCount()
		w.preemptSlowClients(c)
		w.woundBlockers(c)
		visitCount := (w.locks.GetVisitedKeyCount() - startCount) * w.locks.GetRangeWaiterCount()
		w.pauseWounds(c, time.Duration(visitCount)*keyVisitInterval)
	}))
}

// pauseWounds schedules the next wound after pause, and at least service.RetryInterval. The pause
// ends with the wait of c for its range, since its next wait may be part of a deadlock.
func (w *wounder) pauseWounds(c *transaction, pause time.Duration) {
	if pause <= service.RetryInterval {
		w.scheduleWound(c, service.RetryInterval)
		return
	}
	c.wait.hasWoundTimer = true
	waitStartTime := c.wait.startTime
	w.leader.Loop.After(service.RetryInterval, w.leader.SkipIfFrozen(func() {
		if c.IsWaiting() && c.GetAwaitedLock().IsRange && c.wait.startTime == waitStartTime {
			w.pauseWounds(c, pause-service.RetryInterval)
		} else {
			w.scheduleWound(c, 0)
		}
	}))
}

// woundBlockers ends a wait of c that has lasted for woundDelay, if it can. An older
// prepared holder is resolved, which frees its locks at once if only its Finish was lost.
// A read outside a transaction wounds nothing.
func (w *wounder) woundBlockers(c *transaction) {
	hasWounded, blockers := false, w.abortExpiredBlockers(c)
	for _, blocker := range blockers {
		switch {
		case c.IsLinked() && c.IsOlderThan(&blocker.Owner):
			hasWounded = w.woundHolder(blocker) || hasWounded
		case blocker.state == statePrepared:
			w.resolver.ResolvePrepared(&blocker.record, w.clients.hasLostLease(blocker))
		}
	}
	if hasWounded {
		w.history.recordDelayedWound(w.leader.Loop.Now())
	}
	w.queryCoordinators(c, blockers)
}

// abortExpiredBlockers aborts the wound candidates of c that have expired or lost their lease, and returns the others.
func (w *wounder) abortExpiredBlockers(c *transaction) (blockers []*transaction) {
	return slices.DeleteFunc(w.listWoundCandidates(c), func(blocker *transaction) bool {
		isExpired := w.clients.mayAbortForWaiter(blocker)
		if isExpired {
			w.abort(blocker, api.AbortCause_ABORT_CAUSE_TIMEOUT)
		}
		return isExpired
	})
}

// woundEagerly wounds those of blockers that are younger than c, if deadlocks are frequent.
// A read outside a transaction, which is not linked, cannot be part of one.
func (w *wounder) woundEagerly(c *transaction, blockers []*transaction) {
	if !w.history.isEager(w.leader.Loop.Now()) || !c.IsLinked() {
		return
	}
	for _, blocker := range blockers {
		if c.IsOlderThan(&blocker.Owner) {
			w.woundHolder(blocker)
		}
	}
}

// woundAfterPrepare repeats the eager wounds that c was immune to while its prepare
// record was unapplied.
func (w *wounder) woundAfterPrepare(c *transaction) {
	if w.history.isEager(w.leader.Loop.Now()) {
		for _, dependent := range c.ListDependents() {
			w.woundEagerly(dependent, w.listWoundCandidates(dependent))
		}
	}
}

// listWoundCandidates returns the holders that c waits for, if c is the head of its
// queue. Wounds by the heads break every deadlock, and their work does not grow with
// the product of waiters and holders.
func (w *wounder) listWoundCandidates(c *transaction) []*transaction {
	if !c.IsWaiting() || w.locks.IsBehindWaiter(&c.Owner) {
		return nil
	}
	return w.listBlockers(c)
}

func (w *wounder) listBlockers(c *transaction) (blockers []*transaction) {
	for holder := range w.locks.ListBlockers(&c.Owner) {
		blockers = append(blockers, holder.Value)
	}
	return blockers
}

// woundHolder aborts an open holder, or forces the outcome of a prepared one. It reports false for
// a holder whose next record is already proposed, or waits only for a cut.
func (w *wounder) woundHolder(holder *transaction) bool {
	switch holder.state {
	case stateOpen:
		if w.cuts.IsDelayed(holder.call) {
			return false
		}
		w.abort(holder, api.AbortCause_ABORT_CAUSE_CONFLICT)
	case statePrepared:
		w.resolver.WoundPrepared(&holder.record)
	default:
		return false
	}
	return true
}
