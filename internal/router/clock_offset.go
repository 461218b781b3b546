package router

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// The ages of all clients' transactions must be from one clock, or the client with the fastest would lose
// every conflict. A leader therefore reports its time when a transaction's age does not fit it.

// GetClockOffset returns what AdjustPriority adds.
func (r *Router) GetClockOffset() time.Duration { return time.Duration(r.clockOffset.Load()) }

// AdjustPriority returns the api.TransactionHeader.Priority of a transaction that begins at wallTime.
func (r *Router) AdjustPriority(wallTime int64) int64 { return max(wallTime+r.clockOffset.Load(), 0) }

// observeNodeTime takes a time that a node has read since sendTime, which is monotonic. If that contradicts
// the offset, it makes the smallest change, so a slow response gives no transaction seniority.
func (r *Router) observeNodeTime(nodeTime int64, sendTime time.Duration) {
	minOffset := time.Duration(nodeTime - r.platform.GetWallTime())
	maxOffset := minOffset + r.platform.GetMonotonicTime() - sendTime
	if offset := r.GetClockOffset(); offset < minOffset-api.MaxPriorityOffset || offset > maxOffset+api.MaxPriorityOffset {
		r.clockOffset.Store(int64(min(max(offset, minOffset), maxOffset)))
	}
}
