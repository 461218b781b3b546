package admission

import "time"

const (
	// minStallLatency is that of a proposal which shows a stall of the loop or of replication.
	minStallLatency = 250 * time.Millisecond
	// maxStaleInterval is the longest time from a pause to its first stale call, and between two
	// stale calls of one backlog. It is twice the wait that makes a call stale.
	maxStaleInterval = time.Second
	// maxShortBacklog is the work by which stale calls may outgrow the backlog of their pause, and
	// still precede fresh ones. Further growth is an overload.
	maxShortBacklog = time.Second
	// maxAccumulationTime bounds the part of a backlog's life in which stalls explain its growth.
	maxAccumulationTime = 5 * time.Second
	// peakRateDecayTime keeps most of the rate that preceded a stall of maxAccumulationTime.
	peakRateDecayTime = 2 * maxAccumulationTime
	// minLongBacklogDuration is how long a backlog exceeds maxShortBacklog before it is long.
	// It lets the rate of permits recover from a pause.
	minLongBacklogDuration = 2 * maxGrantInterval
	// freshTurnInterval leaves fresh calls one in that many turns, so that a connection which
	// keeps asking for stale permits cannot exclude them.
	freshTurnInterval = 4
	// starvedShareDivisor gives the share of the permits below which stale calls are starved.
	starvedShareDivisor = 8
	// fullExcessBacklog is the work of the fresh calls that wait at 1.25 times the capacity: a
	// client keeps the excess of half a second.
	fullExcessBacklog = 125 * time.Millisecond
)

// permitBacklog tracks the size and the origin of the calls that wait in the clients.
//
// Near the capacity, little is spare. If the stale calls of a pause got only that, half a second
// would delay them for many seconds. They therefore go first, unless they are more than the pause explains.
type permitBacklog struct {
	// freshCount and staleCount sum the latest counts of the connections with a queued request.
	freshCount, staleCount int
	// permitRate is the number of permits that are used per second, smoothed like Window.completedCount.
	// staleRate is that of the grants to stale calls, and peakRate the highest recent permitRate.
	permitRate, staleRate, peakRate float64
	// The backlog had its first stale call at startTime, and its latest at staleTime.
	startTime, staleTime time.Duration
	// A backlog that starts before stallDeadline follows a stall or a failover. pauseDeadline
	// also covers planned switches.
	stallDeadline, pauseDeadline time.Duration
	// stallStartTime is the start of the latest series of stalls that are at most maxStaleInterval apart.
	stallStartTime time.Duration
	// pauseCount is the highest staleCount in the backlog's first second, or just after a stall, up to
	// getStallCallCount. Further calls are those of a burst or an overload.
	pauseCount int
	// shortTime is when the backlog was last short, or the loop stalled. isLong is
	// set from minLongBacklogDuration after that, until the backlog ends.
	shortTime time.Duration
	isLong    bool
	turnCount int
}

func (b *permitBacklog) addCalls(source acquireSource, count int) {
	switch {
	case source.isBatch:
	case source.isStale:
		b.staleCount += count
	default:
		b.freshCount += count
	}
}

// recordPause takes the end of a planned switch or, with isStall, of a stall or a failover.
func (b *permitBacklog) recordPause(now time.Duration, isStall bool) {
	if b.pauseDeadline = now + maxStaleInterval; isStall {
		b.stallDeadline = b.pauseDeadline
	}
}

// recordStall takes the end of a stall or a failover that began at startTime.
func (b *permitBacklog) recordStall(startTime, now time.Duration) {
	if startTime > b.stallDeadline {
		b.stallStartTime = startTime
	}
	b.stallStartTime = min(b.stallStartTime, startTime)
	b.recordPause(now, true)
}

// getStallCallCount returns the number of calls that arrive at peakRate during the stalls of this backlog.
// It is 0 for stalls of up to maxShortBacklog, whose calls are within that work anyway.
func (b *permitBacklog) getStallCallCount() int {
	duration := min(b.stallDeadline-maxStaleInterval-b.stallStartTime, maxAccumulationTime)
	if !b.followsStall() || duration <= maxShortBacklog {
		return 0
	}
	return int(b.peakRate * duration.Seconds())
}

func (b *permitBacklog) recordTurn(now time.Duration, isStalled, hasStaleCalls bool) {
	if now-b.staleTime > maxStaleInterval {
		b.startTime, b.shortTime, b.isLong, b.pauseCount = now, now, false, 0
	}
	if hasStaleCalls {
		b.staleTime = now
	}
	b.peakRate = max(b.peakRate, b.permitRate)
	if now < max(b.startTime+maxStaleInterval, min(b.stallDeadline, b.startTime+maxAccumulationTime)) {
		b.pauseCount = max(b.pauseCount, min(b.staleCount, b.getStallCallCount()))
	}
	if isStalled || b.isShort() {
		b.shortTime = now
	}
	b.isLong = b.isLong || now-b.shortTime > minLongBacklogDuration
}

func (b *permitBacklog) isShort() bool {
	return !b.exceedsWork(b.staleCount-b.pauseCount, maxShortBacklog)
}

// exceedsWork reports whether the loop needs more than duration for callCount calls.
func (b *permitBacklog) exceedsWork(callCount int, duration time.Duration) bool {
	return float64(callCount) > b.permitRate*duration.Seconds()
}

// isStarved reports whether fresh calls leave almost nothing to a long backlog. They need not queue for
// that, if their callers bound the calls in flight.
func (b *permitBacklog) isStarved() bool {
	return b.exceedsWork(b.staleCount, maxShortBacklog) && b.staleRate*starvedShareDivisor < b.permitRate
}

func (b *permitBacklog) followsStall() bool { return b.startTime < b.stallDeadline }

// hasPrecedence reports whether the stale calls are the short backlog of a pause.
func (b *permitBacklog) hasPrecedence() bool {
	return b.startTime < b.pauseDeadline && !b.isLong && b.isShort()
}

// isDraining reports whether the stale calls have precedence, and are few or fewer than after their pause.
func (b *permitBacklog) isDraining() bool {
	return b.hasPrecedence() && (b.staleCount < b.pauseCount || !b.exceedsWork(b.staleCount, maxShortBacklog))
}

// takeStaleTurn reports whether stale calls with precedence get the free permits of this turn.
func (b *permitBacklog) takeStaleTurn() bool {
	b.turnCount++
	return b.turnCount%freshTurnInterval != 0
}

// getExcess returns 0 if the load is within the capacity, and at most 1.
func (b *permitBacklog) getExcess() float64 {
	return min(float64(b.freshCount)/max(b.permitRate*fullExcessBacklog.Seconds(), 1), 1)
}
