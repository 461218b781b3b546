package partition

import (
	"cmp"
	"slices"
	"sort"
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
	// maxGrantInterval is how long a full window grants nothing. A loop that has no room for
	// that long is stalled, or executes what has accumulated in a stall.
	maxGrantInterval = smoothingFactor * targetLoopDelay
	// burstFactor is the number of requests beyond the window, in units of
	// Settings.MinPermitCount, that clients may send before they learn that it is full.
	burstFactor = 16
	// maxPendingAcquireCount bounds one connection's requests in each queue of a loop. It is twice
	// what the Go client has pending.
	maxPendingAcquireCount = 16
)

// acquireSource is one connection's part of the fresh or of the stale queue.
type acquireSource struct {
	connection env.Sender
	isStale    bool
}

func getAcquireSource(c *call) acquireSource {
	return acquireSource{c.getConnection(), c.request.GetAcquirePermits().GetStale()}
}

// sourceState describes the queued requests of one acquireSource. callCount is the count of the latest.
type sourceState struct{ pendingCount, lastRound, callCount int }

// queuedAcquire is an AcquirePermits in a queue. A connection has at most one in each round, so
// connections take turns however many requests they send.
type queuedAcquire struct {
	*call
	round int
}

// permitWindow bounds the work in progress on one event loop. See journal/admission.md.
//
// That work is the queued and parked requests, the unapplied proposals and the unused grants, so a slow
// processor, log, follower or apply fills the window alike. Idle transactions and lock waiters
// are none of these. By Little's law, a window of what the loop completes in targetLoopDelay
// holds the queue delay at that target.
type permitWindow struct {
	loop      *eventloop.Loop
	metrics   *metrics.Counters
	minSize   int
	loopCount int

	// queuedCount is the number of requests that the loop has yet to handle. It alone is
	// used outside the loop.
	queuedCount atomic.Int64
	// proposalCount is the number of proposals that are not yet applied.
	proposalCount int
	// parkedCount is the number of requests with a granted permit that wait for the end of a switch.
	parkedCount int
	// grantCount decays with the target delay, since a client need not use its grants.
	// completedCount, of requests and proposals, decays smoothingFactor times slower.
	grantCount, completedCount float64
	decayTime                  time.Duration
	// minLatencies are those of the proposals in the current and the previous period.
	minLatencies  [2]time.Duration
	periodEndTime time.Duration

	// requests and staleRequests hold the unanswered AcquirePermits, by round and then by age.
	requests, staleRequests []queuedAcquire
	// sources holds those that have a queued request.
	sources map[acquireSource]sourceState
	// grantTime is when requests was last served or empty.
	grantTime time.Duration
	hasTimer  bool
	// roomTime is when the window last had room, and applyTime when a proposal was last applied.
	roomTime, applyTime time.Duration
	overload            overloadDetector
	backlog             permitBacklog
	// shortQueueTime is when hasLongQueue was last false.
	shortQueueTime time.Duration
	// waitingCount is the number of fresh calls that requests stands for.
	waitingCount int
	clients      clientCounter
	usage        grantUsage

	// isSaturated is set if the last turn left no free permit. saturatedTime sums the time after such turns.
	isSaturated   bool
	saturatedTime time.Duration
	saturation    metrics.RateMeter
}

func (w *permitWindow) getTargetDelay() time.Duration {
	return targetLoopDelay + min(w.minLatencies[0], w.minLatencies[1])
}

func (w *permitWindow) getSize() int {
	return w.minSize + int(w.completedCount/smoothingFactor)
}

// getFreeCount returns a negative number if the window is exceeded.
func (w *permitWindow) getFreeCount() int {
	return w.getSize() - int(w.queuedCount.Load()) - w.proposalCount - w.parkedCount - int(w.grantCount)
}

// isOverloaded reports whether the loop refuses request, if that is new work. A client that cannot
// ask for permits gets no advantage over those that wait for one.
func (w *permitWindow) isOverloaded(request *api.Request) bool {
	freeCount := w.getFreeCount()
	isFull := freeCount <= -burstFactor*w.minSize || freeCount <= 0 && len(w.requests) > 0 && request.Permit == api.Permit_PERMIT_UNSPECIFIED
	return isFull && request.IsUngranted()
}

