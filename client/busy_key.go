package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// BusyKeyError is the cause of an AbortedError for a transaction that would have waited too
// long for the lock on Key. It matches ErrConflict. If the transaction has waited until
// shortly before the deadline of its context, it also matches context.DeadlineExceeded.
type BusyKeyError struct {
	// Key is the key, or the start of a scanned range.
	Key []byte
	// RetryAfter is when a rerun is expected to find room in the key's queue. It is 0 if unknown.
	RetryAfter time.Duration

	isTimedOut, isRerunScheduled bool
}

func (e *BusyKeyError) Error() string {
	if e.isTimedOut {
		return fmt.Sprintf("key %q is busy: another transaction held its lock until the deadline", e.Key)
	}
	return fmt.Sprintf("key %q is busy: too many transactions wait for its lock; retry after %v", e.Key, e.RetryAfter)
}

// Is implements errors.Is.
func (e *BusyKeyError) Is(target error) bool {
	return target == ErrConflict || e.isTimedOut && target == context.DeadlineExceeded
}

// handleBusyKey returns the reason to give up after p has ended a wait for a lock.
func (t *Txn) handleBusyKey(p *participant, isCommit bool) error {
	outcome, refusal := p.call.Response.Outcome, p.call.Response.BusyKey
	if outcome.GetState() != api.TransactionState_TRANSACTION_STATE_ABORTED {
		return errMalformedResponse
	}
	if t.reportedAbort = outcome; isCommit {
		p.vote, t.outcome = outcome, outcome
	}
	retryAfter := time.Duration(refusal.RetryAfterMs) * time.Millisecond
	return &AbortedError{t.id, &BusyKeyError{refusal.Key, retryAfter, refusal.TimedOut, refusal.RerunScheduled}}
}

// rerunState is what the leaders are told about the reruns of an attempt of Run.
type rerunState struct {
	// rerunDeadline is the monotonic time by which a rerun must end, or 0 outside Run.
	rerunDeadline time.Duration
	// isScheduledRerun is set if a leader has assigned the start time of this attempt.
	isScheduledRerun bool
}

// newRerunState returns the state for an attempt of Run that follows previousErr, which may be nil.
func (c *Client) newRerunState(ctx context.Context, previousErr error) rerunState {
	deadline := c.router.GetDeadline(ctx)
	if deadline == 0 {
		deadline = c.platform.GetMonotonicTime() + DefaultTransactionTimeout
	}
	busy, isBusy := errors.AsType[*BusyKeyError](previousErr)
	return rerunState{deadline, isBusy && busy.isRerunScheduled}
}

// getRerunTimeoutMs returns api.TransactionHeader.RerunTimeoutMs.
func (s rerunState) getRerunTimeoutMs(now time.Duration) uint32 {
	if s.rerunDeadline == 0 {
		return 0
	}
	return api.ConvertToMilliseconds(s.rerunDeadline - now)
}

// canRerun reports whether a rerun after busy can end in time. A wait that has timed out
// long before rerunDeadline had a shorter context of its own.
func (s rerunState) canRerun(busy *BusyKeyError, now time.Duration) bool {
	if busy.isTimedOut {
		return now+api.MaxDeadlineMargin < s.rerunDeadline
	}
	return busy.isRerunScheduled && now+busy.RetryAfter < s.rerunDeadline
}
