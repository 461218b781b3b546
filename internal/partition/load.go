package partition

import (
	"time"

	"github.com/handoffdb/handoffdb/internal/liveness"
	"github.com/handoffdb/handoffdb/internal/txn"
)

const (
	// A loop is behind when its input has waited for maxQueueDelay and at least
	// minBacklog callbacks are queued. A single slow turn leaves fewer.
	maxQueueDelay = 10 * time.Millisecond
	minBacklog    = 512
	// maxTransientQueueDelay replaces maxQueueDelay under a load that ends by itself: the
	// copy of a handoff, or the backlog of a failed leader. A payment passes the queue
	// three times, and must stay below a second.
	maxTransientQueueDelay = 250 * time.Millisecond
	// backlogDuration is how long the requests that waited for a failed or slow leader
	// count as such a load. A client would defer the refused ones for seconds.
	backlogDuration = 1500 * time.Millisecond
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
	// backlogEndTime is backlogDuration after a peer last failed or became degraded.
	backlogEndTime time.Duration
}

// observeViewChange expects the requests that have waited for a peer's leaders.
func (m *loadMonitor) observeViewChange(previous, view liveness.View, now time.Duration) {
	for id, peer := range view {
		if previous[id].IsHealthy() && !previous[id].IsDegraded && (!peer.IsHealthy() || peer.IsDegraded) {
			m.backlogEndTime = now + backlogDuration
		}
	}
}

func (h *host) getLoad() txn.Load {
	monitor, now, delay := &h.load, h.Loop.Now(), h.Loop.GetQueueDelay()
	maxDelay := maxQueueDelay
	if h.switches.isCopying() || now < monitor.backlogEndTime {
		maxDelay = maxTransientQueueDelay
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
	switch {
	case delay > criticalFactor*maxDelay || h.proposalCount > criticalFactor*maxProposalCount:
		return txn.LoadCritical
	case isBehind && isSustained:
		return txn.LoadHigh
	}
	return txn.LoadNormal
}
