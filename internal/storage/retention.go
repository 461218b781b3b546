package storage

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// applyRetentionTick advances the expiry timestamp. An ID expires only after both the
// monotonic and the wall clock have advanced by the retention, so a clock jump
// cannot expire an outcome early.
func (o *Outcomes) applyRetentionTick(tick *logpb.RetentionTick, now time.Duration) {
	state := o.state
	o.RetentionTickTime = now
	state.Marks = slices.DeleteFunc(state.Marks, func(mark *logpb.RetentionMark) bool {
		// Every tick bounds the mark. An expiry timestamp in the future, which refuses all new
		// transactions, thus needs a clock that is ahead for the whole retention.
		mark.Age += tick.Elapsed
		mark.StartTime = min(mark.StartTime, tick.WallTime-mark.Age)
		if mark.Age < tick.Retention {
			return false
		}
		state.ExpiryTimestamp = max(state.ExpiryTimestamp, mark.StartTime)
		return true
	})
	state.Marks = append(state.Marks, &logpb.RetentionMark{StartTime: min(tick.WallTime-1, state.LatestStartTime) + 1})
}

// GetPurgeLimit returns the start time before which outcomes have expired. A loss advances
// the expiry timestamp too, but the surviving outcomes are kept until the retention has passed it.
func (o *Outcomes) GetPurgeLimit() int64 {
	if o.state.ExpiryTimestamp <= o.state.LostBefore {
		return o.state.PurgedBefore
	}
	return o.state.ExpiryTimestamp
}