// recordDequeue must follow each increment of queuedCount, on the loop.
func (w *permitWindow) recordDequeue(request *api.Request) {
	w.queuedCount.Add(-1)
	if request.Permit == api.Permit_PERMIT_GRANTED {
		w.grantCount = max(w.grantCount-1, 0)
	}
	if !w.isOverloaded(request) {
		if w.completedCount++; request.HasPermit() {
			w.backlog.permitRate += 1 / (smoothingFactor * w.getTargetDelay().Seconds())
		}
	}
}

// addParkedCall takes a call that the pause of a switch parks. The loop is idle meanwhile, and would
// otherwise grant a backlog for the successor. Only a granted permit counts, so that below the
// capacity a pause does not delay the loop's other partitions.
func (w *permitWindow) addParkedCall(c *call) {
	if c.request.Permit == api.Permit_PERMIT_GRANTED {
		c.isCountedAsParked = true
		w.parkedCount++
	}
}

// removeParkedCall takes any call that is executed or answered.
func (w *permitWindow) removeParkedCall(c *call) {
	if c.isCountedAsParked {
		c.isCountedAsParked = false
		w.parkedCount--
	}
}

func (w *permitWindow) recordApply(proposalTime time.Duration) {
	now := w.loop.Now()
	if now >= w.periodEndTime {
		w.periodEndTime, w.minLatencies = now+baseLatencyPeriod, [2]time.Duration{maxBaseLatency, cmp.Or(w.minLatencies[0], maxBaseLatency)}
	}
	w.minLatencies[0] = min(w.minLatencies[0], now-proposalTime)
	if now-proposalTime >= minStallLatency {
		w.recordStall(proposalTime)
	}
	w.proposalCount--
	w.applyTime = now
	w.completedCount++
}

// recordStall takes a stall, of this or another node, that began after startTime. The clients of a
// long queue can cause one by their load alone, which does not count.
func (w *permitWindow) recordStall(startTime time.Duration) {
	if !w.hasLongQueue() || startTime <= w.shortQueueTime {
		w.backlog.recordPause(w.loop.Now(), true)
	}
}

func (w *permitWindow) hasLongQueue() bool { return len(w.requests) > w.minSize }

// describeWindow tells a client how many permits it may assume. All clients may use theirs at once.
func (w *permitWindow) describeWindow(response *api.Response) {
	response.LoopCount, response.HasLongPermitQueue = uint32(w.loopCount), w.hasLongQueue()
	response.HasLastingOverload = w.overload.isLasting
	if freeCount := w.getFreeCount(); len(w.requests) == 0 && freeCount > 0 {
		response.FreePermitCount = uint32(min(freeCount, max((freeCount+burstFactor*w.minSize)/w.clients.getCount(), 1)))
	}
}

// handleAcquire only describes the window if the count is 0, and ignores a request that gets no response.
func (w *permitWindow) handleAcquire(c *call) {
	acquire := c.request.GetAcquirePermits()
	if c.request.Id == 0 || acquire.GetCount() == 0 {
		c.Respond(&api.Response{})
		return
	}
	c.arrivalTime = w.loop.Now()
	w.metrics.Add(metrics.RequestsShed, int64(acquire.GetRefusedCount()))
	if !w.throttleAcquire(c) {
		w.queueAcquire(c)
	}
}

// queueAcquire grants nothing to a request that exceeds maxPendingAcquireCount.
func (w *permitWindow) queueAcquire(c *call) {
	if w.sources[getAcquireSource(c)].pendingCount >= maxPendingAcquireCount {
		c.Respond(&api.Response{})
		return
	}
	acquire := c.request.GetAcquirePermits()
	if acquire.GetStale() {
		w.insertRequest(&w.staleRequests, c)
		return
	}
	if len(w.requests) == 0 {
		w.grantTime = w.loop.Now()
	}
	w.insertRequest(&w.requests, c)
	w.waitingCount += int(acquire.GetCount())
}

// insertRequest adds c to the first round after the current one that lacks its connection.
func (w *permitWindow) insertRequest(requests *[]queuedAcquire, c *call) {
	if w.sources == nil {
		w.sources = map[acquireSource]sourceState{}
	}
	source, queue := getAcquireSource(c), *requests
	state := w.sources[source]
	if len(queue) > 0 {
		state.lastRound = max(state.lastRound, queue[0].round)
	}
	round := state.lastRound + 1
	callCount := int(c.request.GetAcquirePermits().GetCount())
	w.sources[source] = sourceState{state.pendingCount + 1, round, callCount}
	w.backlog.addCalls(source, callCount-state.callCount)
	*requests = slices.Insert(queue, sort.Search(len(queue), func(index int) bool { return queue[index].round > round }), queuedAcquire{c, round})
}

