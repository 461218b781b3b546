package admission

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

const (
	// targetLoopDelay is how long a request or a proposal waits on a saturated loop, beyond the
	// base latency of replication. It holds several turns, so the loop never runs out of work.
	targetLoopDelay = 10 * time.Millisecond
	// smoothingFactor is the number of target delays over which completions are averaged.
	smoothingFactor = 10
	// The base latency is the lowest of one or two baseLatencyPeriods. A lasting queue
	// raises it, so maxBaseLatency keeps a payment below a second.
	baseLatencyPeriod = time.Minute
	maxBaseLatency    = 100 * time.Millisecond
	// minGrantCount spreads the cost of an AcquirePermits, a tenth of a payment's, over several.
	minGrantCount = 4
	// rotationInterval is the number of used permits of which one goes to the next waiting client. The
	// others return to their users, so only one payment in that many needs an AcquirePermits.
	rotationInterval = 16
	// longQueueExcessFactor is the number of windows by which the window is exceeded before it renews
	// no permits, while many clients wait or follow a stall. Each withheld one then costs an AcquirePermits.
	longQueueExcessFactor = 3
	// sharedDuration is how long batch work and status queries are paced after a normal call.
	sharedDuration = time.Second
	// maxGrantInterval is how long a full window grants nothing. A loop that has no room for
	// that long is stalled, or executes what has accumulated in a stall.
	maxGrantInterval = smoothingFactor * targetLoopDelay
	// burstFactor is the number of requests beyond the window, in units of
	// Settings.MinPermitCount, that clients may send before they learn that it is full.
	burstFactor = 16
	// maxQueueDelay also bounds that while many clients wait. A longer queue would commit too late, and
	// each of its clients would send renewals (from 750 ms), probes and resends. A shorter one wastes time on refusals.
	maxQueueDelay = 700 * time.Millisecond
	// assumedFactor is the part of that which the loop divides among its clients. Each gets at least one permit.
	assumedFactor = 2
)

// Window bounds the work in progress on one event loop.
//
// That work is the queued and parked requests, the unapplied proposals and the unused grants, so a slow
// processor, log, follower or apply fills the window alike. Idle transactions and lock waiters
// are none of these. By Little's law, a window of what the loop completes in targetLoopDelay
// holds the queue delay at that target.
type Window struct {
	loop      *eventloop.Loop
	metrics   *metrics.Counters
	minSize   int
	loopCount int

	// queuedCount is the number of requests that the loop has yet to handle. It alone is
	// used outside the loop.
	queuedCount atomic.Int64
	// proposalCount is the number of proposals that are not yet applied.
	proposalCount int
	// parkedCount is the number of requests with a granted permit that wait for the end of a switch or a takeover.
	parkedCount int
	// grantCount decays with the target delay, since a client need not use its grants.
	// completedCount, of requests and proposals, decays smoothingFactor times slower.
	grantCount, completedCount float64
	decayTime                  time.Duration
	// minLatencies are those of the proposals in the current and the previous period.
	minLatencies  [2]time.Duration
	periodEndTime time.Duration

	// These hold the unanswered AcquirePermits, by round and then by age.
	requests, staleRequests, batchRequests []acquireRequest
	singles                                singleQueue
	batch                                  batchPacer
	statuses                               statusQueue
	// sharedEndTime is sharedDuration after the last request to a user partition with a normal permit.
	sharedEndTime time.Duration
	// sources holds those that have a queued request.
	sources map[acquireSource]sourceState
	// grantTime is when requests was last served or empty.
	grantTime time.Duration
	hasTimer  bool
	// expiryTime is the time up to which takeExpiry has allowed answers.
	expiryTime time.Duration
	// roomTime is when the window last had room, and applyTime when a proposal was last applied.
	roomTime, applyTime time.Duration
	overload            overloadDetector
	backlog             permitBacklog
	// shortQueueTime is when hasLongQueue was last false.
	shortQueueTime time.Duration
	// waitingCount is the number of fresh calls that requests stands for.
	waitingCount int
	renewalCount int
	clients      clientCounter
	usage        grantUsage

	// isSaturated is set if the last turn left no free permit. saturatedTime sums the time after such turns.
	isSaturated   bool
	saturatedTime time.Duration
	saturation    metrics.RateMeter
}

// NewWindow returns the window of loop, which is one of a node's loopCount. minSize is its size
// while the loop is idle.
func NewWindow(loop *eventloop.Loop, counters *metrics.Counters, minSize, loopCount int) *Window {
	return &Window{loop: loop, metrics: counters, minSize: minSize, loopCount: loopCount, sources: map[acquireSource]sourceState{}}
}

