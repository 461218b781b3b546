package client

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
	"github.com/handoffdb/handoffdb/internal/router/permits"
)

// The causes of an AbortedError, besides the error of a context that ended.
var (
	// ErrConflict means that an older transaction needed one of the locks, that a key
	// was busy, or that a status query or rollback ended the transaction during a lock
	// wait or a commit. A split that takes it beyond 1,024 partitions causes it too.
	ErrConflict = errors.New("lock conflict with an older transaction")
	// ErrTimeout means that the transaction's timeout passed, or that the cluster
	// did not hear from the client for 10 seconds, or for 1.5 while the transaction
	// blocked another, or that it held locks while the client could not reach one of its
	// leaders for about 2 seconds. If the cause also matches ErrOutcomeExpired,
	// a partition treated the transaction's ID as expired.
	ErrTimeout = errors.New("transaction timeout passed")
	// ErrRolledBack means that a partition had been told to roll back.
	ErrRolledBack = errors.New("rolled back")
	// ErrSettled means that the transaction was refused before it was prepared
	// everywhere: by a status query, or because its commit stalled or a leader could not
	// reach another of its partitions for 2 seconds. A commit that is only slow to execute
	// is not refused. A restore, an accepted loss or a misused Token causes it too.
	ErrSettled = errors.New("settled before it was prepared")
	// ErrContextLost means that a failover lost the transaction's locks and writes,
	// and that the client could not rebuild them.
	ErrContextLost = errors.New("transaction context lost in a failover")
	// ErrNoCapacity means that a node had no memory or disk space for it. The
	// AbortedError's text names the limit.
	ErrNoCapacity = errors.New("node has no memory or disk space for the transaction")
)

var (
	// ErrClosed reports use of a closed Client.
	ErrClosed = router.ErrClosed
	// ErrDiskFull is the cause of an OverloadedError for a write that needs more disk
	// space than a partition has. Reads, and all but large deletes, still succeed.
	ErrDiskFull = errors.New("disk is full")
	// ErrPermissionDenied reports that the client's role forbids a request.
	ErrPermissionDenied = errors.New("permission denied")
	// ErrSnapshotExpired reports a read from a snapshot that has timed out or is
	// closed.
	ErrSnapshotExpired = errors.New("snapshot has expired")
	// ErrOutcomeExpired is the cause of an OutcomeUnknownError for a transaction
	// that, by its start time, is older than the cluster's retention, that may
	// belong to another cluster, or whose record may have been on lost disks.
	ErrOutcomeExpired = errors.New("transaction is older than the outcome retention, from another cluster, or may precede an accepted loss of data; check the client's clock if it is recent and no partition was recovered")
)

// AbortedError reports that a transaction ended without effects. The caller may
// rerun it. A commit whose outcome is unknown never yields an AbortedError.
type AbortedError struct {
	TransactionID TransactionID
	// Cause matches, with errors.Is, ErrConflict, ErrTimeout, ErrRolledBack,
	// ErrSettled, ErrContextLost, ErrNoCapacity or the error of a context. With
	// ErrConflict it may be a *BusyKeyError.
	Cause error
}

func (e *AbortedError) Error() string {
	return fmt.Sprintf("transaction %s aborted: %v", e.TransactionID, e.Cause)
}

func (e *AbortedError) Unwrap() error { return e.Cause }

// OutcomeUnknownError reports that a transaction may have committed. Apart from
// ErrCommitted, it is the only error after which that is possible. Call Client.GetStatus
// before rerunning. With errors.Is it matches Cause, such as the error of a context.
type OutcomeUnknownError struct {
	TransactionID TransactionID
	Cause         error
}

func (e *OutcomeUnknownError) Error() string {
	return fmt.Sprintf("outcome of transaction %s is unknown: %v", e.TransactionID, e.Cause)
}

func (e *OutcomeUnknownError) Unwrap() error { return e.Cause }

// OverloadedError reports that a node or the client refused to start a transaction.
// The caller may rerun it after RetryAfter.
type OverloadedError struct {
	RetryAfter time.Duration
	// Cause is nil, or matches ErrDiskFull.
	Cause error
	// Reason is the node's explanation, which names the limit if one was reached. It may be empty.
	Reason string
	// isQueueRefusal is set if the call got no permit, and so sent nothing.
	isQueueRefusal bool
}

func (e *OverloadedError) Unwrap() error { return e.Cause }

func (e *OverloadedError) Error() string {
	if e.Cause != nil {
		return e.Cause.Error()
	}
	if e.Reason != "" {
		return fmt.Sprintf("cluster is overloaded: %s; retry after %v", e.Reason, e.RetryAfter)
	}
	return fmt.Sprintf("cluster is overloaded; retry after %v", e.RetryAfter)
}

// InvalidError reports input that no retry can make acceptable, a call after Rollback, or a
// request that must wait for an operator: the cluster is being restored, or the format
// version that it needs is not active yet.
type InvalidError struct {
	Reason string
}

func (e *InvalidError) Error() string { return "invalid request: " + e.Reason }

