package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
	"github.com/handoffdb/handoffdb/internal/txnclient"
)

// commitState is the progress of a transaction's commit.
type commitState struct {
	isCommitting bool
	// isCommitSent is set once a participant may have received a logged Commit.
	//
	// Invariant: from then on, the transaction is reported aborted only if outcome
	// says so. Otherwise the caller could rerun a transaction that has committed.
	isCommitSent bool
	// isCommitRepeated is set once a split or a lost context has required a second Commit.
	isCommitRepeated bool
	// hasYieldedCommit is set once lockHolder.YieldLocks has asked the participants to resolve the commit.
	hasYieldedCommit bool
	// firstCommitTime is when the first Commit was started, or 0.
	firstCommitTime time.Duration
	// hasUnsafeRecoveryTag is set if the ID's tag shows which unsafe recoveries of its home preceded it.
	hasUnsafeRecoveryTag bool
	// hasLossCounts is set unless a gateway of format version 3 has encoded the token.
	hasLossCounts bool
	// commitDigest identifies the operations of a detached commit, and is otherwise 0.
	commitDigest uint64
	// outcome is a final answer to Commit or Status.
	outcome *api.Outcome
	// reportedAbort is the aborted outcome that a participant reported, if any.
	reportedAbort   *api.Outcome
	isCommitted     bool
	commitTimestamp int64
}

// Commit applies operations as Apply does, and commits the transaction.
//
// It returns nil once the transaction is durable on a majority of the replicas of
// each partition. While a partition is unavailable, it waits, unless another one
// refuses to prepare for that reason. If ctx ends after the commit was sent, it
// returns an *OutcomeUnknownError. After any other error the transaction has no effects,
// except that a second Commit of a committed transaction returns ErrCommitted.
// If ctx would probably end before the answer, it aborts with context.DeadlineExceeded instead.
func (t *Txn) Commit(ctx context.Context, operations ...Operation) error {
	if err := t.Apply(ctx, operations...); err != nil {
		return err
	}
	if t.needsFlushBeforeCommit() {
		if err := t.Flush(ctx); err != nil {
			return err
		}
	}
	t.isCommitting = true
	isOneShot := t.sequence == 0
	reason := t.exchangeWithParticipants(ctx)
	participants := t.participants
	var err error
	switch {
	case reason == nil:
		t.finishCommitted()
		for _, p := range participants {
			p.releaseStorage()
		}
		return nil
	case t.isCommitSent && t.outcome == nil:
		err = t.forceOutcome(ctx, reason)
	default:
		err = t.abort(reason)
	}
	if isOneShot && !t.isIDRequested && IsRetryable(err) && t.hasStaleRoute(participants) {
		return t.commitAsNewAttempt(ctx, participants)
	}
	return err
}

// GetCommitTimestamp returns the timestamp that orders the transaction's writes.
// It is meaningful only after a transaction with writes has committed.
func (t *Txn) GetCommitTimestamp() int64 { return t.commitTimestamp }

// needsFlushBeforeCommit reports whether the buffered writes cannot travel with
// Commit: they do not fit, or a condition must see one of them.
func (t *Txn) needsFlushBeforeCommit() bool {
	for _, p := range t.participants {
		for _, mutation := range p.buffer {
			if _, hasOperation := t.operationKeys[string(mutation.Key)]; hasOperation {
				return true
			}
		}
	}
	return t.bufferedBytes+t.operationBytes > maxOperationBytes
}

// assignCommitParticipants gives each of recipients the current participant list.
// The requests of all other participants keep the list that they were sent with.
func (t *Txn) assignCommitParticipants(recipients []*participant) {
	ids := t.listParticipantIDs()
	for _, p := range recipients {
		p.commitParticipants = ids
	}
}

func (t *Txn) listParticipantIDs() []uint64 {
	ids := make([]uint64, len(t.participants))
	for index, p := range t.participants {
		ids[index] = p.span.Id
	}
	return ids
}

func (t *Txn) sendCommit(batch *router.Batch, p *participant) {
	commit := &p.getStorage().commit
	*commit = api.Commit{
		Header:            t.newHeader(p),
		Participants:      p.commitParticipants,
		LossCounts:        t.listLossCounts(p),
		Digest:            t.commitDigest,
		PreviousTimestamp: t.client.order.getTimestamp(),
		Mutations:         p.buffer[:len(p.buffer):len(p.buffer)],
		// A reader of several partitions logs its commit, which carries timestamps
		// between them and so orders it against snapshots. So does one that has resent its first
		// statement: the other copy may arrive late, or a failed leader may have listed its ID.
		ReadOnly: !t.hasWrites && !t.isIDRequested && !p.needsAbortRecord && len(t.participants) == 1,
	}
	commit.AcceptsRecordRequest = commit.ReadOnly
	for _, operation := range p.operations {
		t.appendOperation(commit, operation)
	}
	p.call = router.Call{Request: p.storage.wrapCommit(commit)}
	isDistributed := len(commit.Participants) > 1
	commit.Header.Started = commit.Header.Started || isDistributed
	if !t.isDetached() && (!isDistributed && t.sequence == 1 || p.permit.IsRefusable()) {
		p.call.Shedding = router.ShedUnexecuted
	}
	if commit.ReadOnly {
		p.call.Deadline = t.deadline
	} else {
		t.isCommitSent = true
		t.setCopyAge(&p.call)
	}
	t.startCall(batch, p)
}