func (w *Window) getTargetDelay() time.Duration {
	return targetLoopDelay + min(w.minLatencies[0], w.minLatencies[1])
}

// hasManyClients reports whether one permit for each client exceeds the window of an idle loop.
func (w *Window) hasManyClients() bool { return w.clients.getCount() > w.minSize }

// getRateIncrement returns what one event adds to a smoothed rate per second.
func (w *Window) getRateIncrement() float64 {
	return 1 / (smoothingFactor * w.getTargetDelay().Seconds())
}

func (w *Window) getSize() int {
	return w.minSize + int(w.completedCount/smoothingFactor)
}

// getFreeCount returns a negative number if the window is exceeded.
func (w *Window) getFreeCount() int { return w.getStrictFreeCount() + w.GetSingleCount() }

// getStrictFreeCount is getFreeCount without the capacity of the singleQueue.
func (w *Window) getStrictFreeCount() int {
	return w.getSize() - int(w.queuedCount.Load()) - w.proposalCount - w.parkedCount - int(w.grantCount)
}

// getSpareCount returns the free part of the lowest quarter of the window, which delays no other call.
func (w *Window) getSpareCount() int { return w.getStrictFreeCount() - w.getSize()*3/4 }

func (w *Window) isShared() bool { return w.loop.Now() < w.sharedEndTime }

// getShareInterval returns the time in which the loop serves permitCount permits, up to maxGrantInterval.
func (w *Window) getShareInterval(permitCount float64) time.Duration {
	return time.Duration(min(permitCount/w.backlog.permitRate, maxGrantInterval.Seconds()) * float64(time.Second))
}

// IsOverloaded reports whether the loop refuses request, if that is new work. A client that cannot
// ask for permits gets no advantage over those that wait for one.
func (w *Window) IsOverloaded(request *api.Request) bool {
	freeCount := w.getFreeCount()
	isFull := w.getStrictFreeCount() <= -burstFactor*w.minSize-2*w.singles.getCapacity() || freeCount <= 0 && len(w.requests) > 0 && request.Permit == api.Permit_PERMIT_UNSPECIFIED
	isFull = isFull || freeCount <= 0 && w.hasLongQueue() && w.loop.GetQueueDelay() > maxQueueDelay
	// The controller needs the metadata partition to end an overload, or to replace a dead node.
	return isFull && request.IsUngranted() && request.PartitionId != api.MetadataPartitionID
}

// AdmitRequest reports whether a leader may execute request. client is nil for the request of
// another partition, which is never refused.
func (w *Window) AdmitRequest(request *api.Request, client env.Sender) bool {
	if request.IsBatch {
		w.batch.recordRequest(request, w.loop.Now())
	} else if request.HasPermit() {
		if request.PartitionId != api.MetadataPartitionID {
			w.sharedEndTime = w.loop.Now() + sharedDuration
		}
		w.clients.recordCall(env.GetConnection(client), w.loop.Now())
	}
	return client == nil || !w.IsOverloaded(request)
}

// RecordEnqueue counts a request that is queued for the loop. It is safe for concurrent use.
func (w *Window) RecordEnqueue(request *api.Request) {
	if w.queuedCount.Add(1); request.IsSingle {
		w.singles.length.Add(1)
	}
}

// RecordDequeue must follow each RecordEnqueue.
func (w *Window) RecordDequeue(request *api.Request) {
	if w.queuedCount.Add(-1); request.IsSingle {
		w.singles.length.Add(-1)
		w.singles.rate += w.getRateIncrement()
	}
	if request.Permit == api.Permit_PERMIT_GRANTED {
		w.grantCount = max(w.grantCount-1, 0)
	}
	if !w.IsOverloaded(request) {
		if w.completedCount++; request.HasPermit() {
			w.backlog.permitRate += w.getRateIncrement()
		}
	}
}

// ParkedSlot is one request's part of the window while a leader parks it.
type ParkedSlot struct{ isHeld bool }

// HoldParkedSlot takes a request that a switch or a takeover parks. The loop is idle meanwhile, and would
// otherwise grant a whole backlog at once. Only a granted permit counts, so that below the
// capacity a pause does not delay the loop's other partitions.
func (w *Window) HoldParkedSlot(slot *ParkedSlot, request *api.Request) {
	if request.Permit == api.Permit_PERMIT_GRANTED {
		slot.isHeld = true
		w.parkedCount++
	}
}

