package liveness

import "time"

// maxHoldDuration bounds recurrenceHold.duration.
const maxHoldDuration = 10 * time.Minute

// recurrenceHold times a degradation that a node may not notice without leaders. Each recurrence
// doubles its duration.
type recurrenceHold struct {
	// duration is how long the node stays degraded after lastTime, when it was last slow.
	duration, lastTime time.Duration
}

// extendHold records that the node is slow, and returns when its degradation ends.
func (h *recurrenceHold) extendHold(now time.Duration) (endTime time.Duration) {
	if gap := now - h.lastTime; h.duration == 0 || gap > h.duration+maxHoldDuration {
		h.duration = recoveryDuration
	} else if gap > h.duration {
		h.duration = min(2*h.duration, maxHoldDuration)
	}
	h.lastTime = now
	return now + h.duration
}
