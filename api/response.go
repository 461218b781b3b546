package api

import "fmt"

// NewErrorResponse builds a response that holds an error.
func NewErrorResponse(code ErrorCode, format string, arguments ...any) *Response {
	return &Response{Error: &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}}
}

// NewAbortedOutcome builds the outcome of an aborted transaction.
func NewAbortedOutcome(cause AbortCause) *Outcome {
	return &Outcome{State: TransactionState_TRANSACTION_STATE_ABORTED, Cause: cause}
}

// NewLimitOutcome builds the outcome of a transaction that has reached the limit that
// description names.
func NewLimitOutcome(description string) *Outcome {
	outcome := NewAbortedOutcome(AbortCause_ABORT_CAUSE_OVERLOADED)
	outcome.Key = []byte(description)
	return outcome
}

// GetLimitDescription returns the argument of NewLimitOutcome, or "".
func (o *Outcome) GetLimitDescription() string {
	if o.GetCause() != AbortCause_ABORT_CAUSE_OVERLOADED {
		return ""
	}
	return string(o.Key)
}

// IsCommitted reports whether the state is committed.
func (o *Outcome) IsCommitted() bool {
	return o.GetState() == TransactionState_TRANSACTION_STATE_COMMITTED
}

// IsFinal reports whether the state is committed or aborted.
func (o *Outcome) IsFinal() bool {
	return o.IsCommitted() || o.GetState() == TransactionState_TRANSACTION_STATE_ABORTED
}
