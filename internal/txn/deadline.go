package txn

import (
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

// maxDeadlineTimerDelay bounds how long a timer retains a context that has stopped waiting.
const maxDeadlineTimerDelay = time.Second

func getRequestTimeout(call Call) time.Duration {
	return time.Duration(call.GetRequest().TimeoutMs) * time.Millisecond
}

// dropIfLate refuses a request whose caller has stopped waiting.
func (m *Manager) dropIfLate(call Call) (isDropped bool) {
	timeout, delay := getRequestTimeout(call), m.Loop.Now()-call.GetArrivalTime()
	if timeout == 0 || delay < timeout {
		return false
	}
	m.Metrics.Increment(metrics.RequestsLate)
	m.leader.ShedCall(call, fmt.Sprintf("the request was queued for %v, which exceeds its timeout of %v", delay, timeout))
	return true
}

// getLockDeadline returns the time until which call may wait for a lock.
func getLockDeadline(call Call) time.Duration {
	timeout := getRequestTimeout(call)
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
