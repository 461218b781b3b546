package txn

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// A client announces a commit to all its partitions at once. Applying a payroll's outcomes back to back
// would stall every loop that has some of its replicas, so the leaders of a loop log them in turn.

const (
	// minPacedWriteCount exempts the outcomes that are applied in well under a millisecond.
	minPacedWriteCount = 128
	// pacedWriteInterval is several times the cost of applying one write, since a loop also
	// applies the outcomes of other leaders.
	pacedWriteInterval = 10 * time.Microsecond
)

// logCommittedOutcome logs the outcome that the client of prepared transaction c has sent. If a request
// begins to wait for c during a delay, the resolver finds that outcome by itself.
func (m *Manager) logCommittedOutcome(c *transaction, outcome *api.Outcome) {
	writeCount, now := len(m.partition.Prepared.Get(c.ID).Record.Writes), m.Loop.Now()
	if writeCount < minPacedWriteCount || c.IsAwaited() || len(c.record.Observers) > 0 {
		m.logOutcome(c, outcome)
		return
	}
	if c.isOutcomeScheduled {
		return
	}
	delay := max(m.nextOutcomeTime-now, 0)
	c.isOutcomeScheduled, m.nextOutcomeTime = true, now+delay+time.Duration(writeCount)*pacedWriteInterval
	if delay == 0 {
		m.logOutcome(c, outcome)
		return
	}
	m.Loop.After(delay, m.leader.SkipIfFrozen(func() {
		if c.IsPrepared() {
			m.logOutcome(c, outcome)
		}
	}))
}
