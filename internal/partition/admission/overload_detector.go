package admission

import (
	"time"
)

const (
	// overloadDuration is how long fresh calls must exclude stale ones before an overload is lasting.
	// The calls of a burst are all stale sooner.
	overloadDuration = 1500 * time.Millisecond
	// stallSlowdown stretches overloadDuration while a loop has the backlog of a stall or a failover.
	// It lacks capacity until the other nodes have caught up and taken their leaders back.
	stallSlowdown = 10
	// recoveryFactor is how many times faster time without saturation undoes that duration.
	recoveryFactor = 4
)

// overloadDetector tells a lasting overload, in which clients refuse their stale calls, from a
// finite backlog. A client cannot: it sees neither stalls nor the calls of other clients.
type overloadDetector struct {
	// A saturation and a backlog last until these times, which cover the time between a client's requests.
	saturationEndTime, backlogEndTime time.Duration
	updateTime                        time.Duration
	// starvedDuration is from 0 to overloadDuration. isLasting changes at those two values.
	starvedDuration time.Duration
	isLasting       bool
}

// recordTurn takes the state of a loop at the end of a turn. It is saturated if more fresh calls
// wait than its window holds, or they starve the stale ones.
func (d *overloadDetector) recordTurn(now time.Duration, isSaturated, isStalled, hasStaleCalls bool, backlog *permitBacklog) {
	elapsed := now - d.updateTime
	saturated := min(max(d.saturationEndTime-d.updateTime, 0), elapsed)
	switch d.starvedDuration -= recoveryFactor * (elapsed - saturated); {
	case d.isLasting:
		d.starvedDuration += saturated
	case !hasStaleCalls || isStalled || backlog.isDraining():
	case backlog.followsStall():
		// A backlog that does not grow is no overload, however long it lasts.
		d.starvedDuration += time.Duration(float64(saturated) * backlog.getExcess() / stallSlowdown)
	default:
		d.starvedDuration += saturated
	}
	d.updateTime, d.starvedDuration = now, min(max(d.starvedDuration, 0), overloadDuration)
	d.isLasting = d.starvedDuration == overloadDuration || d.isLasting && d.starvedDuration > 0
	if isSaturated {
		d.saturationEndTime = now + maxGrantInterval
	}
	if isSaturated || hasStaleCalls {
		d.backlogEndTime = now + maxGrantInterval
	}
}

// HasLastingOverload reports whether the loop tells its clients to refuse their stale calls.
func (w *Window) HasLastingOverload() bool {
	// The first turn after an idle period responds before recordTurn.
	d := &w.overload
	return d.isLasting && recoveryFactor*(w.loop.Now()-max(d.saturationEndTime, d.updateTime)) < d.starvedDuration
}

// HasBacklog reports whether calls have recently waited in the clients for this loop.
func (w *Window) HasBacklog() bool { return w.loop.Now() < w.overload.backlogEndTime }

// HasAnyBacklog also covers the loop's singleQueue.
func (w *Window) HasAnyBacklog() bool { return w.HasBacklog() || w.singles.isReported }
