package storage

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

const (
	// PinTimersFormatVersion is the first that has logpb.PinTimers.
	PinTimersFormatVersion = 3
	// A pin's remaining time is logged pinTimerCount times per timeout, at an interval within
	// these bounds. A restart extends the pin by up to one interval.
	pinTimerCount       = 8
	minPinTimerInterval = time.Second
	maxPinTimerInterval = time.Minute
)

// getLoggedRemainder returns the remaining time of pin as of its latest entry.
func getLoggedRemainder(pin *logpb.SnapshotPin) time.Duration {
	return time.Duration(cmp.Or(pin.RemainingMs, pin.Pin.TimeoutMs)) * time.Millisecond
}

// getPinTimerTime returns when the remaining time of pin is due to be logged.
func (p *Partition) getPinTimerTime(pin *logpb.SnapshotPin) time.Duration {
	timeout := time.Duration(pin.Pin.TimeoutMs) * time.Millisecond
	return p.pinDeadlines[pin.Pin.SnapshotId] - getLoggedRemainder(pin) + min(max(timeout/pinTimerCount, minPinTimerInterval), maxPinTimerInterval)
}

// GetPinCheckTime returns when the next pin expires or, if logsTimers is set, has a due timer. It
// is at most maxPinTimerInterval after now.
func (p *Partition) GetPinCheckTime(now time.Duration, logsTimers bool) time.Duration {
	checkTime := now + maxPinTimerInterval
	for _, pin := range p.State.Pins {
		if checkTime = min(checkTime, p.pinDeadlines[pin.Pin.SnapshotId]); logsTimers {
			checkTime = min(checkTime, p.getPinTimerTime(pin))
		}
	}
	return checkTime
}

// ListDuePinTimers returns the content of the next logpb.PinTimers, or nil if none is due.
func (p *Partition) ListDuePinTimers(now time.Duration) (timers []*api.Pin) {
	for _, pin := range p.State.Pins {
		if remainder := p.pinDeadlines[pin.Pin.SnapshotId] - now; remainder > 0 && now >= p.getPinTimerTime(pin) {
			timers = append(timers, &api.Pin{SnapshotId: pin.Pin.SnapshotId, TimeoutMs: api.ConvertToMilliseconds(remainder)})
		}
	}
	return timers
}

func (p *Partition) applyPinTimers(timers *logpb.PinTimers, now time.Duration) {
	for _, timer := range timers.Pins {
		if pin := p.GetPin(timer.SnapshotId); pin != nil {
			pin = p.unsharePin(pin)
			pin.RemainingMs = timer.TimeoutMs
			p.pinDeadlines[timer.SnapshotId] = min(p.pinDeadlines[timer.SnapshotId], now+getLoggedRemainder(pin))
		}
	}
}

// unsharePin replaces pin by a copy that may be modified. The halves of a split share their pins.
func (p *Partition) unsharePin(pin *logpb.SnapshotPin) *logpb.SnapshotPin {
	unshared := proto.CloneOf(pin)
	p.State.Pins[slices.Index(p.State.Pins, pin)] = unshared
	return unshared
}
