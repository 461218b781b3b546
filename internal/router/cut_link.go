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
// An overload of either side can delay those without a bound, so a cut also needs the evidence of lost packets.
type linkMonitor struct {
	cutCount atomic.Int32

	mutex    sync.Mutex
	byNodeID map[uint64]*linkState
	// slowRoundTrip is the longest of the recent probes and pings, until slowEndTime.
	slowRoundTrip, slowEndTime time.Duration
}

type linkState struct {
	nodeID           uint64
	isRunning, isCut bool
	// reportTime is that of the last report of a waiting call. None starts the task before nextCheckTime.
	reportTime, nextCheckTime time.Duration
	// reporters holds the partitions whose calls are woken if the link is cut.
	reporters []*partition
}

// recordRoundTripLocked lets half of the slowest round trip renew it, so that a distant node leaves no gaps.
func (m *linkMonitor) recordRoundTripLocked(roundTrip, now time.Duration) {
	if roundTrip >= m.slowRoundTrip/2 || now >= m.slowEndTime {
		m.slowRoundTrip, m.slowEndTime = roundTrip, now+roundTrip+slowRoundTripLifetime
	}
}

func (m *linkMonitor) getPingTimeout(roundTrip time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return minPingTimeout + pingTimeoutRoundTrips*max(m.slowRoundTrip, roundTrip)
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
	if link.reportTime = now; !link.isRunning && now >= link.nextCheckTime {
		link.isRunning = true
		r.platform.Go(func() { r.monitorLink(link) })
	}
	if link.isRunning && !link.isCut && !slices.Contains(link.reporters, p) {
		link.reporters = append(link.reporters, p)
	}
}

// monitorLink runs until the node answers, or no call has waited for cutRetention. A slow answer
// may have waited for the end of a cut, so it counts as a round trip only as far as a second one confirms it.
func (r *Router) monitorLink(link *linkState) {
	roundTrip := r.measureRoundTrip(link, 0)
	if roundTrip >= minPingTimeout/pingsPerTimeout {
		roundTrip = min(roundTrip, r.measureRoundTrip(link, roundTrip))
	}
	now := r.platform.GetMonotonicTime()
	r.links.mutex.Lock()
	defer r.links.mutex.Unlock()
	r.links.recordRoundTripLocked(roundTrip, now)
	link.isRunning, link.nextCheckTime = false, now+probeDelay/2
}

// measureRoundTrip pings a node until it answers, and marks link as cut after the timeout for expectedRoundTrip. It returns 0
// if it gives up. Every second ping uses the connection of the renewals, since an overloaded node may not read the other.
func (r *Router) measureRoundTrip(link *linkState, expectedRoundTrip time.Duration) time.Duration {
	mailbox := r.network.NewMailbox()
	defer mailbox.Close()
	defer r.links.setCut(link, false)
	var previousProgress int64
	// The silence adds up the intervals of the pings, so a pause of this process does not count.
	for pingCount, silence := 0, time.Duration(0); r.isLinkAwaited(link); pingCount++ {
		address, interval := r.cache.getAddress(link.nodeID), r.links.getPingTimeout(expectedRoundTrip)/pingsPerTimeout
		progress := r.network.GetProgress(address)
		if progress > previousProgress {
			silence = 0
		} else if silence.Round(interval) >= pingsPerTimeout*interval && r.network.IsLosingPackets(address) {
			r.links.setCut(link, true)
		}
		previousProgress = progress
		now := r.platform.GetMonotonicTime()
		if address != "" {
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
