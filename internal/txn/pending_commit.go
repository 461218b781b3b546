package txn

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// A prepared participant cannot distinguish a crashed client from a commit that is slow elsewhere, and
// forces the outcome of either after service.AbandonedDelay. The participant without a record can, and answers as undecided
// while the commit is pending there. A rerun would be equally slow, so a refusal could repeat for ever.

// isAbandonmentQuery reports whether forcing query status leaves a pending commit undecided. A
// conflict forces the outcome regardless, since it may be a deadlock.
func isAbandonmentQuery(status *api.Status) bool { return status.Prepared && !status.Conflict }

// mayHavePendingCommit reports whether the commit of a transaction without a record is executing
// here, or may be waiting for this node. c is its context, or nil.
func (m *clientMonitor) mayHavePendingCommit(c *transaction) bool {
	queueDelay := m.leader.Loop.GetClassDelay(eventloop.ClassStarted)
	switch {
	case c == nil:
		return m.hasInputLag(nil, queueDelay)
	case c.state != stateOpen:
		return false
	case c.IsWaiting():
		// A large commit on keys that are in use advances between many short waits.
		return c.commit.large != nil && m.leader.Loop.Now()-max(c.wait.startTime, c.commit.large.advanceTime) < service.AbandonedDelay
	}
	return m.hasAwaitedCommit(c) || m.mayAwaitResentCommit(c) || m.hasInputLag(c, queueDelay) || queueDelay >= minInputLag
}

// hasAwaitedCommit reports whether the call of c is a commit whose caller is waiting, or may still resend it.
func (m *clientMonitor) hasAwaitedCommit(c *transaction) bool {
	if c.call == nil || c.call.GetRequest().GetCommit() == nil {
		return false
	}
	timeout := getRequestTimeout(c.call)
	return timeout == 0 || m.leader.Loop.Now()-c.call.GetArrivalTime() < timeout+service.AbandonedDelay
}

// mayAwaitResentCommit reports whether a handoff may just have interrupted the commit of c. Its idle
// duration continues across handoffs, so frequent ones cannot retain the locks of a crashed client.
func (m *clientMonitor) mayAwaitResentCommit(c *transaction) bool {
	return c.isInherited && m.leader.Loop.Now()-m.startTime < service.AbandonedDelay && !m.isIdle(c)
}

// deferBehindQueuedCommits reports whether status may have overtaken its commit in the loop's queue.
// It then handles call again after the requests that are queued now.
func (m *Manager) deferBehindQueuedCommits(call Call, status *api.Status) (isDeferred bool) {
	if !isAbandonmentQuery(status) || m.Loop.GetClassDelay(eventloop.ClassStarted) == 0 {
		return false
	}
	m.Loop.Schedule(eventloop.ClassStarted, m.leader.SkipIfFrozen(func() { m.answerStatus(call, status, false) }))
	return true
}
