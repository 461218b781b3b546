package txn

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/eventloop"
)

// A prepared participant cannot distinguish a crashed client from a commit that is slow elsewhere, and
// settles either after abandonedDelay. The participant without a record can, and answers as undecided
// while the commit is pending there. A rerun would be equally slow, so a refusal could repeat for ever.

// isAbandonmentQuery reports whether settling query status leaves a pending commit undecided. A
// conflict is settled regardless, since it may be a deadlock.
func isAbandonmentQuery(status *api.Status) bool { return status.Prepared && !status.Conflict }

// mayHavePendingCommit reports whether the commit of a transaction without a record is executing
// here, or may be waiting for this node. c is its context, or nil. It may start the timeout of
// awaitResentCommit, so only an abandonment query may call it.
func (m *Manager) mayHavePendingCommit(c *context) bool {
	queueDelay := m.Loop.GetClassDelay(eventloop.ClassStarted)
	switch {
	case c == nil:
		return m.hasInputLag(nil, queueDelay)
	case c.state != stateOpen:
		return false
	case c.IsWaiting():
		// A large commit on keys that are in use advances between many short waits.
		return c.largeCommit != nil && m.Loop.Now()-max(c.waitStartTime, c.largeCommit.advanceTime) < abandonedDelay
	}
	return m.hasAwaitedCommit(c) || m.hasInputLag(c, queueDelay) || queueDelay >= minInputLag || m.awaitResentCommit(c)
}

// hasAwaitedCommit reports whether the call of c is a commit whose caller is waiting, or may still resend it.
func (m *Manager) hasAwaitedCommit(c *context) bool {
	if c.call == nil || c.call.GetRequest().GetCommit() == nil {
		return false
	}
	timeout := getRequestTimeout(c.call)
	return timeout == 0 || m.Loop.Now()-c.call.GetArrivalTime() < timeout+abandonedDelay
}

// awaitResentCommit reports whether a handoff may just have interrupted the commit of c. If so, it
// leaves at most abandonedDelay until c is idle. The idle duration continues across handoffs, so all
// leaders share that timeout, and only a request or a renewal restarts it.
func (m *Manager) awaitResentCommit(c *context) (isAwaited bool) {
	now := m.Loop.Now()
	if !c.isInherited || now-m.startTime >= abandonedDelay || m.isIdle(c) {
		return false
	}
	c.setActivityTime(min(c.activityTime, now+abandonedDelay-api.IdleTimeout))
	return true
}

// deferBehindQueuedCommits reports whether status may have overtaken its commit in the loop's queue.
// It then handles call again after the requests that are queued now.
func (m *Manager) deferBehindQueuedCommits(call Call, status *api.Status) (isDeferred bool) {
	if !isAbandonmentQuery(status) || m.Loop.GetClassDelay(eventloop.ClassStarted) == 0 {
		return false
	}
	m.Loop.Schedule(eventloop.ClassStarted, m.skipIfFrozen(func() { m.answerStatus(call, status, false) }))
	return true
}
