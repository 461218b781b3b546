package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/router/watchers"
)

const (
	// minResendInterval and maxResendInterval bound the time after which a request
	// is repeated to a silent leader, in case the request or its response was lost.
	minResendInterval = time.Second
	maxResendInterval = 8 * time.Second
	// longQueueDelay replaces minResendInterval and probeDelay for a loop that many clients wait for.
	longQueueDelay = 4 * time.Second
	// refreshInterval bounds how often a partition's descriptor is fetched.
	refreshInterval = 20 * time.Millisecond
	// maxImmediateRedirects bounds the hints of one term that a call follows
	// without backoff. Two replicas can name each other during a switch.
	maxImmediateRedirects = 3
	// maxUnknownAttempts ends a call to a partition that no node has reported after
	// about 3 seconds, which is ample for the news of a split to spread.
	maxUnknownAttempts = 100
	// maxLimitAttempts ends a call that a limit refuses after about a second, which
	// outlasts a burst of short users.
	maxLimitAttempts = 16
)

// ErrUnknownPartition ends a call to a partition without a route. That does not prove its absence.
var ErrUnknownPartition = errors.New("no node has reported a replica of the partition")

// Shedding selects when OVERLOADED completes a call instead of delaying it.
type Shedding int

const (
	// ShedNever resends the request after the delay that the node asks for.
	ShedNever Shedding = iota
	// ShedUnexecuted completes the call only if no other copy was sent.
	ShedUnexecuted
	// ShedAlways completes the call although an earlier copy may take effect.
	ShedAlways
)

// Call is one request to a partition's leader. It may be started again once it
// has completed.
type Call struct {
	Request *api.Request
	// Deadline completes the call with ErrDeadline.
	Deadline time.Duration
	Shedding Shedding
	// FirstCopyTime, if not 0, is the time from which each repeated copy counts its Request.FirstCopyAgeMs.
	FirstCopyTime time.Duration
	// Owner is for the caller's use.
	Owner any
	// isSearch marks the call that searches for a leader during an outage.
	isSearch bool

	// A completed call has either Response or Err. RANGE_CHANGED is reported only
	// once the cache has a later range generation than Request.
	Response *api.Response
	Err      error

	callState
}

type callState struct {
	// partition is nil unless the call is in progress.
	partition *partition
	// index is the call's position in Batch.calls.
	index int
	// firstTag and lastTag identify the first and the latest copy of the request.
	firstTag, lastTag uint64
	copyCount         int
	// unexecutedCount counts the copies that are known to have reached no leader.
	unexecutedCount int
	// nodeID is the destination of the latest copy, and route what was cached then.
	// After a response, nodeID is the node that sent it.
	nodeID uint64
	route  *api.Route
	// isAwaiting is set while the latest copy is unanswered. Otherwise the call is
	// backing off, and isOverloaded keeps it at the same node.
	isAwaiting, isOverloaded       bool
	startTime, timerTime, sendTime time.Duration
	resendInterval                 time.Duration
	// failureCount counts the failed copies since the term last increased, and
	// disconnectCount the consecutive ones whose connection failed.
	failureCount, disconnectCount int
	lastFailure                   error
	// isTimeoutResend is set if the latest copy repeats an unanswered one to the same leader.
	isTimeoutResend bool
	// hasProbeRoute is set if a probe has named a leader since the last resend.
	hasProbeRoute bool
	// isParked is set while the call waits for the end of an outage, and isResuming from
	// then until its next copy.
	isParked, isResuming bool
	// watcher is set once the call has had to wait.
	watcher *watchers.Watcher
}

// IsResent reports whether more than one copy of the request was sent.
func (c *Call) IsResent() bool { return c.copyCount > 1 }

// MayHaveExecutedOtherCopy reports whether a leader may have received, or may yet receive, another
// copy than the one whose response has completed the call.
func (c *Call) MayHaveExecutedOtherCopy() bool { return c.copyCount-c.unexecutedCount > 1 }

// hasNewLeader reports whether route names a leader that the call has not tried.
func (c *Call) hasNewLeader(route *api.Route) bool {
	return route.LeaderId != 0 && (route.LeaderId != c.route.GetLeaderId() || route.Term != c.route.GetTerm())
}

// hasLaterLeader is like hasNewLeader, but excludes conflicting hints of one term.
func (c *Call) hasLaterLeader(route *api.Route) bool {
	return route.LeaderId != 0 && (route.Term > c.route.GetTerm() || c.route.GetLeaderId() == 0)
}

