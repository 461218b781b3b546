package txn

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/lease"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// A transaction holds its locks for a round trip to its client, and the time in a slow link makes it older
// than its rivals. So a much faster client's waiter preempts it, whatever their ages. Preemption only adds
// aborts to those by age, which therefore still break every deadlock, even if the leaders' estimates differ.
// See journal/bugs/slow-client-wins-every-conflict.md.

const (
	// slowdownFactor is the ratio of two clients' round trips from which the faster one preempts.
	slowdownFactor = 4
	// maxExemptRoundTrip bounds the wait for a transaction that is exempt from preemption,
	// unless that has been rerun for maxPreemptedAge.
	maxExemptRoundTrip = 500 * time.Millisecond
	maxPreemptedAge    = 30 * time.Second
	// rivalVisitInterval is about ten times the cost of reviewing one holder or waiter of a key.
	rivalVisitInterval = 5 * time.Microsecond
)

// clientTiming is what a transaction contributes to the round trip of its session.
type clientTiming struct {
	// responseTime is that of the first response to the latest request, or 0.
	responseTime time.Duration
	// openingAge is the api.TransactionHeader.AgeUs of the request that created the context. It is 0
	// unless that is among the transaction's first requests, and its client reports the age.
	openingAge time.Duration
	// isExempt is set once the transaction has been given a turn despite faster waiters.
	isExempt bool
}

// recordRequest precedes the assignment of call to c.
func (m *clientMonitor) recordRequest(c *transaction, call Call, header *api.TransactionHeader) {
	if c.sequence == 0 && !header.Started {
		c.timing.openingAge = time.Duration(min(max(header.AgeUs, 0), api.MaxTimeout.Microseconds())) * time.Microsecond
		if c.timing.openingAge != 0 && !m.leases.RoundTrips.IsEmpty() {
			m.leases.RoundTrips.LimitInferredDelays(getLeaseKey(header), slowdownFactor*m.getTransitTime(c))
		}
	}
	if header.Sequence != c.sequence {
		m.recordDelayAfterResponse(c, call)
	}
	m.leases.RoundTrips.RecordReport(getLeaseKey(header), time.Duration(header.LinkRoundTripMs)*time.Millisecond, m.leader.Loop.Now())
}

// recordDelayAfterResponse takes the call that follows a response to c. A pause of the application also
// delays it, so the delay counts as a round trip only if the transaction's first request was late as well,
// and so was the session's latest one.
func (m *clientMonitor) recordDelayAfterResponse(c *transaction, call Call) {
	if delay := call.GetArrivalTime() - c.timing.responseTime; c.timing.responseTime != 0 && delay >= 0 {
		if delay >= lease.MinRoundTrip && slowdownFactor*m.getTransitTime(c) >= delay {
			m.leases.RoundTrips.InferRoundTrip(c.leaseKey, delay, m.leader.Loop.Now())
		} else {
			m.leases.RoundTrips.RecordDelay(c.leaseKey, delay, false, m.leader.Loop.Now())
		}
	}
	c.timing.responseTime = 0
}

// recordPendingDelay samples a context whose first request was late, and which has since been idle or
// waiting. A congested link can otherwise take many seconds to deliver the first samples.
func (m *clientMonitor) recordPendingDelay(c *transaction) {
	now := m.leader.Loop.Now()
	pendingTime := now - c.timeline.phaseStartTime
	if !c.isOpen() || c.hasCommitCall() || pendingTime < lease.MinRoundTrip || now-c.creationTime > api.IdleTimeout {
		return
	}
	if delay := min(pendingTime, m.getTransitTime(c)); delay >= lease.MinRoundTrip && delay > m.getRoundTrip(c) {
		m.leases.RoundTrips.InferRoundTrip(c.leaseKey, delay, now)
	}
}

// getTransitTime returns the time from the sending of the first request of c to its arrival, or 0 if that is
// unknown. It includes the offset of the client's clock, and is therefore never the only evidence.
func (m *clientMonitor) getTransitTime(c *transaction) time.Duration {
	if c.timing.openingAge == 0 {
		return 0
	}
	return m.getMaxTransitTime(c)
}

// getMaxTransitTime includes the time before the first request of c if its client reports no age.
func (m *clientMonitor) getMaxTransitTime(c *transaction) time.Duration {
	age := min(max(time.Duration(m.leader.GetClampedTime()-c.ID.StartTime()), 0), api.MaxTimeout)
	return age - (m.leader.Loop.Now() - c.creationTime) - c.timing.openingAge - c.timeline.durations[phaseQueue]
}

