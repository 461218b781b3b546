package router

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// minPingTimeout is how long a silent leader's node may leave pings unanswered before its link counts as cut.
	// With probeDelay, it is within the 2 s for which the locks of an absent client may block others.
	minPingTimeout = time.Second
	// pingTimeoutRoundTrips extends it by the round trips of a dial with TLS and of a ping.
	pingTimeoutRoundTrips = 4
	// pingsPerTimeout is the number of pings within the timeout.
	pingsPerTimeout = 4
	// slowRoundTripLifetime is how long a slow answer of any node extends the timeouts. In a client that is
	// short of processor time, consecutive round trips differ a hundredfold.
	slowRoundTripLifetime = 5 * time.Second
	// cutRetention is how long a link is monitored after the last call that has waited for it.
	cutRetention = 30 * time.Second
)

// CutOffError ends a call of a LockHolder: the partition has a leader, which the client cannot reach.
type CutOffError struct{ PartitionID, NodeID uint64 }

func (e *CutOffError) Error() string {
	return fmt.Sprintf("node %d leads partition %d, but does not answer this client", e.NodeID, e.PartitionID)
}

// LockHolder is a caller whose wait can delay other clients.
type LockHolder interface {
	// YieldLocks is called, maybe repeatedly, while a call waits for the cut link to nodeID. mustAbort ends that call.
	YieldLocks(nodeID uint64) (mustAbort bool)
}

// linkMonitor tells a cut link from a leader whose requests wait for locks or in queues, by pings that need neither.
type linkMonitor struct {
	cutCount atomic.Int32

	mutex    sync.Mutex
	byNodeID map[uint64]*linkState
	// slowRoundTrip is the longest of the recent probes and pings, until slowEndTime.
	slowRoundTrip, slowEndTime time.Duration
}

type linkState struct {
	nodeID uint64
	// hasAnswered is set by an answer to any call of a partition that has reported the link.
	hasAnswered      atomic.Bool
	isRunning, isCut bool
	// reportTime is that of the last report of a waiting call. None starts the task before nextCheckTime.
	reportTime, nextCheckTime time.Duration
	// roundTrip is that of the node's last answered ping.
	roundTrip time.Duration
	// reporters holds the partitions whose calls are woken if the link is cut.
	reporters []*partition
}

// recordAnswer is on the path of every call. l may be nil.
func (l *linkState) recordAnswer(nodeID uint64) {
	if l != nil && l.nodeID == nodeID && !l.hasAnswered.Load() {
		l.hasAnswered.Store(true)
	}
}

func (m *linkMonitor) recordRoundTripLocked(roundTrip, now time.Duration) {
	if roundTrip >= m.slowRoundTrip || now >= m.slowEndTime {
		m.slowRoundTrip, m.slowEndTime = roundTrip, now+roundTrip+slowRoundTripLifetime
	}
}

func (m *linkMonitor) getPingTimeout(link *linkState) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return minPingTimeout + pingTimeoutRoundTrips*max(m.slowRoundTrip, link.roundTrip)
}

