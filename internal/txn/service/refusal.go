package service

import (
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

// MinRetryDelay is the least that a refused client waits: a few queue delays of
// an overloaded node.
const MinRetryDelay = 50 * time.Millisecond

// outageRetryDelay is what a client waits before it repeats a read that an
// unavailable partition blocks.
const outageRetryDelay = 250 * time.Millisecond

// ShedCall refuses call as overloaded, which makes its client repeat it.
func (e *Environment) ShedCall(call Call, reason string) {
	call.Respond(e.NewShedResponse(reason, MinRetryDelay))
}

// NewShedResponse also counts the request as shed.
func (e *Environment) NewShedResponse(reason string, retryDelay time.Duration) *api.Response {
	e.Metrics.Increment(metrics.RequestsShed)
	return &api.Response{Error: &api.Error{Code: api.ErrorCode_ERROR_CODE_OVERLOADED, Message: reason, RetryAfterMs: uint32(retryDelay.Milliseconds())}}
}

// GetRequestTimeout returns how long the sender of call waits after its arrival, or 0 without a limit.
func GetRequestTimeout(call Call) time.Duration {
	return time.Duration(call.GetRequest().TimeoutMs) * time.Millisecond
}

// DropIfLate refuses a request whose caller has stopped waiting.
func (e *Environment) DropIfLate(call Call) (isDropped bool) {
	timeout, delay := GetRequestTimeout(call), e.Loop.Now()-call.GetArrivalTime()
	if timeout == 0 || delay < timeout {
		return false
	}
	e.Metrics.Increment(metrics.RequestsLate)
	e.ShedCall(call, fmt.Sprintf("the request was queued for %v, which exceeds its timeout of %v", delay, timeout))
	return true
}

// RejectIfSplit answers a call that was routed by an earlier range.
func (l *Leadership) RejectIfSplit(call Call) (isRejected bool) {
	partition, generation := l.Partition.State.Partition, call.GetRequest().RangeGeneration
	switch {
	case generation == partition.RangeGeneration:
		return false
	case generation < partition.RangeGeneration:
		call.Respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_RANGE_CHANGED,
			"partition %d has range generation %d, not %d", l.PartitionID, partition.RangeGeneration, generation))
	default:
		// The client has seen a split that this leader has not, so it is deposed.
		call.Respond(&api.Response{Error: &api.Error{Code: api.ErrorCode_ERROR_CODE_NOT_LEADER}})
	}
	return true
}

// NewOutageResponse makes the client repeat a request that depends on an unavailable partition.
func NewOutageResponse(format string, arguments ...any) *api.Response {
	response := api.NewErrorResponse(api.ErrorCode_ERROR_CODE_OVERLOADED, format, arguments...)
	response.Error.RetryAfterMs, response.Error.ParticipantUnavailable = uint32(outageRetryDelay.Milliseconds()), true
	return response
}

// NewSnapshotExpiredResponse reports that a partition does not retain the versions of a snapshot.
func NewSnapshotExpiredResponse(partitionID, snapshotID uint64) *api.Response {
	return api.NewErrorResponse(api.ErrorCode_ERROR_CODE_SNAPSHOT_EXPIRED, "partition %d has no pin for snapshot %x", partitionID, snapshotID)
}
