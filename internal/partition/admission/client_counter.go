package admission

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
)

// clientCounter counts the connections that have used a loop in the current or the previous
// api.IdleTimeout.
type clientCounter struct {
	clients       map[env.Sender]struct{}
	previousCount int
	periodEndTime time.Duration
}

func (c *clientCounter) recordCall(connection env.Sender, now time.Duration) {
	if now >= c.periodEndTime {
		*c = clientCounter{clients: map[env.Sender]struct{}{}, previousCount: len(c.clients), periodEndTime: now + api.IdleTimeout}
	}
	c.clients[connection] = struct{}{}
}

// hasConnection covers only the current period.
func (c *clientCounter) hasConnection(connection env.Sender) bool {
	_, hasConnection := c.clients[connection]
	return hasConnection
}

// getCount returns at least 1.
func (c *clientCounter) getCount() int { return max(len(c.clients), c.previousCount, 1) }
