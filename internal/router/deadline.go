package router

import (
	"context"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// GetDeadline returns the deadline of ctx as a monotonic time, or 0 if it has none.
func (r *Router) GetDeadline(ctx context.Context) time.Duration {
	remaining, hasDeadline := r.platform.GetRemainingTime(ctx)
	if !hasDeadline {
		return 0
	}
	return max(r.platform.GetMonotonicTime()+min(remaining, api.MaxTimeout), 1)
}

// SetCallerDeadline makes each copy of a request carry the time until the deadline of ctx, and its priority.
func (b *Batch) SetCallerDeadline(ctx context.Context) {
	b.callerDeadline, b.isBatchWork = b.router.GetDeadline(ctx), api.GetPriority(ctx) == api.PriorityBatch
}

// getTimeoutMs returns api.Request.TimeoutMs for a copy that is sent at now.
func (b *Batch) getTimeoutMs(now time.Duration) uint32 {
	if b.callerDeadline == 0 {
		return api.ConvertToMilliseconds(api.MaxTimeout)
	}
	return api.ConvertToMilliseconds(b.callerDeadline - now)
}