// sentCopy describes one transmission. Its index in Batch.copies is its tag.
type sentCopy struct {
	// call is nil for a route query, whose response only updates the cache.
	call   *Call
	nodeID uint64
	// A probe on behalf of call has its partition and its send time.
	probed    *partition
	probeTime time.Duration
	// A query for the descriptor of refreshed has its destination in address.
	refreshed *partition
	address   string
}

// Batch drives concurrent calls. It is not safe for concurrent use, and its calls
// make progress only during Wait.
type Batch struct {
	router  *Router
	mailbox platform.Mailbox
	calls   []*Call
	// completed holds the calls that Wait has yet to return.
	completed []*Call
	copies    []sentCopy
	// timerTime is at or before the timer of every call.
	timerTime time.Duration
	// callerDeadline is when the caller stops waiting, or 0.
	callerDeadline time.Duration
	isBatchWork    bool
	// lockHolder may be nil.
	lockHolder LockHolder

	// The slices start in these arrays, which hold a two-partition transaction.
	callStorage, completedStorage [2]*Call
	copyStorage                   [2]sentCopy
}

var batchPool = sync.Pool{New: func() any { return &Batch{} }}

// NewBatch returns an empty batch, which the caller must close once, and not use afterwards.
func (r *Router) NewBatch() *Batch {
	b := batchPool.Get().(*Batch)
	b.router, b.mailbox, b.timerTime = r, r.network.NewMailbox(), math.MaxInt64
	b.calls, b.completed, b.copies = b.callStorage[:0], b.completedStorage[:0], b.copyStorage[:0]
	return b
}

// Close abandons the calls in progress. Their requests may still take effect.
func (b *Batch) Close() {
	for len(b.calls) > 0 {
		b.router.recordAbandonedCall(b.calls[0])
		b.remove(b.calls[0])
	}
	b.mailbox.Close()
	*b = Batch{}
	batchPool.Put(b)
}

// IsEmpty reports whether Wait has returned every started call.
func (b *Batch) IsEmpty() bool { return len(b.calls)+len(b.completed) == 0 }

// Start sends the first copy of call.Request.
func (b *Batch) Start(call *Call) {
	// With its previous ID, a reused request could pass for a copy of the previous one.
	call.Request.Id, call.Response, call.Err = 0, nil, nil
	call.callState = callState{
		partition:      b.router.cache.acquirePartition(call.Request.PartitionId),
		index:          len(b.calls),
		firstTag:       uint64(len(b.copies)),
		resendInterval: minResendInterval,
		startTime:      b.router.platform.GetMonotonicTime(),
	}
	b.calls = append(b.calls, call)
	b.sendToNextNode(call, call.startTime)
}

// Wait returns the next completed call. It fails if ctx ends or the router is
// closed. The batch must not be empty.
func (b *Batch) Wait(ctx context.Context) (*Call, error) {
	for len(b.completed) == 0 {
		if err := b.router.CheckUsable(ctx); err != nil {
			return nil, b.findBlockedCall().describeFailure(err)
		}
		now := b.router.platform.GetMonotonicTime()
		if now >= b.timerTime {
			b.checkCalls(now)
		} else if delivery, ok := b.receiveDelivery(ctx, b.timerTime-now); ok {
			b.handleDelivery(delivery)
		} else {
			b.timerTime = 0
		}
	}
	call := b.completed[len(b.completed)-1]
	b.completed = b.completed[:len(b.completed)-1]
	return call, nil
}

// findBlockedCall returns the call in progress that best explains a wait. One without a
// failure may only be waiting for the partition of another.
func (b *Batch) findBlockedCall() *Call {
	lacksLeader := func(call *Call) bool { return call.partition.outage.getReason() != nil }
	index := slices.IndexFunc(b.calls, lacksLeader)
	if index < 0 {
		index = slices.IndexFunc(b.calls, func(call *Call) bool { return call.lastFailure != nil })
	}
	return b.calls[max(index, 0)]
}

func (c *Call) describeFailure(err error) error {
	return describeFailure(fmt.Sprintf("partition %d", c.Request.PartitionId), err, cmp.Or(c.partition.outage.getReason(), c.lastFailure))
}

func (b *Batch) completeCall(call *Call, response *api.Response, err error) {
	b.remove(call)
	call.Response, call.Err = response, err
	b.completed = append(b.completed, call)
}

