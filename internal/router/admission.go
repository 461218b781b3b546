package router

import (
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// maxOverloadedCalls bounds a client's unanswered first requests to an overloaded
	// partition. At a round trip of 10 ms it permits 6,400 transactions per second.
	maxOverloadedCalls = 64
	// maxBacklogCalls is the number of a client's calls in progress, commits included, above which
	// an answer counts as a sign of overload. The queue may be inside the client, where no
	// node sees it. A silent partition is exempt, so that its calls outlast a failover.
	maxBacklogCalls = 4096
	// overloadDuration is how long a partition counts as overloaded after the last sign.
	overloadDuration = time.Second
	// backlogLimitDuration is how long after that maxBacklogCalls applies even without an
	// answer. An overloaded client may process none for longer than overloadDuration.
	backlogLimitDuration = 10 * time.Second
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

func (a *admission) release() { a.callCount.Add(-1) }

func (a *admission) recordOverload(now time.Duration) {
	a.overloadEndTime.Store(int64(now + overloadDuration))
}

// isLimited reports whether maxOverloadedCalls applies to p.
func (r *Router) isLimited(p *partition, now time.Duration) bool {
	endTime := time.Duration(p.admission.overloadEndTime.Load())
	return now < endTime || endTime != 0 && now < endTime+backlogLimitDuration && r.backlogCount.Load() > maxBacklogCalls
}

// acquireAdmission counts a call to p, and reports whether it may be sent. Either way
// the caller must release it.
func (r *Router) acquireAdmission(p *partition, now time.Duration) bool {
	return p.admission.callCount.Add(1) <= maxOverloadedCalls || !r.isLimited(p, now)
}

// checkBacklog applies maxBacklogCalls to p, which has just answered.
func (r *Router) checkBacklog(p *partition) {
	if r.backlogCount.Load() > maxBacklogCalls {
		p.admission.recordOverload(r.platform.GetMonotonicTime())
	}
}

// CheckAdmission returns the error with which Batch.Start would now shed a call to
// a partition, or nil. It neither allocates nor waits for other calls.
func (r *Router) CheckAdmission(partitionID uint64) error {
	p := r.cache.findPartition(partitionID)
	if p == nil || p.admission.callCount.Load() < maxOverloadedCalls || !r.isLimited(p, r.platform.GetMonotonicTime()) {
		return nil
	}
	r.overloadCount.Add(1)
	return errTooManyCalls
}
