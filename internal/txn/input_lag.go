package txn

import (
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/eventloop"
)

const (
	// minInputLag is the lag from which a client's silence proves nothing. It is also how long
	// a node must keep up with its input to end a lag.
	minInputLag = time.Second
	// maxInputLag bounds how long a lag retains the locks of a client that has crashed.
	maxInputLag = time.Minute
)

// InputLag measures for how long a node has been behind with its clients' requests. Renewals and
// commits then wait in the sockets and in the clients, where the node cannot see their age.
// It is safe for concurrent use.
type InputLag struct {
	mutex                 sync.Mutex
	startTime, latestTime time.Duration
}

// RecordBacklog records that requests are waiting at now.
func (l *InputLag) RecordBacklog(now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now-l.latestTime > minInputLag {
		l.startTime = now
	}
	l.latestTime = max(l.latestTime, now)
}

// isActive reports whether a request that is overdue at now may still be waiting.
func (l *InputLag) isActive(now time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	duration := l.latestTime - l.startTime
	return now-l.latestTime <= minInputLag && duration >= minInputLag && duration < maxInputLag
}

// suspendIdleTimers precedes a sweep, and takes the time since the previous one. Time in which
// the renewals may be waiting is not idle time.
func (m *Manager) suspendIdleTimers(elapsed time.Duration) {
	now := m.Loop.Now()
	if m.Loop.GetClassDelay(eventloop.ClassStarted) >= sweepInterval {
		m.InputLag.RecordBacklog(now)
	}
	if !m.InputLag.isActive(now) {
		return
	}
	for _, c := range m.contexts.Members() {
		if c.state == stateOpen && c.expiresWhenIdle {
			if c.activityTime = min(c.activityTime+elapsed, now); c.copyState == copyCurrent {
				c.copyState = copyAged
			}
		}
	}
}

// mayHaveQueuedCommit reports whether the commit of c may be waiting to be read, while a prepared
// participant asks for its status. c may be nil. A conflict is settled regardless.
func (m *Manager) mayHaveQueuedCommit(c *context, status *api.Status) bool {
	return status.Prepared && !status.Conflict && c != nil && c.state == stateOpen && c.call == nil && m.InputLag.isActive(m.Loop.Now())
}