func (b *Batch) remove(call *Call) {
	b.setParked(call, false)
	if call.watcher != nil {
		call.partition.watchers.Remove(call.watcher)
	}
	b.router.cache.releasePartition(call.Request.PartitionId, call.partition)
	last := b.calls[len(b.calls)-1]
	b.calls[call.index], last.index = last, call.index
	b.calls = b.calls[:len(b.calls)-1]
	call.partition = nil
}

// sendToNextNode sends a copy to a new leader, or else to the next replica.
func (b *Batch) sendToNextNode(call *Call, now time.Duration) {
	route := call.partition.route.Load()
	nodeID := route.LeaderId
	if call.hasLaterLeader(route) {
		call.failureCount = 0
	} else if !call.hasNewLeader(route) {
		nodeID = b.router.selectReplica(route, call.nodeID)
	}
	call.route = route
	b.sendCopy(call, nodeID, now)
}

func (b *Batch) sendCopy(call *Call, nodeID uint64, now time.Duration) {
	call.isAwaiting, call.isOverloaded, call.isResuming, call.isTimeoutResend = false, false, false, false
	if b.parkIfUnavailable(call) {
		return
	}
	call.nodeID = nodeID
	address := b.router.cache.getAddress(nodeID)
	if address == "" {
		call.lastFailure = ErrUnknownPartition
		call.failureCount++
		b.refreshDescriptor(call, now)
		b.backOff(call, now+b.router.GetBackoff(call.failureCount))
		return
	}
	call.Request.TimeoutMs, call.Request.IsBatch = b.getTimeoutMs(now), b.isBatchWork
	if call.FirstCopyTime != 0 && (call.copyCount > 0 || call.Request.FirstCopyAgeMs != 0) {
		call.Request.FirstCopyAgeMs = api.ConvertToMilliseconds(now - call.FirstCopyTime)
	}
	if call.copyCount > 0 && call.Request.HasPermit() {
		// It has waited already, and must not join the end of a new leader's queue.
		call.Request.Permit, call.Request.IsSingle = api.Permit_PERMIT_EXEMPT, false
	}
	call.lastTag = b.send(address, call.Request, sentCopy{call: call, nodeID: nodeID})
	call.copyCount++
	call.isAwaiting, call.sendTime = true, now
	b.setTimer(call, now+call.partition.loopCache.GetSilenceInterval())
}

func (b *Batch) send(address string, request *api.Request, record sentCopy) (tag uint64) {
	tag = uint64(len(b.copies))
	b.copies = append(b.copies, record)
	b.mailbox.Send(address, tag, request)
	return tag
}

func (b *Batch) setTimer(call *Call, timerTime time.Duration) {
	call.timerTime = limitToDeadline(timerTime, call.Deadline)
	b.timerTime = min(b.timerTime, call.timerTime)
}

// backOff delays the next copy until retryTime, or until a leader is elected.
func (b *Batch) backOff(call *Call, retryTime time.Duration) {
	b.watchLeader(call)
	b.setTimer(call, retryTime)
}

func (b *Batch) watchLeader(call *Call) {
	if call.watcher == nil {
		call.watcher = call.partition.watchers.Add(b.mailbox)
	}
}

// checkCalls handles expired timers and leader changes.
func (b *Batch) checkCalls(now time.Duration) {
	b.timerTime = math.MaxInt64
	// Completing a call moves the last one, so iterate backwards.
	for index := len(b.calls) - 1; index >= 0; index-- {
		call := b.calls[index]
		route := call.partition.route.Load()
		switch {
		case call.Deadline != 0 && now >= call.Deadline:
			b.router.recordAbandonedCall(call)
			b.completeCall(call, nil, call.describeFailure(ErrDeadline))
		case route.Partition == nil && call.failureCount >= maxUnknownAttempts:
			b.completeCall(call, nil, fmt.Errorf("partition %d: %w", call.Request.PartitionId, ErrUnknownPartition))
		case call.partition.hasDiscardedGeneration(call.Request.RangeGeneration):
			b.completeCall(call, nil, fmt.Errorf("partition %d: %w", call.Request.PartitionId, ErrDiscardedSplit))
		case b.checkCutLink(call, route, now):
			b.completeCall(call, nil, &CutOffError{call.Request.PartitionId, route.LeaderId})
		case call.isParked:
			b.checkParkedCall(call, now)
		case call.isResuming && now < call.timerTime:
			b.setTimer(call, call.timerTime)
		case call.isAwaiting:
			b.checkUnansweredCall(call, route, now)
		case call.hasLaterLeader(route), now >= call.timerTime && !call.isOverloaded:
			b.sendToNextNode(call, now)
		case now >= call.timerTime:
			b.sendCopy(call, call.nodeID, now)
		default:
			b.setTimer(call, call.timerTime)
		}
	}
}

