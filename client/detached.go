package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/txnclient"
)

// A detached transaction needs no state in a Client. Each call resumes it from a
// Token, and an earlier or later call may be running in another process. So:
//
//   - No call knows that the commit has not been sent. Only the home partition
//     decides an abort, and participants are told of it only afterwards.
//   - All requests of one call have one sequence number, derived from the token and
//     the statement. A resent call repeats it however it is divided into requests.
//   - Every statement reaches the home partition, and a commit has a lower number
//     than any statement from the same token. The home therefore ignores a commit
//     whose token omits a statement.

// ErrCommitted reports a call of a Txn that has committed. For a detached transaction,
// that is a statement, or an invalid or changed commit.
var ErrCommitted = errors.New("transaction has already committed")

var errStatementChanged = &InvalidError{"an earlier statement of the transaction is unanswered, and this call neither repeats nor includes it"}

// BeginDetached starts a transaction that any Client of the cluster can continue,
// as the gRPC gateway does. The partition of key becomes its home. previous is nil,
// or a token of an aborted attempt whose age it inherits.
//
// Calls must be sequential, and each must pass the latest token. After an
// *OutcomeUnknownError, an *OverloadedError or an error of ctx, the caller may only repeat
// the identical call, call RollbackDetached or query the status. The transaction is never
// rebuilt after a failover, and keeps its locks until its timeout, which each partition
// counts from its first statement there. ErrContextLost means that a failover, and nothing else, has
// ended it, within the timeout after this call.
func (c *Client) BeginDetached(ctx context.Context, key []byte, previous Token, options ...TxnOption) (TransactionID, Token, error) {
	t := c.Begin(options...)
	if t.err != nil {
		return TransactionID{}, nil, t.err
	}
	if err := t.validateAccess(key, nil); err != nil {
		return TransactionID{}, nil, err
	}
	if len(previous) > 0 {
		state, err := previous.decode()
		if err != nil {
			return TransactionID{}, nil, err
		}
		t.priority = state.Priority
	}
	t.detachedTimeout = c.applyOptions(options).timeout
	if _, err := t.ensureParticipant(ctx, key); err != nil {
		return TransactionID{}, nil, err
	}
	token, err := t.encodeToken()
	return t.id, token, err
}

// ExecuteDetached runs the puts and deletes of statement, then its key reads, then
// the first page of its range. It returns a value for each key, and the next token.
// statement has no header. An invalid statement aborts the transaction.
func (c *Client) ExecuteDetached(ctx context.Context, token Token, statement *api.Statement) (*api.ReadResult, Token, error) {
	if err := validateDetachedStatement(statement); err != nil {
		return nil, nil, c.RefuseDetached(ctx, token, err)
	}
	t, err := c.resumeOrRefuse(ctx, token)
	if err != nil {
		return nil, nil, err
	}
	t.caller, t.permissionBoundaries = platform.GetCaller(ctx), platform.GetPermissionBoundaries(ctx)
	// The digest keeps a different statement from passing as a resent one, whose
	// writes a partition would skip. The lowest bit is left to the commit.
	digest := txnclient.ComputeChecksum(api.MustMarshal(statement))
	sequence := (t.sequence>>api.StatementNumberShift+1)<<api.StatementNumberShift | uint64(digest&^1)
	if c.unanswered.IsOmitted(t.id, t.sequence, sequence) {
		return nil, nil, c.RefuseDetached(ctx, token, errStatementChanged)
	}
	t.sequence = sequence
	c.unanswered.AddStatement(t.id, sequence)
	result, err := t.executeDetached(ctx, statement)
	if err == nil {
		c.unanswered.RemoveStatement(t.id, sequence)
		if token, err = t.encodeToken(); err == nil {
			if t.isResultDiscarded {
				return nil, nil, &platform.DiscardedResultError{ByteCount: t.resultBytes + len(token)}
			}
			return result, token, nil
		}
	}
	if _, isOverloaded := errors.AsType[*OverloadedError](err); !isOverloaded {
		if err = t.forceOutcome(ctx, err); err == nil {
			err = ErrCommitted
		}
		if t.outcome != nil {
			c.unanswered.RemoveStatement(t.id, sequence)
		}
	}
	return nil, nil, err
}

