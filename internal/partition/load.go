package partition

import (
	"time"

	"github.com/handoffdb/handoffdb/internal/txn"
)

const (
	// A loop is behind when its input has waited for maxQueueDelay and at least
	// minBacklog callbacks are queued. A single slow turn leaves fewer.
	maxQueueDelay = 10 * time.Millisecond
	minBacklog    = 512
	// maxProposalCount bounds the entries that wait for the log and the followers.
	maxProposalCount = 4096
	// burstDuration is how long a loop may be behind before it sheds, so that a
	// burst of requests is served rather than refused.
	burstDuration = 100 * time.Millisecond
	// elevatedDuration is how long an overload counts as continuing after its last sign.
	elevatedDuration = 500 * time.Millisecond
	// criticalFactor multiplies the limits for the requests of started transactions.
	criticalFactor = 16
)

// loadMonitor judges whether a host is overloaded.
type loadMonitor struct {
	// The loop was behind at firstTime and lastTime, with no long gap between them.
	firstTime, lastTime time.Duration
}

func (h *host) getLoad() txn.Load {
	monitor, now, delay := &h.load, h.Loop.Now(), h.Loop.GetQueueDelay()
	if delay > maxQueueDelay && h.Loop.GetBacklog() < minBacklog {
		delay = 0
	}
	isBehind := delay > maxQueueDelay || h.proposalCount > maxProposalCount
	isContinuing := monitor.lastTime != 0 && now-monitor.lastTime < elevatedDuration
	if isBehind {
		if monitor.lastTime = now; !isContinuing {
			monitor.firstTime = now
		}
	}
	switch {
	case delay > criticalFactor*maxQueueDelay || h.proposalCount > criticalFactor*maxProposalCount:
		return txn.LoadCritical
	case !isContinuing || monitor.lastTime-monitor.firstTime < burstDuration:
		return txn.LoadNormal
	case isBehind:
		return txn.LoadHigh
	}
	return txn.LoadElevated
}