func newInvalidError(format string, arguments ...any) error {
	return &InvalidError{fmt.Sprintf(format, arguments...)}
}

// ConditionError reports that a transaction ended without effects, because a
// condition, floor or ceiling on Key failed.
type ConditionError struct {
	Key []byte
	// OtherFailedKeys and PassedKeys describe the further conditions on the partition of Key, for up to
	// 4 KiB of keys. PassedKeys has those of Insert and the Require operations, if nothing failed for them.
	OtherFailedKeys, PassedKeys [][]byte
}

// HasFailed reports whether a condition, floor or ceiling on key is known to have failed.
func (e *ConditionError) HasFailed(key []byte) bool {
	return bytes.Equal(e.Key, key) || containsKey(e.OtherFailedKeys, key)
}

// HasPassed reports whether the conditions on key are known to have held. For a key on another
// partition than Key, both HasPassed and HasFailed are false.
func (e *ConditionError) HasPassed(key []byte) bool { return containsKey(e.PassedKeys, key) }

func containsKey(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(listed []byte) bool { return bytes.Equal(listed, key) })
}

func (e *ConditionError) Error() string { return fmt.Sprintf("condition on key %q failed", e.Key) }

// IsRetryable reports whether err permits rerunning the whole transaction.
func IsRetryable(err error) bool {
	_, isAborted := errors.AsType[*AbortedError](err)
	_, isOverloaded := errors.AsType[*OverloadedError](err)
	_, isUnknown := errors.AsType[*OutcomeUnknownError](err)
	return (isAborted || isOverloaded) && !isUnknown
}

func isQueueRefusal(err error) bool {
	overloaded, isOverloaded := errors.AsType[*OverloadedError](err)
	return isOverloaded && overloaded.isQueueRefusal
}

// convertAbortedOutcome returns the error that describes an aborted outcome.
func convertAbortedOutcome(id TransactionID, outcome *api.Outcome) error {
	cause := ErrSettled
	switch outcome.Cause {
	case api.AbortCause_ABORT_CAUSE_CONDITION_FAILED:
		return &ConditionError{outcome.Key, outcome.OtherFailedKeys, outcome.PassedKeys}
	case api.AbortCause_ABORT_CAUSE_INVALID_ADD:
		return newInvalidError("value of key %q is not an integer or is too long, the sum overflows, "+
			"or the values that Add changes on its partition exceed the limit of %d MiB per commit", outcome.Key, api.MaxAddedBytes>>20)
	case api.AbortCause_ABORT_CAUSE_CONFLICT:
		cause = ErrConflict
	case api.AbortCause_ABORT_CAUSE_TIMEOUT:
		cause = ErrTimeout
	case api.AbortCause_ABORT_CAUSE_ROLLBACK:
		cause = ErrRolledBack
	case api.AbortCause_ABORT_CAUSE_CONTEXT_LOST:
		cause = ErrContextLost
	case api.AbortCause_ABORT_CAUSE_OVERLOADED:
		cause = ErrNoCapacity
		if limit := outcome.GetLimitDescription(); limit != "" {
			cause = fmt.Errorf("%w: %s", ErrNoCapacity, limit)
		}
	case api.AbortCause_ABORT_CAUSE_UNKNOWN_PARTICIPANT:
		// The client names only partitions that exist, so the leader's routes were stale
		// or those partitions are unavailable.
		cause = fmt.Errorf("%w: a leader cannot reach partitions %v", ErrSettled, outcome.Participants)
	}
	return &AbortedError{id, cause}
}

// convertResponseError replaces an error that a node sent, or the refusal of a permit, by its public type.
func convertResponseError(err error) error {
	if refusal, ok := errors.AsType[*permits.RefusalError](err); ok {
		return &OverloadedError{RetryAfter: refusal.RetryAfter, Reason: refusal.Reason, isQueueRefusal: true}
	}
	responseErr, ok := errors.AsType[*router.ResponseError](err)
	if !ok {
		return err
	}
	switch responseErr.Code {
	case api.ErrorCode_ERROR_CODE_OVERLOADED:
		overloaded := &OverloadedError{RetryAfter: responseErr.RetryAfter, Reason: responseErr.Message}
		if responseErr.IsDiskFull {
			overloaded.Cause = fmt.Errorf("%w: %s", ErrDiskFull, responseErr.Message)
		}
		return overloaded
	case api.ErrorCode_ERROR_CODE_SNAPSHOT_EXPIRED:
		return ErrSnapshotExpired
	case api.ErrorCode_ERROR_CODE_PERMISSION_DENIED:
		return fmt.Errorf("%w: %s", ErrPermissionDenied, responseErr.Message)
	}
	return &InvalidError{responseErr.Error()}
}

// convertValidationError converts the result of one of api's Validate functions.
func convertValidationError(err error) error {
	if err == nil {
		return nil
	}
	return &InvalidError{err.Error()}
}

var errRangeOptionsIgnored = &InvalidError{"a node's build has no reverse scans and range deletes; upgrade all nodes first"}

var errMalformedResponse = errors.New("node sent a response that does not match the request")
