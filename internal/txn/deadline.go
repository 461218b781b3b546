package txn

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// maxDeadlineTimerDelay bounds how long a timer retains a context that has stopped waiting.
const maxDeadlineTimerDelay = time.Second

// getLockDeadline returns the time until which call may wait for a lock.
func getLockDeadline(call Call) time.Duration {
	timeout := service.GetRequestTimeout(call)
	if timeout == 0 {
		timeout = api.MaxTimeout
	}
	return call.GetArrivalTime() + api.GetLockWaitTimeout(timeout)
}

// watchLockDeadline aborts waiting transaction c at its lock deadline. A later grant would
// leave no time for the commit, whose caller would then not learn the outcome.
func (m *Manager) watchLockDeadline(c *transaction) {
	now, deadline := m.Loop.Now(), getLockDeadline(c.call)
	if now >= deadline {
		m.refuseWaiter(c, &api.BusyKey{Key: c.GetAwaitedLock().Key, TimedOut: true})
		return
	}
	if c.wait.deadlineTimerTime > now && c.wait.deadlineTimerTime <= deadline {
		return
	}
	c.wait.deadlineTimerTime = min(deadline, now+maxDeadlineTimerDelay)
	m.Loop.After(c.wait.deadlineTimerTime-now, m.leader.SkipIfFrozen(func() {
		if c.IsWaiting() {
			m.watchLockDeadline(c)
		}
	}))
}
