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
	// maxCopyQueueDelay replaces maxQueueDelay while handoffs are copied. That load
	// ends by itself, and takes the partitions with it. A payment passes the queue three
	// times, and must stay below a second.
	maxCopyQueueDelay = 250 * time.Millisecond
	// maxProposalCount bounds the entries that wait for the log and the followers.
	maxProposalCount = 4096
	// maxWaiterCount is the number of lock waiters from which their queues count as
	// growing without bound. Hundreds of clients may still contend for one key.
	maxWaiterCount = 1024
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
	// elevatedEndTime is when long lock queues admit new transactions again.
	elevatedEndTime time.Duration
}

func (h *host) getLoad() txn.Load {
	monitor, now, delay := &h.load, h.Loop.Now(), h.Loop.GetQueueDelay()
	maxDelay := maxQueueDelay
	if h.switches.isCopying() {
		maxDelay = maxCopyQueueDelay
	}
	if delay > maxDelay && h.Loop.GetBacklog() < minBacklog {
		delay = 0
	}
	isBehind := delay > maxDelay || h.proposalCount > maxProposalCount
	isContinuing := monitor.lastTime != 0 && now-monitor.lastTime < elevatedDuration
	if isBehind {
		if monitor.lastTime = now; !isContinuing {
			monitor.firstTime = now
		}
	}
	isSustained := monitor.lastTime-monitor.firstTime >= burstDuration
	if isBehind && isSustained || h.GetWaiterCount() > maxWaiterCount {
		monitor.elevatedEndTime = now + elevatedDuration
	}
	switch {
	case delay > criticalFactor*maxDelay || h.proposalCount > criticalFactor*maxProposalCount:
		return txn.LoadCritical
	case isBehind && isSustained:
		return txn.LoadHigh
	case now < monitor.elevatedEndTime:
		return txn.LoadElevated
	}
	return txn.LoadNormal
}