// ReleaseParkedSlot takes the slot of any request that is executed or answered.
func (w *Window) ReleaseParkedSlot(slot *ParkedSlot) {
	if slot.isHeld {
		slot.isHeld = false
		w.parkedCount--
	}
}

// RecordProposal counts a proposal until its RecordApply or DiscardProposals.
func (w *Window) RecordProposal() { w.proposalCount++ }

// DiscardProposals takes the count of unapplied proposals of a leader whose term has ended.
func (w *Window) DiscardProposals(count int) { w.proposalCount -= count }

// GetProposalCount returns the number of unapplied proposals of all the loop's leaders.
func (w *Window) GetProposalCount() int { return w.proposalCount }

// RecordApply ends a proposal that was made at proposalTime.
func (w *Window) RecordApply(proposalTime time.Duration) {
	now := w.loop.Now()
	if now >= w.periodEndTime {
		w.periodEndTime, w.minLatencies = now+baseLatencyPeriod, [2]time.Duration{maxBaseLatency, cmp.Or(w.minLatencies[0], maxBaseLatency)}
	}
	w.minLatencies[0] = min(w.minLatencies[0], now-proposalTime)
	if now-proposalTime >= minStallLatency {
		w.RecordStall(proposalTime)
	}
	w.proposalCount--
	w.applyTime = now
	w.completedCount++
}

// RecordStall takes a stall, of this or another node, that began after startTime. The clients of a
// long queue can cause one by their load alone, which does not count.
func (w *Window) RecordStall(startTime time.Duration) {
	if !w.hasLongQueue() || startTime <= w.shortQueueTime {
		w.backlog.recordStall(startTime, w.loop.Now())
	}
}

// RecordTakeover takes the end of a planned switch or, with isUnplanned, of a failover.
func (w *Window) RecordTakeover(isUnplanned bool) {
	if now := w.loop.Now(); isUnplanned {
		w.backlog.recordStall(now, now)
	} else {
		w.backlog.recordPause(now, false)
	}
}

// hasSparseStallBacklog reports whether a stall has left many clients with about one waiting call each.
// A permit that is taken from one of them passes no load to another, and costs an AcquirePermits later.
func (w *Window) hasSparseStallBacklog() bool {
	return w.hasManyClients() && w.singles.followsStall && !w.overload.isLasting && 2*w.waitingCount <= 3*len(w.requests)
}

func (w *Window) hasLongQueue() bool { return len(w.requests) > w.minSize }

// DescribeWindow tells the client of request how many permits it may assume. All clients may use theirs at once.
func (w *Window) DescribeWindow(request *api.Request, response *api.Response) {
	response.LoopCount, response.HasLongPermitQueue = uint32(w.loopCount), w.hasLongQueue()
	response.HasLastingOverload, response.HasRequestQueue = w.HasLastingOverload(), w.singles.isReported && w.singles.followsStall
	if freeCount := w.getFreeCount(); len(w.requests) == 0 && freeCount > 0 {
		response.FreePermitCount = uint32(min(freeCount, max((freeCount+assumedFactor*w.minSize)/w.clients.getCount(), 1)))
	} else if request.HasPermit() && w.renewPermit(request.Permit) {
		response.FreePermitCount = 1
	}
}

// renewPermit reports whether a client gets back the permit that it has used, although the window is full.
func (w *Window) renewPermit(permit api.Permit) (isRenewed bool) {
	maxExcess := w.getSize()
	if w.hasLongQueue() || w.hasManyClients() && w.singles.followsStall {
		maxExcess *= longQueueExcessFactor
	}
	// Grants must stop before renewals do, or every call would need one.
	if capacity := w.singles.getCapacity(); w.singles.followsStall {
		maxExcess += capacity
	} else {
		maxExcess = max(maxExcess, w.getSize()+capacity)
	}
	if w.getStrictFreeCount()+int(w.grantCount) <= -maxExcess {
		return false
	}
	// Many clients would each send an AcquirePermits, which takes more than the capacity that is spare.
	if len(w.staleRequests) > 0 && w.hasStalePrecedence() && !w.hasManyClients() {
		return false
	}
	if permit == api.Permit_PERMIT_BORROWED || w.hasSparseStallBacklog() {
		return true
	}
	w.renewalCount++
	return len(w.requests) == 0 || w.renewalCount%rotationInterval != 0
}

func (w *Window) hasStalePrecedence() bool { return w.backlog.hasPrecedence() && !w.overload.isLasting }