// validateDetachedStatement also ensures that each partition receives all its writes
// in one request, as their common sequence number requires.
func validateDetachedStatement(statement *api.Statement) error {
	size := 0
	for _, mutation := range statement.Mutations {
		if mutation.Kind != api.MutationKind_MUTATION_KIND_PUT && mutation.Kind != api.MutationKind_MUTATION_KIND_DELETE {
			return newInvalidError("statement has a mutation of kind %s, expected put or delete", mutation.Kind)
		}
		if err := api.ValidateRow(mutation.Key, mutation.Value); err != nil {
			return convertValidationError(err)
		}
		size += getRowSize(mutation.Key, mutation.Value)
	}
	for _, read := range statement.Keys {
		if err := api.ValidateKey(read.Key); err != nil {
			return convertValidationError(err)
		}
		size += getRowSize(read.Key, nil)
	}
	if len(statement.Keys) > 0 && statement.Range.GetDelete() {
		return newInvalidError("statement both reads keys and deletes a range, expected one of them")
	}
	if len(statement.Keys) > api.MaxPageRows {
		return newInvalidError("statement reads %d keys, expected at most %d", len(statement.Keys), api.MaxPageRows)
	}
	if size > maxOperationBytes {
		return newInvalidError("statement has %d bytes, expected at most %d", size, maxOperationBytes)
	}
	return convertValidationError(api.ValidateRange(statement.Range.GetStart(), statement.Range.GetEnd()))
}

func (t *Txn) executeDetached(ctx context.Context, statement *api.Statement) (*api.ReadResult, error) {
	// Splits are followed only afterwards, so that each copy of statement has the same recipients.
	for _, mutation := range statement.Mutations {
		p, err := t.ensureParticipant(ctx, mutation.Key)
		if err != nil {
			return nil, err
		}
		p.buffer, p.isFlushing = append(p.buffer, mutation), true
	}
	values := make([]Value, len(statement.Keys))
	for index, read := range statement.Keys {
		p, err := t.ensureParticipant(ctx, read.Key)
		if err != nil {
			return nil, err
		}
		p.reads = append(p.reads, pendingRead{read, &values[index]})
	}
	pending := &pendingPage{bounds: statement.Range}
	if bounds := statement.Range; bounds != nil && !bounds.IsEmpty() {
		p, err := t.ensureParticipant(ctx, bounds.GetFirstKey())
		if err != nil {
			return nil, err
		}
		p.page = pending
	}
	t.participants[0].mustReceiveStatement = true
	t.clearResult = func() {
		clear(values)
		pending.result = page{}
	}
	if err := t.followKnownSplits(ctx); err != nil {
		return nil, err
	}
	if err := t.exchangeWithParticipants(ctx); err != nil {
		return nil, err
	}
	result := pending.result.convertToResult(statement.Range)
	for _, value := range values {
		result.Values = append(result.Values, &api.Value{Found: value.Found, Value: value.Value})
	}
	return result, nil
}

// CommitDetached is Txn.Commit for a detached transaction. Repeating it with the
// same arguments, on any Client, applies the transaction at most once. From format version
// 3 on, at most one of several calls with different operations takes effect, and the others
// then return ErrCommitted.
func (c *Client) CommitDetached(ctx context.Context, token Token, operations ...Operation) error {
	_, err := c.CommitDetachedWithTimestamp(ctx, token, operations...)
	return err
}

// CommitDetachedWithTimestamp is CommitDetached, and also returns what Txn.GetCommitTimestamp does.
func (c *Client) CommitDetachedWithTimestamp(ctx context.Context, token Token, operations ...Operation) (timestamp int64, err error) {
	t, err := c.resumeOrRefuse(ctx, token)
	if err != nil {
		return 0, err
	}
	err = t.commitResumed(ctx, token, operations)
	return t.commitTimestamp, err
}