// checkUnansweredCall handles a call whose latest copy is unanswered. The request
// may be waiting for a lock, or its node may be paused or cut off. If the cached leader
// is unknown or unreachable, that node may also be its busy successor, so the call
// watches the other replicas instead of sending further copies.
func (b *Batch) checkUnansweredCall(call *Call, route *api.Route, now time.Duration) {
	isAtLeader := call.nodeID == route.LeaderId
	if isAtLeader {
		call.route = route
	}
	resendTime, checkTime := call.sendTime+call.resendInterval, call.startTime+probeDelay
	if isAtLeader && call.partition.loopCache.HasLongQueue() {
		// The probes and resends of so many clients would lengthen the queue that has caused them.
		resendTime, checkTime = max(resendTime, call.sendTime+longQueueDelay), call.startTime+longQueueDelay
	}
	switch {
	case call.hasNewLeader(route):
		b.sendToNextNode(call, now)
	case now < call.timerTime:
		b.setTimer(call, call.timerTime)
	case !isAtLeader && route.LeaderId != 0 && !call.partition.unreachable.matches(route.LeaderId, now):
		b.watchLeader(call)
		b.recordFailure(call, route, now)
		b.sendCopy(call, route.LeaderId, now)
	case !isAtLeader && !route.Partition.HasReplica(call.nodeID):
		b.sendToNextNode(call, now)
	case now >= resendTime && (!isAtLeader || b.router.resends.acquireResend(call.nodeID, now)):
		call.resendInterval = min(2*call.resendInterval, maxResendInterval)
		if !call.hasProbeRoute {
			b.refreshDescriptor(call, now)
		}
		call.hasProbeRoute = false
		if isAtLeader {
			b.sendCopy(call, call.nodeID, now)
			call.isTimeoutResend = true
		} else {
			b.sendToNextNode(call, now)
		}
	default:
		b.watchLeader(call)
		fullWatchTime := call.startTime + fullWatchDelay
		b.router.watchReplicas(call.partition, call.nodeID, now >= fullWatchTime)
		if now >= checkTime {
			b.probeFollower(call, route, now)
			checkTime = now + minResendInterval
		}
		if now < resendTime {
			checkTime = min(checkTime, resendTime)
		}
		if now < fullWatchTime {
			checkTime = min(checkTime, fullWatchTime)
		}
		b.setTimer(call, min(checkTime, now+minResendInterval))
	}
}

// refreshDescriptor asks any node for the partition's replicas and their addresses.
func (b *Batch) refreshDescriptor(call *Call, now time.Duration) {
	if call.partition.refreshLease.acquire(now, refreshInterval) {
		address := b.router.cache.selectAddress(b.router.platform.GetRandom())
		b.send(address, newRoutesRequest(&api.GetRoutes{PartitionId: call.Request.PartitionId}), sentCopy{refreshed: call.partition, address: address})
	}
}

// recordFailure counts a failed copy. Once every replica has failed, they may all
// have moved.
func (b *Batch) recordFailure(call *Call, route *api.Route, now time.Duration) {
	call.failureCount++
	if call.failureCount >= len(route.Partition.GetVoters()) {
		b.refreshDescriptor(call, now)
	}
}

func (b *Batch) handleDelivery(delivery platform.Delivery) {
	b.router.observeResponse(delivery.Response)
	record := b.copies[delivery.Tag]
	if record.probed != nil {
		b.handleProbeResult(record, delivery)
		return
	}
	if routes := delivery.Response.GetRoutes(); record.refreshed != nil && routes != nil && len(routes.Routes) == 0 {
		b.queryStartKey(record.address, record.refreshed)
	}
	call := record.call
	if call == nil || call.partition == nil || delivery.Tag < call.firstTag {
		return
	}
	if delivery.IsUnsent || delivery.Response.GetError().GetUnexecuted() {
		call.unexecutedCount++
	}
	if nodeTime := delivery.Response.GetWallTime(); nodeTime != 0 {
		b.router.observeNodeTime(nodeTime, call.startTime)
	}
	if call.isTimeoutResend && delivery.Tag == call.lastTag {
		b.router.resends.recordAnswer(call.nodeID, call.sendTime, b.router.platform.GetMonotonicTime())
	}
	if delivery.Response != nil && call.Request.HasPermit() && !b.isBatchWork {
		b.router.permits.ObserveCompletion(call.partition, call.Request.PartitionId, record.nodeID, call.Request.Permit, delivery.Response, b.router.platform.GetMonotonicTime()-call.sendTime)
	}
	if err := getDeliveryError(delivery); err == nil {
		if delivery.Tag == call.lastTag || call.route.LeaderId == 0 {
			b.confirmLeader(call, record.nodeID)
		}
		call.nodeID = record.nodeID
		call.partition.outage.recordLeader()
		call.partition.abandonedCalls.recordAnswer()
		b.completeCall(call, delivery.Response, nil)
	} else if delivery.Tag == call.lastTag && call.isAwaiting {
		b.handleFailure(call, err)
	} else if call.hasNewLeader(call.partition.route.Load()) {
		b.timerTime = 0
	}
}

