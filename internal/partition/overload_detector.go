package partition

import (
	"time"

	"github.com/handoffdb/handoffdb/internal/txn"
)

const (
	// overloadDuration is how long fresh calls must exclude stale ones before an overload is lasting.
	// The calls of a burst are all stale sooner.
	overloadDuration = 1500 * time.Millisecond
	// A proposal that takes minStallLatency shows a stall of replication.
	// catchUpDuration then replaces overloadDuration until the backlog is gone, since the loop
	// lacks capacity until its followers have caught up and taken their leaders back.
	minStallLatency = 250 * time.Millisecond
	catchUpDuration = 15 * time.Second
	// trendPeriod is the unit of time that does not count towards catchUpDuration if the backlog shrinks.
	trendPeriod = time.Second
	// recoveryFactor is how many times faster time without saturation undoes that duration.
	recoveryFactor = 4
)

// overloadDetector tells a lasting overload, in which clients refuse their stale calls, from a
// finite backlog. A client cannot: it sees neither stalls nor the calls of other clients.
type overloadDetector struct {
	// A saturation and a backlog last until these times, which cover the time between a client's requests.
	saturationEndTime, backlogEndTime time.Duration
	updateTime                        time.Duration
	// starvedDuration is from 0 to getStarvationLimit. isLasting changes at those two values.
	starvedDuration time.Duration
	isLasting       bool
	// isCatchingUp is set from a stall of replication until no backlog remains.
	isCatchingUp bool
	// staleCount is the longest stale queue of a client in the period until periodEndTime, and
	// previousStaleCount that of the period before. isShrinking is set if that was shorter than its predecessor.
	staleCount, previousStaleCount uint32
	periodEndTime                  time.Duration
	isShrinking                    bool
}

// recordStaleQueue takes the number of stale calls that a client has reported.
func (d *overloadDetector) recordStaleQueue(count uint32) { d.staleCount = max(d.staleCount, count) }

func (d *overloadDetector) updateTrend(now time.Duration) {
	if now >= d.periodEndTime {
		// A client that gets no permits sends no further reports.
		d.isShrinking = d.staleCount > 0 && d.staleCount < d.previousStaleCount
		d.staleCount, d.previousStaleCount, d.periodEndTime = 0, d.staleCount, now+trendPeriod
	}
}

// recordProposal takes the latency of an applied proposal.
func (d *overloadDetector) recordProposal(latency time.Duration) {
	d.isCatchingUp = d.isCatchingUp || latency >= minStallLatency
}

func (d *overloadDetector) getStarvationLimit() time.Duration {
	if d.isCatchingUp && !d.isLasting {
		return catchUpDuration
	}
	return overloadDuration
}

// recordTurn takes the state of a loop at the end of a turn. It is saturated if more fresh calls
// wait than its window holds.
func (d *overloadDetector) recordTurn(now time.Duration, isSaturated, hasStaleCalls, isStalled bool) {
	d.updateTrend(now)
	isStarving := hasStaleCalls && !isStalled && (!d.isCatchingUp || !d.isShrinking)
	elapsed := now - d.updateTime
	saturated := min(max(d.saturationEndTime-d.updateTime, 0), elapsed)
	if d.starvedDuration -= recoveryFactor * (elapsed - saturated); isStarving || d.isLasting {
		d.starvedDuration += saturated
	}
	limit := d.getStarvationLimit()
	d.updateTime, d.starvedDuration = now, min(max(d.starvedDuration, 0), limit)
	d.isLasting = d.starvedDuration == limit || d.isLasting && d.starvedDuration > 0
	if isSaturated {
		d.saturationEndTime = now + maxGrantInterval
	}
	if isSaturated || hasStaleCalls {
		d.backlogEndTime = now + maxGrantInterval
	}
	d.isCatchingUp = d.isCatchingUp && (now < d.backlogEndTime || d.starvedDuration > 0)
}

// GetBacklog implements txn.Replica.
func (l *leader) GetBacklog() txn.Backlog {
	switch d := &l.host.permits.overload; {
	case d.isLasting:
		return txn.BacklogLasting
	case l.host.Loop.Now() < d.backlogEndTime:
		return txn.BacklogFinite
	}
	return txn.BacklogNone
}
