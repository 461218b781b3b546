package api

import "math"

// UnknownCopyAgeMs is the Request.FirstCopyAgeMs of a commit that another process may have sent before.
const UnknownCopyAgeMs = math.MaxUint32

// NewLostOutcome builds the outcome of a transaction that may have committed, but of which
// a record was lost. A participant that logs it discards its writes.
func NewLostOutcome(participants []uint64) *Outcome {
	return &Outcome{State: TransactionState_TRANSACTION_STATE_EXPIRED, Cause: AbortCause_ABORT_CAUSE_RECORD_LOST, Participants: participants}
}

// IsLost reports whether the outcome is one of NewLostOutcome.
func (o *Outcome) IsLost() bool { return o.GetCause() == AbortCause_ABORT_CAUSE_RECORD_LOST }

// The values of IncompleteTransaction.State.
const (
	PreparedState  = "prepared"
	CommittedState = "committed"
	DiscardedState = "discarded"
	// UnconfirmedState is that of a commit that is in a replica's log, but above its commit index.
	UnconfirmedState = "unconfirmed"
)