// GrantPermits runs at the end of each turn.
func (w *Window) GrantPermits() {
	now := w.loop.Now()
	w.recordSaturation(now - w.decayTime)
	elapsed := float64(now-w.decayTime) / float64(w.getTargetDelay())
	w.completedCount /= 1 + elapsed/smoothingFactor
	w.backlog.permitRate /= 1 + elapsed/smoothingFactor
	w.backlog.peakRate /= 1 + float64(now-w.decayTime)/float64(peakRateDecayTime)
	w.backlog.staleRate /= 1 + elapsed/smoothingFactor
	w.grantCount /= 1 + elapsed
	w.singles.rate /= 1 + elapsed/smoothingFactor
	w.decayTime = now
	w.updateSingleQueue(now)
	if w.getFreeCount() > 0 {
		w.roomTime = now
	}
	// The permits of a long queue's clients can keep the window exceeded while the loop makes progress.
	isStalled := now-w.roomTime > maxGrantInterval && (!w.hasLongQueue() || now-w.applyTime > maxGrantInterval)
	if !w.hasLongQueue() {
		w.shortQueueTime = now
	}
	// The clients of a long queue do not report their stale calls.
	hasStaleCalls := w.backlog.staleCount > 0 || w.hasLongQueue() && now-w.requests[0].arrivalTime >= maxStaleInterval/2
	w.backlog.recordTurn(now, isStalled, hasStaleCalls)
	w.overload.recordTurn(now, w.waitingCount > w.getSize() || w.backlog.isStarved(), isStalled, hasStaleCalls, &w.backlog)
	if len(w.requests)+len(w.staleRequests)+len(w.batchRequests)+int(w.statuses.length.Load()) == 0 {
		return
	}
	if w.hasStalePrecedence() && w.getFreeCount() > 0 && w.backlog.takeStaleTurn() {
		w.serveRequests(&w.staleRequests, w.getFreeCount(), api.MaxPermitRequestDelay)
	}
	freeCount, previousCount := w.getFreeCount(), len(w.requests)
	if w.hasSparseStallBacklog() {
		// Renewals exceed the window, so the clients without a permit would get none.
		freeCount += max(w.getSize()-w.GetSingleCount(), 0)
	} else if w.hasLongQueue() {
		// Each grant then starts a series of renewals, whose load arrives later. So the present load counts twice.
		freeCount -= w.getSize() - freeCount - int(w.grantCount)
	}
	if now-w.grantTime >= maxGrantInterval {
		// Started transactions alone can fill the window, and must not stop all others.
		freeCount = max(freeCount, 1)
	}
	if w.serveRequests(&w.requests, freeCount, api.MaxPermitRequestDelay); len(w.requests) < previousCount {
		w.grantTime = now
	}
	staleTimeout := api.MaxPermitRequestDelay
	if w.overload.isLasting {
		staleTimeout = maxGrantInterval
	}
	spareCount := w.getSpareCount()
	if w.backlog.followsStall() && !w.overload.isLasting {
		// Below the capacity, fresh calls alone can take more than a quarter of a window that has grown.
		spareCount += (w.getSize() - w.minSize) * 3 / 4
	}
	w.serveRequests(&w.staleRequests, spareCount, staleTimeout)
	if len(w.batchRequests) > 0 {
		w.serveRequests(&w.batchRequests, w.takeBatchPermits(now), api.MaxPermitRequestDelay)
	}
	w.releaseStatuses(now)
	if !w.hasTimer && w.queuedCount.Load() == 0 {
		// Grants decay without any event. A queued request causes another turn anyway.
		w.hasTimer = true
		w.loop.After(targetLoopDelay/2, func() { w.hasTimer = false })
	}
}

// recordSaturation takes the time since the previous turn.
func (w *Window) recordSaturation(elapsed time.Duration) {
	if w.isSaturated {
		// Grants decay without a turn, so a longer pause does not show a full window.
		elapsed = min(elapsed, maxGrantInterval)
		w.saturatedTime += elapsed
		w.metrics.Add(metrics.SaturatedMicroseconds, elapsed.Microseconds())
	}
	w.isSaturated = len(w.requests) > 0 || w.getFreeCount() <= 0
	w.saturation.Observe(float64(w.saturatedTime), w.loop.Now())
}

// GetSaturation returns the share of the last seconds without a free permit.
func (w *Window) GetSaturation() float64 {
	return min(w.saturation.GetRate(float64(w.saturatedTime), w.loop.Now())/float64(time.Second), 1)
}
