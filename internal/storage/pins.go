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
	// A pin's remaining time is logged pinTimerCount times per timeout, at an interval within
	// these bounds. A restart extends the pin by up to one interval.
	pinTimerCount       = 8
	minPinTimerInterval = time.Second
	maxPinTimerInterval = time.Minute
	// maxPinTimerDelay is how late a serving leader logs a timer, at most.
	maxPinTimerDelay = time.Second
	// maxClosedSnapshotCount is the number of later fenced unpins by which a copy of a pin may be delayed.
	maxClosedSnapshotCount = 128
)

// getLoggedRemainder returns the remaining time of pin as of its latest entry.
func getLoggedRemainder(pin *logpb.SnapshotPin) time.Duration {
	return time.Duration(cmp.Or(pin.RemainingMs, pin.Pin.TimeoutMs)) * time.Millisecond
}

// getPinTimerTime returns when the remaining time of pin is due to be logged.
func (h *History) getPinTimerTime(pin *logpb.SnapshotPin) time.Duration {
	timeout := time.Duration(pin.Pin.TimeoutMs) * time.Millisecond
	return h.pinDeadlines[pin.Pin.SnapshotId] - getLoggedRemainder(pin) + min(max(timeout/pinTimerCount, minPinTimerInterval), maxPinTimerInterval)
}

// GetPinCheckTime returns when the next pin expires or has a due timer. It
// is at most maxPinTimerInterval after now.
func (h *History) GetPinCheckTime(now time.Duration) time.Duration {
	checkTime := now + maxPinTimerInterval
	for _, pin := range h.state.Pins {
		checkTime = min(checkTime, h.pinDeadlines[pin.Pin.SnapshotId], h.getPinTimerTime(pin))
	}
	return checkTime
}

// SkipPinOutage postpones the deadlines by the time for which their timers have been overdue. No leader has served
// meanwhile, so no renewal could be logged either. Each logged timer still shortens a pin.
func (h *History) SkipPinOutage(now time.Duration) {
	for _, pin := range h.state.Pins {
		h.pinDeadlines[pin.Pin.SnapshotId] += max(now-h.getPinTimerTime(pin)-maxPinTimerDelay, 0)
	}
}

// ListDuePinTimers returns the content of the next logpb.PinTimers, or nil if none is due.
func (h *History) ListDuePinTimers(now time.Duration) (timers []*api.Pin) {
	for _, pin := range h.state.Pins {
		if remainder := h.pinDeadlines[pin.Pin.SnapshotId] - now; remainder > 0 && now >= h.getPinTimerTime(pin) {
			timers = append(timers, &api.Pin{SnapshotId: pin.Pin.SnapshotId, TimeoutMs: api.ConvertToMilliseconds(remainder)})
		}
	}
	return timers
}

func (h *History) applyPinTimers(timers *logpb.PinTimers, now time.Duration) {
	for _, timer := range timers.Pins {
		if pin := h.GetPin(timer.SnapshotId); pin != nil {
			pin = h.unsharePin(pin)
			pin.RemainingMs = timer.TimeoutMs
			h.pinDeadlines[timer.SnapshotId] = min(h.pinDeadlines[timer.SnapshotId], now+getLoggedRemainder(pin))
		}
	}
}

// unsharePin replaces pin by a copy that may be modified. The halves of a split share their pins.
func (h *History) unsharePin(pin *logpb.SnapshotPin) *logpb.SnapshotPin {
	unshared := proto.CloneOf(pin)
	h.state.Pins[slices.Index(h.state.Pins, pin)] = unshared
	return unshared
}

// GetPin returns the pin of snapshotID, or nil.
func (h *History) GetPin(snapshotID uint64) *logpb.SnapshotPin {
	for _, pin := range h.state.Pins {
		if pin.Pin.SnapshotId == snapshotID {
			return pin
		}
	}
	return nil
}

// FindExpiredPin returns a pin whose timeout has passed, or nil.
func (h *History) FindExpiredPin(now time.Duration) *logpb.SnapshotPin {
	for _, pin := range h.state.Pins {
		if now >= h.pinDeadlines[pin.Pin.SnapshotId] {
			return pin
		}
	}
	return nil
}

func (h *History) applyPin(pin *api.Pin, isUnopened bool, now time.Duration) {
	if previous := h.GetPin(pin.SnapshotId); previous == nil {
		h.state.Pins = append(h.state.Pins, &logpb.SnapshotPin{Pin: pin, Timestamp: h.state.Clock, IsUnopened: isUnopened})
	} else if previous.RemainingMs != 0 {
		h.unsharePin(previous).RemainingMs = 0
	}
	h.pinDeadlines[pin.SnapshotId] = now + time.Duration(pin.TimeoutMs)*time.Millisecond
}

func (h *History) applyPinOpening(opening *logpb.PinOpening) {
	switch pin := h.GetPin(opening.SnapshotId); {
	case !pin.GetIsUnopened():
	case opening.ReportedTimestamp == 0:
		pin = h.unsharePin(pin)
		pin.IsUnopened, pin.ReportedTimestamps = false, nil
	case len(pin.ReportedTimestamps) == 0:
		h.unsharePin(pin).ReportedTimestamps = []int64{opening.ReportedTimestamp}
	}
}

func (h *History) applyUnpin(snapshotID uint64) {
	index := slices.Index(h.state.Pins, h.GetPin(snapshotID))
	if index < 0 {
		return
	}
	isLowest := index == 0 && h.state.Pins[0].Timestamp < h.getLowestNamedTimestamp()
	h.state.Pins = slices.Delete(h.state.Pins, index, index+1)
	delete(h.pinDeadlines, snapshotID)
	if isLowest && len(h.state.UndoCursor) == 0 || !h.KeepsUndoRecords() {
		h.restartUndoTrim()
	}
}

func (h *History) applyFencedUnpin(snapshotID uint64) {
	h.applyUnpin(snapshotID)
	ids := h.state.ClosedSnapshotIds
	h.state.ClosedSnapshotIds = append(ids[max(len(ids)+1-maxClosedSnapshotCount, 0):], snapshotID)
}

// applyCut keeps the lowest timestamp of a pin's cuts, since a later attempt may have failed elsewhere.
func (h *History) applyCut(cut *api.CutRecord) {
	if pin := h.GetPin(cut.SnapshotId); pin != nil {
		pin = h.unsharePin(pin)
		pin.CutTimestamp, pin.MaxCutTimestamp = min(cmp.Or(pin.CutTimestamp, cut.Timestamp), cut.Timestamp), max(pin.MaxCutTimestamp, cut.Timestamp)
		if pin.IsUnopened && !slices.Contains(pin.ReportedTimestamps, cut.Timestamp) {
			pin.ReportedTimestamps = append(pin.ReportedTimestamps, cut.Timestamp)
		}
	}
}