// recordFinish precedes the execution of call, which is an api.Finish for c. c may be nil. A client sends a
// committed outcome without a pause, but that of a large commit has waited for the other participants' work.
// Any other may have waited for their locks or leaders, so it counts only if the first request was late as well.
func (m *clientMonitor) recordFinish(c *transaction, call Call) {
	if c == nil || call.GetClient() == "" {
		return
	}
	switch delay := call.GetArrivalTime() - c.timeline.phaseStartTime; {
	case c.state == stateAborted:
		m.recordDelayAfterResponse(c, call)
	case c.IsPrepared() && delay >= 0 && call.GetRequest().GetFinish().Outcome.IsCommitted():
		isRoundTrip := delay >= lease.MinRoundTrip && len(c.record.Participants) == 2 && c.spilledBytes == 0 &&
			len(m.leader.Partition.Prepared.Get(c.ID).Record.Writes) < minPacedWriteCount && slowdownFactor*m.getMaxTransitTime(c) >= delay
		m.leases.RoundTrips.RecordDelay(c.leaseKey, delay, isRoundTrip, m.leader.Loop.Now())
	}
}

func (m *clientMonitor) getRoundTrip(c *transaction) time.Duration {
	return m.leases.RoundTrips.GetRoundTrip(c.leaseKey)
}

// preemptSlowClients aborts the holders and waiters of the lock that c waits for whose clients are much
// slower than that of its fastest waiter.
func (w *wounder) preemptSlowClients(c *transaction) {
	if w.clients.leases.RoundTrips.IsEmpty() || !c.IsWaiting() || !c.IsLinked() {
		return
	}
	queue, now := c.wait.queue, w.leader.Loop.Now()
	var holders, waiters []*transaction
	switch {
	case queue == nil:
		holders, waiters = w.listWoundCandidates(c), []*transaction{c}
	case now < queue.preemptionTime:
		return
	default:
		holders, waiters = w.listBlockers(c), slices.DeleteFunc(w.locks.ListWaiters(queue.key), func(waiter *transaction) bool { return !waiter.IsLinked() })
		queue.preemptionTime = now + time.Duration(len(holders)+len(waiters))*rivalVisitInterval
	}
	minRoundTrip := api.MaxTimeout
	for _, waiter := range waiters {
		minRoundTrip = min(minRoundTrip, max(w.clients.getRoundTrip(waiter), lease.MinRoundTrip))
	}
	for _, holder := range holders {
		// A commit that is executing, or was prepared a moment ago, needs no further round trip.
		mayBlock := holder.isOpen() && (!holder.hasCommitCall() || holder.IsWaiting()) || holder.IsPrepared() && now-holder.timeline.phaseStartTime >= woundDelay
		if mayBlock && w.decidePreemption(holder, minRoundTrip, queue) {
			w.woundHolder(holder)
		}
	}
	for _, waiter := range waiters {
		if queue != nil && waiter.IsWaiting() && !waiter.hasCommitCall() && w.decidePreemption(waiter, minRoundTrip, queue) {
			delay := min(w.clients.getRoundTrip(waiter), maxRerunQueueWait)
			isRerun := service.GetHeader(waiter.call.GetRequest()).RerunTimeoutMs != 0
			w.refuseWaiter(waiter, &api.BusyKey{Key: queue.key, RetryAfterMs: api.ConvertToMilliseconds(delay), RerunScheduled: isRerun})
		}
	}
}

// decidePreemption reports whether c must yield to a waiter with minRoundTrip. So that a distant client
// does not starve, one transaction per slowdownFactor round trips is exempt on each key. queue is nil for a range.
func (w *wounder) decidePreemption(c *transaction, minRoundTrip time.Duration, queue *keyQueue) (mustYield bool) {
	roundTrip, now := w.clients.getRoundTrip(c), w.leader.Loop.Now()
	switch {
	case roundTrip <= slowdownFactor*minRoundTrip:
		return false
	case roundTrip > maxExemptRoundTrip && c.Priority > w.leader.GetClampedTime()-int64(maxPreemptedAge):
		return true
	case c.timing.isExempt || queue == nil:
		return false
	case now < queue.exemptionTime:
		return true
	}
	c.timing.isExempt, queue.exemptionTime = true, now+slowdownFactor*roundTrip
	return false
}

func (c *transaction) hasCommitCall() bool {
	return c.call != nil && c.call.GetRequest().GetCommit() != nil
}