func (m *linkMonitor) isCut(nodeID uint64) bool {
	if m.cutCount.Load() == 0 {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.byNodeID[nodeID] != nil && m.byNodeID[nodeID].isCut
}

// setCut also makes the waiting calls probe a follower, whose answer ends those of lock holders.
func (m *linkMonitor) setCut(link *linkState, isCut bool) {
	m.mutex.Lock()
	reporters := link.reporters
	if isCut && !link.isCut {
		m.cutCount.Add(1)
	} else if !isCut && link.isCut {
		m.cutCount.Add(-1)
	}
	link.isCut, link.reporters = isCut, nil
	m.mutex.Unlock()
	if isCut {
		for _, p := range reporters {
			p.probeLease.release()
			p.watchers.WakeAll()
		}
	}
}

// reportSilentLeader follows the answer of a follower, after followerRoundTrip, to a call that has waited for leaderID.
func (r *Router) reportSilentLeader(p *partition, leaderID uint64, followerRoundTrip, now time.Duration) {
	r.links.mutex.Lock()
	defer r.links.mutex.Unlock()
	link := r.links.byNodeID[leaderID]
	if link == nil {
		link = &linkState{nodeID: leaderID}
		r.links.byNodeID[leaderID] = link
	}
	r.links.recordRoundTripLocked(followerRoundTrip, now)
	p.link.Store(link)
	if link.reportTime = now; !link.isRunning && now >= link.nextCheckTime {
		link.isRunning = true
		r.platform.Go(func() { r.monitorLink(link) })
	}
	if link.isRunning && !link.isCut && !slices.Contains(link.reporters, p) {
		link.reporters = append(link.reporters, p)
	}
}

// monitorLink runs until the node answers within the timeout, or no call has waited for cutRetention.
// A late answer is followed by another measurement, since its round trip includes the cut.
func (r *Router) monitorLink(link *linkState) {
	for wasCut := true; wasCut; {
		link.roundTrip = r.measureRoundTrip(link)
		wasCut = r.links.isCut(link.nodeID) && link.roundTrip != 0
		r.links.setCut(link, false)
	}
	now := r.platform.GetMonotonicTime()
	r.links.mutex.Lock()
	defer r.links.mutex.Unlock()
	r.links.recordRoundTripLocked(link.roundTrip, now)
	link.isRunning, link.nextCheckTime = false, now+probeDelay/2
}

// measureRoundTrip pings a node until it answers, and marks link as cut after the timeout. It returns 0 if it gives up.
// Every second ping uses the connection of the renewals, since large messages or an overload can block the other.
func (r *Router) measureRoundTrip(link *linkState) time.Duration {
	mailbox := r.network.NewMailbox()
	defer mailbox.Close()
	// The silence adds up the intervals of the pings, so a pause of this process does not count.
	for pingCount, silence := 0, time.Duration(0); r.isLinkAwaited(link); pingCount++ {
		interval := r.links.getPingTimeout(link) / pingsPerTimeout
		if link.hasAnswered.Swap(false) {
			silence = 0
		} else if silence.Round(interval) >= pingsPerTimeout*interval {
			r.links.setCut(link, true)
		}
		now := r.platform.GetMonotonicTime()
		if address := r.cache.getAddress(link.nodeID); address != "" {
			mailbox.Send(address, uint64(now), newRoutesRequest(&api.GetRoutes{PartitionId: api.MetadataPartitionID, UsesDedicatedConnection: pingCount%2 == 1}))
		}
		for endTime := now + interval; now < endTime && r.background.Err() == nil; {
			delivery, _ := mailbox.Receive(r.background, endTime-now)
			if now = r.platform.GetMonotonicTime(); delivery.Response != nil {
				return now - time.Duration(delivery.Tag)
			}
		}
		silence += interval
	}
	return 0
}

func (r *Router) isLinkAwaited(link *linkState) bool {
	r.links.mutex.Lock()
	defer r.links.mutex.Unlock()
	return r.background.Err() == nil && r.platform.GetMonotonicTime()-link.reportTime < cutRetention
}

// recordNamedLeader takes the leader, or 0, that a follower of p has named in answer to a probe.
func (r *Router) recordNamedLeader(p *partition, leaderID uint64, followerRoundTrip, now time.Duration) {
	if leaderID != 0 {
		r.reportSilentLeader(p, leaderID, followerRoundTrip, now)
	}
	if !r.links.isCut(leaderID) {
		leaderID = 0
	}
	isNew := leaderID != 0 && !p.cutLeader.matches(leaderID, now)
	if p.cutLeader.record(leaderID, now); isNew {
		p.watchers.WakeAll()
	}
}

// SetLockHolder makes the calls of b end with a *CutOffError if holder must abort.
func (b *Batch) SetLockHolder(holder LockHolder) {
	if b.lockHolder = holder; b.router.links.cutCount.Load() > 0 {
		b.timerTime = 0
	}
}

// checkCutLink reports whether call must end. The cached leader may be dead and replaced, so
// that requires a follower that has named it since the cut was detected.
func (b *Batch) checkCutLink(call *Call, route *api.Route, now time.Duration) (mustAbort bool) {
	if !b.router.links.isCut(route.LeaderId) {
		return false
	}
	if call.partition.cutLeader.matches(route.LeaderId, now) {
		return b.lockHolder != nil && b.lockHolder.YieldLocks(route.LeaderId)
	}
	if b.watchLeader(call); !call.isParked {
		b.probeFollower(call, route, now)
	}
	return false
}