// setCopyAge marks a request that may follow a commit. A leader of format version 3, which knows
// no loss counts, recognizes the repetition of a lost commit by that age.
func (t *Txn) setCopyAge(call *router.Call) {
	if t.isDetached() {
		if t.hasUnsafeRecoveryTag {
			call.Request.FirstCopyAgeMs = api.UnknownCopyAgeMs
		}
		return
	}
	now := t.client.platform.GetMonotonicTime()
	t.firstCommitTime = cmp.Or(t.firstCommitTime, now)
	if call.FirstCopyTime = t.firstCommitTime; t.isCommitRepeated {
		call.Request.FirstCopyAgeMs = api.ConvertToMilliseconds(now - t.firstCommitTime)
	}
}

// handleVote processes a participant's answer to Commit.
func (t *Txn) handleVote(batch *router.Batch, p *participant, vote *api.Outcome) error {
	if vote == nil {
		return errMalformedResponse
	}
	p.vote = vote
	if vote.IsFinal() {
		t.outcome = vote
	}
	if !vote.IsCommitted() && vote.State != api.TransactionState_TRANSACTION_STATE_PREPARED {
		return t.convertOutcome(vote)
	}
	if t.outcome != nil {
		return nil
	}
	if slices.ContainsFunc(p.dependents, t.mayHaveOtherLossCount) && !p.hasMatchingVote() {
		return &AbortedError{t.id, ErrSettled}
	}
	t.sendNextRequests(batch, p.dependents...)
	return nil
}

// forceOutcome asks the home partition for the outcome, after the client gave up on the
// commit for reason.
//
// Invariant: a detached transaction reports ErrContextLost only within its timeout, and only if that is
// the recorded cause. Its caller may then replay it under a new ID, which would undo any other abort.
func (t *Txn) forceOutcome(ctx context.Context, reason error) error {
	isFailover := t.isDetached() && errors.Is(reason, ErrContextLost)
	// A leader forgets a context some time after its timeout, and then answers as after a failover.
	if isFailover && t.client.platform.GetWallTime()-t.id.StartTime() >= int64(t.detachedTimeout) {
		reason, isFailover = &AbortedError{t.id, ErrTimeout}, false
	}
	// The transaction holds locks meanwhile, so it must not wait behind the queries of GetStatus.
	outcome, err := t.client.sendStatusQuery(ctx, &api.Status{TransactionId: t.id[:], Settle: true, ContextLost: isFailover}, api.Permit_PERMIT_EXEMPT, 0)
	switch cause := errors.Unwrap(reason); {
	case err != nil && errors.Is(cause, err):
		// ctx had already ended, and cause names the partition that did not answer.
		return t.endWithUnknownOutcome(cause)
	case err != nil:
		return t.endWithUnknownOutcome(err)
	case !outcome.IsFinal():
		return t.endWithUnknownOutcome(ErrOutcomeExpired)
	}
	t.outcome = outcome
	if outcome.IsCommitted() {
		return t.acceptCommit()
	}
	if specific := convertAbortedOutcome(t.id, outcome); isFailover || !IsRetryable(specific) {
		reason = specific
	}
	t.reportedAbort = outcome
	return t.abort(reason)
}

// finishCommitted ends a committed transaction, and tells the prepared participants.
func (t *Txn) finishCommitted() {
	t.isCommitted = true
	t.client.counters.commits.Add(1)
	t.commitTimestamp = t.outcome.GetTimestamp()
	if t.outcome == nil {
		for _, p := range t.participants {
			t.commitTimestamp = max(t.commitTimestamp, p.vote.Timestamp)
		}
	}
	t.client.order.recordCommit(t.commitTimestamp)
	participantIDs := t.outcome.GetParticipants()
	var finish *api.Request
	for _, p := range t.participants {
		if p.vote.GetState() != api.TransactionState_TRANSACTION_STATE_PREPARED {
			continue
		}
		if finish == nil {
			if len(participantIDs) == 0 {
				participantIDs = t.listParticipantIDs()
			}
			finish = newFinishRequest(t.id, &api.Outcome{
				State:        api.TransactionState_TRANSACTION_STATE_COMMITTED,
				Timestamp:    t.commitTimestamp,
				Participants: participantIDs,
			})
		}
		t.client.router.SendOneWay(p.span.Id, finish)
	}
	_ = t.end(ErrCommitted) // end returns its argument.
}

