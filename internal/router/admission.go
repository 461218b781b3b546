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
	// an answer prolongs an overload, and extends it to the answering partition. The
	// queue may be inside the client, where no node sees it.
	maxBacklogCalls = 4096
	// overloadDuration is how long a partition counts as overloaded after the last sign.
	overloadDuration = time.Second
	// backlogLimitDuration is how long maxBacklogCalls applies after an overload. The
	// client may process no answer for longer than overloadDuration.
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

func (r *Router) recordOverload(p *partition, now time.Duration) {
	p.admission.overloadEndTime.Store(int64(now + overloadDuration))
	r.backlogLimitEndTime.Store(int64(now + backlogLimitDuration))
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

// checkBacklog applies maxBacklogCalls to p, which has just answered. Only a node's refusal
// starts an overload. A backlog alone may be a finite burst, or wait for a failover.
func (r *Router) checkBacklog(p *partition) {
	if r.backlogCount.Load() <= maxBacklogCalls {
		return
	}
	if now := r.platform.GetMonotonicTime(); int64(now) < r.backlogLimitEndTime.Load() {
		r.recordOverload(p, now)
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