func (t *Txn) commitResumed(ctx context.Context, token Token, operations []Operation) error {
	c := t.client
	if _, err := t.validateOperations(operations); err != nil {
		return c.RefuseDetached(ctx, token, err)
	}
	if c.unanswered.IsOmitted(t.id, t.sequence, t.sequence+1) {
		return c.RefuseDetached(ctx, token, errStatementChanged)
	}
	t.sequence++
	t.commitDigest = computeCommitDigest(t.sequence, operations)
	if err := t.commitDetached(ctx, operations); isQueueRefusal(err) {
		// An earlier copy may have committed, and a status query would cost the overloaded
		// node as much as the commit.
		return t.endWithUnknownOutcome(err)
	} else if err != nil {
		return t.forceOutcome(ctx, err)
	}
	return t.acceptCommit()
}

// commitDetached returns nil if the transaction has committed, and otherwise the
// reason to ask the home partition.
func (t *Txn) commitDetached(ctx context.Context, operations []Operation) error {
	if err := t.followKnownSplits(ctx); err != nil {
		return err
	}
	if err := t.Apply(ctx, operations...); err != nil {
		return err
	}
	if err := t.checkUndecided(ctx, t.participants[1:]); err != nil {
		return err
	}
	t.isCommitting = true
	if err := t.exchangeRequests(ctx); err != nil || t.outcome != nil {
		return err
	}
	// The votes decide only if they answer this copy's participant lists. Another
	// copy may have seen other splits, and logged a participant that has not voted.
	for _, p := range t.participants {
		if !p.hasMatchingVote() {
			return &AbortedError{t.id, ErrSettled}
		}
	}
	return nil
}

// checkUndecided must separate the choice of added participants from their commit requests.
// A partition without a context cannot tell that another copy of this commit was applied
// by a partition that it has since split from. That is impossible if the transaction is
// undecided after the participants were chosen.
func (t *Txn) checkUndecided(ctx context.Context, added []*participant) error {
	if !t.isDetached() || !slices.ContainsFunc(added, func(p *participant) bool { return p.epoch == 0 }) {
		return nil
	}
	outcome, err := t.client.queryOutcome(ctx, t.id, false, api.Permit_PERMIT_UNSPECIFIED, 0)
	if err != nil {
		return t.convertRouterError(err)
	}
	if outcome.State != api.TransactionState_TRANSACTION_STATE_UNDECIDED {
		return t.convertOutcome(outcome)
	}
	return nil
}

// resumeOrRefuse is resumeTransaction, and treats a token with a wrong range as an invalid call.
func (c *Client) resumeOrRefuse(ctx context.Context, token Token) (*Txn, error) {
	t, err := c.resumeTransaction(ctx, token)
	if errors.Is(err, errSpanMismatch) {
		return nil, c.RefuseDetached(ctx, token, errors.Unwrap(err))
	}
	return t, err
}

// RefuseDetached aborts a transaction because one of its calls is invalid, so that it
// cannot commit without that call. It returns reason once the abort is durable,
// ErrCommitted if a commit came first, an *InvalidError for a malformed token, and
// otherwise an *OutcomeUnknownError.
func (c *Client) RefuseDetached(ctx context.Context, token Token, reason error) error {
	state, err := token.decode()
	if err != nil {
		return err
	}
	status, err := c.RollbackDetached(ctx, token)
	switch {
	case status == StatusAborted:
		return reason
	case status == StatusCommitted:
		return ErrCommitted
	case errors.As(err, new(*OutcomeUnknownError)):
		return err
	}
	return &OutcomeUnknownError{TransactionID(state.Id), cmp.Or(err, ErrOutcomeExpired)}
}

// RollbackDetached is like GetStatus, and also releases the locks on the partitions
// that token names. It returns StatusCommitted if a commit came first.
func (c *Client) RollbackDetached(ctx context.Context, token Token) (Status, error) {
	t, err := c.resumeTransaction(ctx, token)
	switch unknown, _ := errors.AsType[*OutcomeUnknownError](err); {
	case errors.Is(err, ErrOutcomeExpired):
		return StatusExpired, nil
	case errors.Is(err, errSpanMismatch):
		return c.GetStatus(ctx, unknown.TransactionID)
	case err != nil:
		return "", err
	}
	outcome, err := t.forceOutcomeAndRelease(ctx, t.participants, api.Permit_PERMIT_EXEMPT, 0)
	if err != nil {
		return "", err
	}
	return statusByState[outcome.State], nil
}
