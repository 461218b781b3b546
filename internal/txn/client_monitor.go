package txn

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/transport/inputlag"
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

// clientMonitor decides whether the client of a transaction is silent, or only slow.
type clientMonitor struct {
	leader *service.Leadership
	// nodeInputLag covers all clients of the node. It may be nil.
	nodeInputLag *inputlag.Meter
	// startTime is when the leader began to serve.
	startTime time.Duration
}

// hasInputLag reports whether the node is behind with the connection of c. If c is nil, or has had
// no request on this leader, any connection may be its client's.
func (m *clientMonitor) hasInputLag(c *transaction, queueDelay time.Duration) bool {
	if c != nil && c.inputLag != nil {
		return c.inputLag.GetDuration(queueDelay) >= minInputLag
	}
	duration := m.nodeInputLag.GetDuration(queueDelay)
	return duration >= minInputLag && duration < maxNodeInputLag
}

// getIdleDuration returns for how long the client of c is known to have sent nothing for it.
func (m *clientMonitor) getIdleDuration(c *transaction) time.Duration {
	duration := m.leader.Loop.Now() - c.activityTime
	if duration <= maxLaggingIdleDuration {
		return duration
	}
	queueDelay := m.leader.Loop.GetClassDelay(eventloop.ClassStarted)
	if m.hasInputLag(c, queueDelay) {
		return maxLaggingIdleDuration
	}
	return max(duration-queueDelay, maxLaggingIdleDuration)
}

func (m *clientMonitor) isExpired(c *transaction) bool {
	return m.leader.Loop.Now() >= c.deadline || c.expiresWhenIdle && m.isIdle(c)
}

func (m *clientMonitor) isIdle(c *transaction) bool { return m.getIdleDuration(c) >= api.IdleTimeout }

// isAbandoned reports whether the outcome of c, which has been prepared for age, is forced without cause.
// A client that lags here may have yet to send the other commits. Outages are only found by forcing outcomes, so
// that waits for at most api.IdleTimeout.
func (m *clientMonitor) isAbandoned(c *transaction, age time.Duration) bool {
	return age >= api.IdleTimeout || age >= service.AbandonedDelay && !m.hasInputLag(c, 0)
}
