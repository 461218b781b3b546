package txn

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const (
	// minInputLag is the lag from which a missing request says nothing about its client.
	minInputLag = 500 * time.Millisecond
	// maxNodeInputLag bounds how long the lag of other connections retains the locks of a crashed
	// client. That of its own connection ends with its last request.
	maxNodeInputLag = time.Minute
	// maxLaggingIdleDuration is how long a context counts as idle while its renewals may be unread.
	// After a handoff, the rest of api.IdleTimeout lets one reach the successor.
	maxLaggingIdleDuration = api.IdleTimeout / 2
)

// hasInputLag reports whether the node is behind with the connection of c. If c is nil, or has had
// no request on this leader, any connection may be its client's.
func (m *Manager) hasInputLag(c *transaction, queueDelay time.Duration) bool {
	if c != nil && c.inputLag != nil {
		return c.inputLag.GetDuration(queueDelay) >= minInputLag
	}
	duration := m.InputLag.GetDuration(queueDelay)
	return duration >= minInputLag && duration < maxNodeInputLag
}

// getIdleDuration returns for how long the client of c is known to have sent nothing for it.
func (m *Manager) getIdleDuration(c *transaction) time.Duration {
	duration := m.Loop.Now() - c.activityTime
	if duration <= maxLaggingIdleDuration {
		return duration
	}
	queueDelay := m.Loop.GetClassDelay(eventloop.ClassStarted)
	if m.hasInputLag(c, queueDelay) {
		return maxLaggingIdleDuration
	}
	return max(duration-queueDelay, maxLaggingIdleDuration)
}

func (m *Manager) isExpired(c *transaction) bool {
	return m.Loop.Now() >= c.deadline || c.expiresWhenIdle && m.isIdle(c)
}

func (m *Manager) isIdle(c *transaction) bool { return m.getIdleDuration(c) >= api.IdleTimeout }

// isAbandoned reports whether c, which has been prepared for age, is settled without cause. A client
// that lags here may have yet to send the other commits. Outages are only found by settling, so
// that waits for at most api.IdleTimeout.
func (m *Manager) isAbandoned(c *transaction, age time.Duration) bool {
	return age >= api.IdleTimeout || age >= service.AbandonedDelay && !m.hasInputLag(c, 0)
}
