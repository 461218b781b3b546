package router

import "github.com/handoffdb/handoffdb/api"

// A watermark never falls, since the outcomes below it may be deleted. If a clock that was ahead
// has moved one into the future, the start times of new IDs follow it instead of the wall clock.

// AdjustStartTime returns the start time for the ID of a transaction that begins at wallTime.
func (r *Router) AdjustStartTime(wallTime int64) int64 {
	if offset := r.startTimeOffset.Load(); offset != 0 {
		return max(wallTime, offset+int64(r.platform.GetMonotonicTime()))
	}
	return wallTime
}

// observeResponse takes the routes, the owner tag and the expiry bound of response, which may be nil.
func (r *Router) observeResponse(response *api.Response) {
	r.cache.observeResponse(response)
	if tag := response.GetOwnerTag(); tag != 0 {
		r.ownerTag.Store(tag)
	}
	if bound := response.GetExpiryBound(); bound != nil && r.AdjustStartTime(r.platform.GetWallTime()) < bound.Watermark {
		r.startTimeOffset.Store(bound.StartTime - int64(r.platform.GetMonotonicTime()))
	}
}