// confirmLeader caches nodeID, which has answered call as a leader does.
func (b *Batch) confirmLeader(call *Call, nodeID uint64) {
	if nodeID != call.route.LeaderId {
		b.router.cache.confirmLeader(call.partition, call.route, nodeID)
	}
}

// handleFailure handles the failure of the latest copy. That of an earlier copy
// says nothing about the request, which the latest copy may be executing.
func (b *Batch) handleFailure(call *Call, err error) {
	now := b.router.platform.GetMonotonicTime()
	route := call.partition.route.Load()
	call.isAwaiting, call.lastFailure = false, err
	responseErr, isResponse := errors.AsType[*ResponseError](err)
	if isResponse {
		call.disconnectCount = 0
	}
	if !isResponse || responseErr.Code == api.ErrorCode_ERROR_CODE_NOT_LEADER {
		b.router.recordMissingLeader(call.partition, err, now)
	} else {
		call.partition.outage.recordLeader()
	}
	switch {
	case !isResponse:
		call.disconnectCount++
		call.partition.unreachable.record(call.nodeID, now)
		if call.nodeID == route.LeaderId {
			call.partition.outage.disconnectedID.Store(call.nodeID)
		}
	case responseErr.Code == api.ErrorCode_ERROR_CODE_NOT_LEADER:
		b.router.handleRedirect(call.nodeID, call.Request.PartitionId)
		if route.LeaderId != 0 && route.LeaderId == call.partition.outage.disconnectedID.Load() && now >= call.startTime+probeDelay {
			b.router.reportSilentLeader(call.partition, route.LeaderId, now-call.sendTime, now)
		}
	case responseErr.Code == api.ErrorCode_ERROR_CODE_OVERLOADED && !responseErr.IsDiskFull:
		b.confirmLeader(call, call.nodeID)
		b.handleOverload(call, responseErr, now)
		return
	case responseErr.Code == api.ErrorCode_ERROR_CODE_CONTEXT_LOST, responseErr.IsDiskFull:
		b.confirmLeader(call, call.nodeID)
		b.completeCall(call, nil, err)
		return
	case responseErr.Code == api.ErrorCode_ERROR_CODE_RANGE_CHANGED && route.Partition.GetRangeGeneration() <= call.Request.RangeGeneration:
		b.refreshDescriptor(call, now)
	default:
		b.completeCall(call, nil, err)
		return
	}
	b.recordFailure(call, route, now)
	isImmediate := call.hasLaterLeader(route) ||
		call.hasNewLeader(route) && call.failureCount <= maxImmediateRedirects ||
		!isResponse && call.disconnectCount < len(route.Partition.GetVoters())
	if isImmediate {
		b.sendToNextNode(call, now)
	} else if call.isSearch {
		b.backOff(call, now+b.router.AddJitter(silenceInterval))
	} else {
		b.backOff(call, now+b.router.GetBackoff(call.failureCount))
	}
}

func (b *Batch) handleOverload(call *Call, err *ResponseError, now time.Duration) {
	if !err.isParticipantUnavailable {
		b.router.overloadCount.Add(1)
	}
	if call.Shedding == ShedAlways || call.Shedding == ShedUnexecuted && !call.IsResent() {
		b.completeCall(call, nil, err)
		return
	}
	if call.failureCount++; err.IsLimitReached && call.failureCount >= maxLimitAttempts {
		b.completeCall(call, nil, err)
		return
	}
	call.isOverloaded = true
	b.backOff(call, now+max(b.router.AddJitter(err.RetryAfter), b.router.GetBackoff(call.failureCount)))
}