// abort ends a transaction that is certain not to commit, and returns err.
func (t *Txn) abort(err error) error {
	err = t.explainYieldedCommit(err)
	t.client.counters.countAbort(err)
	if slices.ContainsFunc(t.participants, func(p *participant) bool { return p.mayHaveContext }) {
		_, isOverloaded := errors.AsType[*OverloadedError](err)
		busy, isBusy := errors.AsType[*BusyKeyError](err)
		// Without idle expiry, an unfenced late statement would keep its locks for the whole timeout.
		isShed := (isOverloaded || isBusy && !busy.isTimedOut) && t.expiresWhenIdle
		t.releaseContexts(t.participants, cmp.Or(t.reportedAbort, api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_ROLLBACK)), isShed)
	}
	return t.end(err)
}

// releaseContexts tells participants that the transaction has aborted. isShed means that
// one of them refused its first request. It reads only fields of t that no longer change.
func (t *Txn) releaseContexts(participants []*participant, outcome *api.Outcome, isShed bool) {
	c, finish := t.client, newFinishRequest(t.id, outcome)
	for _, p := range participants {
		if !p.mayHaveContext {
			continue
		}
		// In an overload, a broadcast or a fence would cost more than the refused transaction
		// did. finish then follows the only copy of the request on its connection.
		isInDoubt := p.call.Request != nil && !p.isAnswered() && (!isShed || p.call.IsResent())
		// A logged abort of the only request, such as a failed condition, leaves no context.
		if !p.isFirstCall || !p.vote.IsFinal() {
			c.releaser.AddRelease(p.span, txnclient.Release{
				ID: t.id, Deadline: max(t.deadline, c.platform.GetMonotonicTime()) + api.IdleTimeout,
				NeedsAbortRecord: p.needsAbortRecord || isInDoubt && p.isOpeningContext(), AbortReceipt: outcome.AbortReceipt,
				IsLeased: t.expiresWhenIdle && !c.session.IsCongested(),
			})
		}
		c.router.SendOneWayToRange(p.span.Start, p.span.End, finish)
		// If the cached leader is dead, the context on its successor would keep its locks.
		if isInDoubt {
			c.router.BroadcastOneWay(p.span.Id, finish)
		} else if p.call.Request != nil {
			c.router.SendOneWayAfter(&p.call, finish)
		}
	}
}

// forceOutcomeAndRelease asks for the final outcome, and releases the participants' locks
// unless it is a commit.
func (t *Txn) forceOutcomeAndRelease(ctx context.Context, participants []*participant, permit api.Permit, deadline time.Duration) (*api.Outcome, error) {
	outcome, err := t.client.queryOutcome(ctx, t.id, true, permit, deadline)
	switch outcome.GetState() {
	case api.TransactionState_TRANSACTION_STATE_ABORTED:
		t.releaseContexts(participants, outcome, false)
	case api.TransactionState_TRANSACTION_STATE_EXPIRED:
		// The home refuses every further commit. Without a receipt, a prepared participant only resolves its record.
		t.releaseContexts(participants, api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_ROLLBACK), false)
	}
	return outcome, err
}

// endWithUnknownOutcome ends a transaction whose outcome is unknown. A background task settles it,
// because a participant that has not prepared would keep its locks until they expire.
// A detached transaction stays as it is, for its caller to resend the call.
func (t *Txn) endWithUnknownOutcome(cause error) error {
	c, participants := t.client, t.participants
	c.counters.unknownOutcomes.Add(1)
	if !t.isDetached() && !errors.Is(cause, ErrOutcomeExpired) {
		c.platform.Go(func() {
			// After a failure, the contexts expire.
			_, _ = t.forceOutcomeAndRelease(c.cluster.Background, participants, api.Permit_PERMIT_UNSPECIFIED, c.platform.GetMonotonicTime()+api.IdleTimeout)
		})
	}
	return t.end(&OutcomeUnknownError{t.id, cause})
}

// end makes err the result of all further calls, and returns it.
func (t *Txn) end(err error) error {
	for _, p := range t.participants {
		if p.registration != nil {
			p.registration.EndRenewals()
		}
	}
	t.participants, t.err = nil, err
	return err
}

func newFinishRequest(id TransactionID, outcome *api.Outcome) *api.Request {
	return &api.Request{Body: &api.Request_Finish{Finish: &api.Finish{TransactionId: id[:], Outcome: outcome}}}
}
