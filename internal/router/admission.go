package router

import (
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// maxOverloadedCalls bounds a client's unanswered first requests to an overloaded
	// partition. At a round trip of 10 ms it permits 12,800 transactions per second.
	maxOverloadedCalls = 128
	// overloadDuration is how long a partition counts as overloaded after a refusal.
	overloadDuration = time.Second
)

var errTooManyCalls = &ResponseError{
	Code: api.ErrorCode_ERROR_CODE_OVERLOADED, RetryAfter: 50 * time.Millisecond,
	Message: "the client has too many unanswered requests to an overloaded partition",
}

// admission refuses new transactions inside the client. Otherwise they would queue
// in front of the commits that release locks. See journal/overload.md.
type admission struct {
	// callCount is the number of calls in progress that may be shed.
	callCount       atomic.Int32
	overloadEndTime atomic.Int64
}

// acquire counts a call, and reports whether it may be sent. Either way the caller
// must release it.
func (a *admission) acquire(now time.Duration) bool {
	return a.callCount.Add(1) <= maxOverloadedCalls || int64(now) >= a.overloadEndTime.Load()
}

// isFull reports whether acquire would refuse a call.
func (a *admission) isFull(now time.Duration) bool {
	return a.callCount.Load() >= maxOverloadedCalls && int64(now) < a.overloadEndTime.Load()
}

func (a *admission) release() { a.callCount.Add(-1) }

func (a *admission) recordOverload(now time.Duration) {
	a.overloadEndTime.Store(int64(now + overloadDuration))
}

// CheckAdmission returns the error with which Batch.Start would now shed a call to
// a partition, or nil. It neither allocates nor waits for other calls.
func (r *Router) CheckAdmission(partitionID uint64) error {
	if p := r.cache.findPartition(partitionID); p == nil || !p.admission.isFull(r.platform.GetMonotonicTime()) {
		return nil
	}
	r.overloadCount.Add(1)
	return errTooManyCalls
}