// grantPermits runs at the end of each turn. Stale calls without precedence get only the
// lowest quarter of the window, so that they delay no others.
func (w *permitWindow) grantPermits() {
	now := w.loop.Now()
	w.recordSaturation(now - w.decayTime)
	elapsed := float64(now-w.decayTime) / float64(w.getTargetDelay())
	w.completedCount /= 1 + elapsed/smoothingFactor
	w.backlog.permitRate /= 1 + elapsed/smoothingFactor
	w.grantCount /= 1 + elapsed
	w.decayTime = now
	if w.getFreeCount() > 0 {
		w.roomTime = now
	}
	// The permits of a long queue's clients can keep the window exceeded while the loop makes progress.
	isStalled := now-w.roomTime > maxGrantInterval && (!w.hasLongQueue() || now-w.applyTime > maxGrantInterval)
	if !w.hasLongQueue() {
		w.shortQueueTime = now
	}
	w.backlog.recordTurn(now, isStalled)
	w.overload.recordTurn(now, w.waitingCount > w.getSize(), isStalled, &w.backlog)
	if len(w.requests)+len(w.staleRequests) == 0 {
		return
	}
	if w.backlog.hasPrecedence() && !w.overload.isLasting && !w.hasLongQueue() && w.getFreeCount() > 0 && w.backlog.takeStaleTurn() {
		w.serveRequests(&w.staleRequests, w.getFreeCount(), api.MaxPermitRequestDelay)
	}
	freeCount, previousCount := w.getFreeCount(), len(w.requests)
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
	w.serveRequests(&w.staleRequests, w.getFreeCount()-w.getSize()*3/4, staleTimeout)
	if !w.hasTimer {
		// Grants decay without any event.
		w.hasTimer = true
		w.loop.After(targetLoopDelay/2, func() { w.hasTimer = false })
	}
}

// serveRequests divides freeCount permits among the oldest of requests. One that has waited for
// timeout is answered without any.
//
// The count of a request in a long queue is out of date, so its client gets minGrantCount
// permits, also for its next calls. The window counts those only when they are used.
func (w *permitWindow) serveRequests(requests *[]queuedAcquire, freeCount int, timeout time.Duration) {
	share, answeredCount := max(freeCount/max(len(*requests), 1), minGrantCount), 0
	for _, c := range *requests {
		if freeCount <= 0 && w.loop.Now()-c.arrivalTime < timeout {
			break
		}
		acquire := c.request.GetAcquirePermits()
		if !acquire.GetStale() {
			w.waitingCount -= int(acquire.GetCount())
		}
		switch {
		case w.throttleAcquire(c.call):
		case freeCount <= 0:
			c.Respond(&api.Response{})
		default:
			count := min(share, int(acquire.GetCount()))
			freeCount -= count
			if w.grantCount += float64(count); w.hasLongQueue() {
				count = max(count, minGrantCount)
			}
			w.usage.recordGrant(c.getConnection(), w.hasLongQueue() && !w.clients.hasConnection(c.getConnection()), w.loop.Now())
			c.Respond(&api.Response{GrantedPermitCount: uint32(count)})
		}
		answeredCount++
		source := getAcquireSource(c.call)
		if state := w.sources[source]; state.pendingCount > 1 {
			w.sources[source] = sourceState{state.pendingCount - 1, state.lastRound, state.callCount}
		} else {
			w.backlog.addCalls(source, -state.callCount)
			delete(w.sources, source)
		}
	}
	*requests = slices.Delete(*requests, 0, answeredCount)
}

// recordSaturation takes the time since the previous turn.
func (w *permitWindow) recordSaturation(elapsed time.Duration) {
	if w.isSaturated {
		// Grants decay without a turn, so a longer pause does not show a full window.
		elapsed = min(elapsed, maxGrantInterval)
		w.saturatedTime += elapsed
		w.metrics.Add(metrics.SaturatedMicroseconds, elapsed.Microseconds())
	}
	w.isSaturated = len(w.requests) > 0 || w.getFreeCount() <= 0
	w.saturation.Observe(float64(w.saturatedTime), w.loop.Now())
}

// getSaturation returns the share of the last seconds without a free permit.
func (w *permitWindow) getSaturation() float64 {
	return min(w.saturation.GetRate(float64(w.saturatedTime), w.loop.Now())/float64(time.Second), 1)
}
