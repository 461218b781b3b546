package txn

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/txn/lease"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// maxRenewedSweepDelay bounds how late a sweep finds an idle transaction that the renewals of its session have
// stopped naming. A request that waits for its locks does not depend on that.
const maxRenewedSweepDelay = 2 * time.Second

// clientMonitor decides whether the client of a transaction is silent, or only slow. See package lease.
type clientMonitor struct {
	leader *service.Leadership
	leases *lease.Table
}

// getTime returns the time on the clock of transaction.activityTime.
func (m *clientMonitor) getTime() time.Duration { return m.leases.GetTime(m.leader.Loop.Now()) }

// getRequestSilence returns the time since the last request for c.
func (m *clientMonitor) getRequestSilence(c *transaction) time.Duration {
	return m.leases.GetSilence(c.leaseKey.SessionID, c.activityTime, m.leader.Loop.Now())
}

// getSilence returns the time since the last request or renewal for c.
func (m *clientMonitor) getSilence(c *transaction) time.Duration {
	silence := m.getRequestSilence(c)
	if age, isNamed := m.leases.GetRenewalAge(c.leaseKey, m.leader.Loop.Now()); isNamed {
		return min(silence, age)
	}
	return silence
}

// isRenewed reports whether a renewal within api.LeaseTimeout names key.
func (m *clientMonitor) isRenewed(key lease.Key) bool {
	age, isNamed := m.leases.GetRenewalAge(key, m.leader.Loop.Now())
	return isNamed && age < api.LeaseTimeout
}

// hasLostLease is false for a transaction without a session.
func (m *clientMonitor) hasLostLease(c *transaction) bool {
	return c.leaseKey.HasSession() && m.getRequestSilence(c) >= api.LeaseTimeout && !m.isRenewed(c.leaseKey)
}

// isIdle allows for an api.KeepAlive in the loop's queue if c has no session.
func (m *clientMonitor) isIdle(c *transaction) bool {
	switch duration := m.getTime() - c.activityTime; {
	case duration < api.IdleTimeout:
		return false
	case !c.leaseKey.HasSession():
		return min(duration-m.leader.Loop.GetClassDelay(eventloop.ClassStarted), m.getRequestSilence(c)) >= api.IdleTimeout
	}
	return m.getSilence(c) >= api.IdleTimeout
}

func (m *clientMonitor) isExpired(c *transaction) bool {
	return m.leader.Loop.Now() >= c.deadline || c.expiresWhenIdle && m.isIdle(c)
}

// isSweepOverdue reports whether open transaction c had passed its timeout, or had been idle for a further
// sweep interval, when call arrived. The sweeps of a partition with many open transactions reach each of them less often.
func (m *clientMonitor) isSweepOverdue(c *transaction, call Call) bool {
	dueTime := call.GetArrivalTime() - service.SweepInterval
	return call.GetArrivalTime() > c.deadline || c.expiresWhenIdle && m.isIdle(c) && m.getSilence(c)-(m.leader.Loop.Now()-dueTime) > api.IdleTimeout
}

// getSweepTime returns when open transaction c can first expire, or give recordPendingDelay a sample.
// The clock of the leases is never faster than the loop's.
func (m *clientMonitor) getSweepTime(c *transaction) time.Duration {
	now := m.leader.Loop.Now()
	switch {
	case now-c.creationTime <= api.IdleTimeout && m.getTransitTime(c) >= lease.MinRoundTrip:
		return now
	case !c.expiresWhenIdle:
		return c.deadline
	}
	idleDelay, silenceDelay := api.IdleTimeout-(m.getTime()-c.activityTime), api.IdleTimeout-m.getSilence(c)
	return min(c.deadline, now+max(idleDelay, min(silenceDelay, maxRenewedSweepDelay)))
}

// mayAbortForWaiter reports whether holder c ends because a request waits for its locks.
func (m *clientMonitor) mayAbortForWaiter(c *transaction) bool {
	return c.state == stateOpen && (m.isExpired(c) || c.expiresWhenIdle && m.hasLostLease(c))
}

// awaitsCommit reports whether status, which forces the outcome of a transaction without a record, is
// answered as undecided. A rerun would be as slow as the commit, so a refusal could repeat for ever. A conflict
// forces the outcome regardless, since it may be a deadlock. c is the context, or nil.
func (m *clientMonitor) awaitsCommit(status *api.Status, c *transaction) bool {
	switch {
	case !status.Prepared || status.Conflict || c != nil && c.state != stateOpen:
		return false
	case c != nil && c.IsWaiting():
		// A large commit on keys that are in use advances between many short waits.
		return c.commit.large != nil && m.leader.Loop.Now()-max(c.wait.startTime, c.commit.large.advanceTime) < service.AbandonedDelay
	case c != nil && m.hasAwaitedCommit(c):
		return true
	case status.SessionId == 0:
		return false
	}
	return c != nil && c.leaseKey.HasSession() && !m.hasLostLease(c) || m.isRenewed(lease.Key{SessionID: status.SessionId, Number: status.SessionNumber})
}

// hasAwaitedCommit reports whether the call of c is a commit whose caller is waiting, or may still resend it.
func (m *clientMonitor) hasAwaitedCommit(c *transaction) bool {
	if c.call == nil || c.call.GetRequest().GetCommit() == nil {
		return false
	}
	timeout := service.GetRequestTimeout(c.call)
	return timeout == 0 || m.leader.Loop.Now()-c.call.GetArrivalTime() < timeout+service.AbandonedDelay
}

func getLeaseKey(header *api.TransactionHeader) lease.Key {
	return lease.Key{SessionID: header.SessionId, Number: header.SessionNumber}
}
