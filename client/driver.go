package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/router"
	"github.com/handoffdb/handoffdb/internal/router/permits"
)

// maxReadKeyBytes bounds the keys that one statement reads, which leaves room in
// the request for the buffered writes.
const maxReadKeyBytes = 1 << 20

// exchangeWithParticipants exchanges requests with all participants in parallel, until none has
// anything to send or the outcome is certain. On the way it follows splits and
// rebuilds lost contexts. Its error is why the transaction cannot continue; the
// caller decides whether that makes it aborted.
func (t *Txn) exchangeWithParticipants(ctx context.Context) error {
	if err := t.client.router.CheckUsable(ctx); err != nil {
		return t.convertRouterError(err)
	}
	if t.client.platform.GetMonotonicTime() >= t.deadline {
		return &AbortedError{t.id, ErrTimeout}
	}
	if t.callerTimeout.deadline.IsZero() {
		t.callerTimeout = t.client.measureTimeout(ctx)
	}
	if err := t.waitForRecipients(ctx); err != nil {
		return err
	}
	if err := t.followKnownSplits(ctx); err != nil {
		return err
	}
	return t.exchangeRequests(ctx)
}

// waitForRecipients delays an exchange while one of its partitions is unavailable. The others
// would hold its locks meanwhile, and after a prepare they could not even release them.
func (t *Txn) waitForRecipients(ctx context.Context) error {
	for _, p := range t.participants {
		if !t.isCommitting && !p.hasStatement() {
			continue
		}
		if err := t.client.router.WaitWithLocks(ctx, p.span.Id, t.deadline, (*lockHolder)(t)); err != nil {
			return t.convertRouterError(err)
		}
	}
	return nil
}

// isOnlyRecipient reports whether the current exchange sends a request to no participant but p.
func (t *Txn) isOnlyRecipient(p *participant) bool {
	return !slices.ContainsFunc(t.participants, func(other *participant) bool { return other != p && (t.isCommitting || other.hasStatement()) })
}

func (p *participant) hasStatement() bool {
	return p.isFlushing || p.mustReceiveStatement || len(p.reads) > 0 || p.page != nil
}

// followKnownSplits divides the participants whose splits the route cache knows.
func (t *Txn) followKnownSplits(ctx context.Context) error {
	for _, p := range t.participants {
		if t.client.router.HasSplit(p.span) {
			if _, err := t.splitParticipant(ctx, p); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *Txn) exchangeRequests(ctx context.Context) error {
	if err := t.enterWindow(ctx); err != nil {
		return err
	}
	defer t.client.window.EndExchange()
	err := t.acquirePermits(ctx)
	for errors.Is(err, permits.ErrSplit) {
		if err = t.routeAgain(ctx); err == nil {
			err = t.acquirePermits(ctx)
		}
	}
	if err != nil {
		return err
	}
	recipients := t.participants
	if t.isCommitting {
		if err := t.checkCommitTime(ctx); err != nil {
			return err
		}
		t.assignCommitParticipants(t.participants)
		recipients = t.deferUnfixedParticipants()
	}
	batch := t.client.router.NewBatch()
	defer batch.Close()
	batch.SetCallerDeadline(ctx)
	batch.SetLockHolder((*lockHolder)(t))
	t.sendNextRequests(batch, recipients...)
	for !batch.IsEmpty() && t.outcome == nil {
		call, err := batch.Wait(ctx)
		if err != nil {
			t.client.window.RecordAbandonment()
			return t.convertRouterError(err)
		}
		if err := t.handleCall(ctx, batch, call.Owner.(*participant)); err != nil {
			return err
		}
		if t.resultBytes >= api.LargeMessageBytes && !batch.IsEmpty() {
			t.reserveOrDiscardResult(ctx)
		}
	}
	t.client.window.RecordCompletion()
	return nil
}

// reserveOrDiscardResult precedes each wait of a detached statement with a large result.
// Without memory the statement still continues, to acquire all its locks.
func (t *Txn) reserveOrDiscardResult(ctx context.Context) {
	if t.isResultDiscarded = t.isResultDiscarded || !platform.ReserveResult(ctx, t.resultBytes); t.isResultDiscarded {
		t.clearResult()
	}
}

// enterWindow delays the first requests of a transaction while the client itself is congested.
func (t *Txn) enterWindow(ctx context.Context) error {
	if t.isStarted {
		t.client.window.StartExchange()
		return nil
	}
	waitDuration, err := t.client.window.StartFirstExchange(ctx, t.deadline)
	if t.admissionWait += waitDuration; err != nil {
		return t.convertRouterError(err)
	}
	return nil
}

// acquirePermits gates the first requests of a transaction. None is sent before all have a permit.
func (t *Txn) acquirePermits(ctx context.Context) (err error) {
	if t.isStarted {
		return nil
	}
	set := t.client.router.NewPermits(t.deadline)
	set.EndsOnSplit = t.sequence == 0 && !t.isDetached()
	for set.StartPass() {
		for _, p := range t.participants {
			if !t.isCommitting && !p.hasStatement() {
				continue
			}
			if p.permit, err = set.Acquire(ctx, p.span.Id); err != nil {
				return t.convertRouterError(err)
			}
		}
	}
	t.admissionWait += set.GetWaitDuration()
	return nil
}

// sendNextRequests starts the next request, if any, of each of participants.
func (t *Txn) sendNextRequests(batch *router.Batch, participants ...*participant) {
	for _, p := range participants {
		switch {
		case len(p.replay) > 0:
			t.sendStatement(batch, p, newReplayStatement(p.replay))
		case t.isCommitting:
			t.sendCommit(batch, p)
		case p.hasStatement():
			t.sendStatement(batch, p, p.newStatement())
		}
	}
}

func (p *participant) newStatement() *api.Statement {
	storage := p.getStorage()
	statement := &storage.statement
	*statement = api.Statement{Mutations: p.buffer, Keys: slices.Grow(storage.keys[:0], min(len(p.reads), api.MaxPageRows))}
	keyBytes := 0
	for _, read := range p.reads {
		if len(statement.Keys) == api.MaxPageRows || keyBytes > maxReadKeyBytes {
			break
		}
		statement.Keys = append(statement.Keys, read.request)
		keyBytes += len(read.request.Key)
	}
	if p.page != nil {
		statement.Range = p.page.bounds.GetPartInside(p.span)
	}
	return statement
}

func (t *Txn) sendStatement(batch *router.Batch, p *participant, statement *api.Statement) {
	statement.Header = t.newHeader(p)
	p.call = router.Call{Request: p.storage.wrapStatement(statement), Deadline: t.deadline}
	if !t.isStarted && !t.isCommitSent {
		p.call.Shedding = router.ShedAlways
	}
	if t.isCommitSent || t.isDetached() {
		// A context that follows a lost commit would let its partition report an abort.
		t.setCopyAge(&p.call)
	}
	t.startCall(batch, p)
}

// newHeader returns the header of a new request, in place of the previous one. The number is new even if the
// request repeats a part of an earlier one, or the leader would skip its writes.
// A detached transaction sets the number once per call.
func (t *Txn) newHeader(p *participant) *api.TransactionHeader {
	if !t.isDetached() {
		t.sequence++
	}
	now := t.client.platform.GetMonotonicTime()
	var sessionID uint64
	// Without idle expiry, the lease only tells the participants of a commit to wait for its other requests.
	if session := t.client.session; t.expiresWhenIdle || t.isCommitting {
		session.RenewIfOverdue(now)
		if sessionID = session.GetID(); t.sessionNumber == 0 {
			t.sessionNumber = session.AllocateNumber()
		}
	}
	var ageUs int64
	if !t.isStarted && !t.isDetached() {
		// The ID has the client's time, whose lag would otherwise pass for the transit of the request.
		ageUs = max((now - t.beginTime + t.client.router.GetClockOffset()).Microseconds(), 1)
	}
	header := &p.getStorage().header
	*header = api.TransactionHeader{
		Id:              t.id[:],
		Priority:        t.priority,
		Epoch:           p.epoch,
		Sequence:        t.sequence,
		TimeoutMs:       api.ConvertToMilliseconds(t.deadline - now),
		ExpiresWhenIdle: t.expiresWhenIdle,
		SessionId:       sessionID,
		SessionNumber:   t.sessionNumber,
		Started:         t.isStarted,
		AgeUs:           ageUs,
		LinkRoundTripMs: uint32(t.client.window.GetLinkRoundTrip(now).Milliseconds()),
		Rebuild:         p.epoch == 0 && p.rebuildCount > 0,
		RerunTimeoutMs:  t.getRerunTimeoutMs(now),
		ScheduledRerun:  t.isScheduledRerun,
		Caller:          t.caller,
		HasLossCounts:   t.hasLossCounts,
		LossCount:       p.lossCount,

		AnsweredStatementNumber: p.answeredStatementNumber,
		PermissionBoundaries:    t.permissionBoundaries,
	}
	return header
}

func (t *Txn) startCall(batch *router.Batch, p *participant) {
	p.isFirstCall, p.mayHaveContext = !p.mayHaveContext, true
	p.call.Owner, p.call.Request.PartitionId, p.call.Request.RangeGeneration = p, p.span.Id, p.span.RangeGeneration
	if p.permit != api.Permit_PERMIT_UNSPECIFIED {
		p.call.Request.AdmissionWaitUs = t.admissionWait.Microseconds()
	}
	p.call.Request.IsSingle = !t.isStarted && t.isOnlyRecipient(p)
	p.call.Request.Permit, p.permit = cmp.Or(p.permit, api.Permit_PERMIT_EXEMPT), api.Permit_PERMIT_UNSPECIFIED
	batch.Start(&p.call)
	if p.registration == nil && t.sessionNumber != 0 {
		p.registration = t.client.session.RegisterTransaction(t.sessionNumber, p.span, t.deadline)
	}
}

// handleCall processes the completed call of p, and sends what follows from it.
func (t *Txn) handleCall(ctx context.Context, batch *router.Batch, p *participant) error {
	statement := p.call.Request.GetStatement()
	p.needsAbortRecord = p.needsAbortRecord || p.isOpeningContext() && p.call.MayHaveExecutedOtherCopy()
	if nodeID, sendTime := p.call.GetLastCopy(); p.call.Response != nil && !p.call.IsResent() {
		now := t.client.platform.GetMonotonicTime()
		if t.client.window.RecordResponse(nodeID, p.span.Id, now-sendTime); statement == nil {
			t.client.commitLatency.recordCommit(now-sendTime, now)
		}
	}
	var err error
	code := router.GetErrorCode(p.call.Err)
	isDenied := code == api.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	t.isCommitRepeated = t.isCommitRepeated || statement == nil && p.call.Err != nil && code != api.ErrorCode_ERROR_CODE_OVERLOADED && !isDenied
	p.mayHaveUnansweredCommit = p.mayHaveUnansweredCommit || statement == nil && p.call.MayHaveExecutedOtherCopy()
	switch {
	case code == api.ErrorCode_ERROR_CODE_RANGE_CHANGED:
		return t.handleRangeChange(ctx, batch, p)
	case code == api.ErrorCode_ERROR_CODE_CONTEXT_LOST:
		err = t.startRebuild(p)
	case router.IsDiskFull(p.call.Err), isDenied:
		// If p has refused its only copy of Commit, it never prepares. That spares a
		// full disk the record of a status query, which a reader may not send.
		if statement == nil && !p.call.IsResent() && !t.isCommitRepeated && !t.isDetached() {
			t.isCommitSent = false
		}
		return t.convertRouterError(p.call.Err)
	case code == api.ErrorCode_ERROR_CODE_OVERLOADED && statement == nil:
		// The only copy of the transaction's only request to p was not executed, so p never prepares.
		t.isCommitSent, p.mayHaveContext = false, false
		return t.convertRouterError(p.call.Err)
	case code == api.ErrorCode_ERROR_CODE_OVERLOADED:
		// A refused first request needs no rollback, which would add to the overload.
		p.mayHaveContext = !p.isFirstCall || p.call.IsResent() || t.isDetached()
		return t.convertRouterError(p.call.Err)
	case p.call.Err != nil && t.client.router.IsDiscarded(p.span):
		return t.convertRouterError(router.ErrDiscardedSplit)
	case p.call.Err != nil:
		return t.convertRouterError(p.call.Err)
	case p.call.Response.BusyKey != nil:
		return t.handleBusyKey(p, statement == nil)
	case p.call.Response.HasStaleLossCount && !p.mayHaveUnansweredCommit && !t.isDetached():
		// No leader has executed a copy of the commit for p, and none will.
		t.isCommitSent = false
		return &AbortedError{t.id, fmt.Errorf("%w: partition %d has been recovered with a loss of data", ErrContextLost, p.span.Id)}
	case p.call.Response.RecordRequired:
		t.isIDRequested = true
	case statement == nil:
		return t.handleVote(batch, p, p.call.Response.Outcome)
	default:
		if err = t.handleStatementResponse(p, statement, p.call.Response); t.isDetached() {
			// The call must not retain rows that clearResult drops.
			p.call.Response = &api.Response{}
		}
	}
	if err == nil {
		t.sendNextRequests(batch, p)
	}
	return err
}

func (t *Txn) handleRangeChange(ctx context.Context, batch *router.Batch, p *participant) error {
	children, err := t.splitParticipant(ctx, p)
	if err != nil {
		return err
	}
	if !t.isCommitting {
		t.sendNextRequests(batch, children...)
	} else if err := t.checkUndecided(ctx, children); err != nil {
		return err
	} else {
		// An earlier copy may have committed before the split. The children wait for
		// the parent's vote, so that they cannot apply their writes a second time.
		p.dependents = append(p.dependents, children...)
		t.assignCommitParticipants(append(children, p))
	}
	t.sendNextRequests(batch, p)
	return nil
}

func (t *Txn) handleStatementResponse(p *participant, statement *api.Statement, response *api.Response) error {
	if response.Outcome != nil {
		return t.convertOutcome(response.Outcome)
	}
	result := response.Result
	if valueCount := len(result.GetValues()); response.Epoch == 0 || valueCount > len(statement.Keys) || valueCount == 0 && len(statement.Keys) > 0 {
		return errMalformedResponse
	}
	if statement.Range.HasOptions() != result.GetHasRangeOptions() {
		return errRangeOptionsIgnored
	}
	p.epoch, t.isStarted = response.Epoch, true
	t.refreshLossCount(p, response)
	if t.isDetached() {
		p.answeredStatementNumber = uint32(t.sequence >> api.StatementNumberShift)
		if t.resultBytes += proto.Size(result); t.resultBytes > maxDetachedResultBytes {
			return newInvalidError("statement reads more than %d bytes; divide its keys among several statements", maxDetachedResultBytes)
		}
	}
	if len(p.replay) > 0 {
		return t.advanceReplay(p, statement, result)
	}
	t.logStatement(p, statement, result)
	for _, mutation := range p.buffer {
		t.bufferedBytes -= getRowSize(mutation.Key, mutation.Value)
	}
	for index, value := range result.GetValues() {
		*p.reads[index].result = Value{value.Found, value.Value}
	}
	if p.page != nil {
		p.page.result = newPage(statement.Range, result)
	}
	p.mustReceiveStatement = false
	p.buffer, p.isFlushing, p.reads, p.page, p.rebuildCount = nil, false, p.reads[len(result.GetValues()):], nil, 0
	return nil
}

// convertOutcome returns the reason to give up after a participant reported that
// the transaction is not open there.
func (t *Txn) convertOutcome(outcome *api.Outcome) error {
	switch outcome.State {
	case api.TransactionState_TRANSACTION_STATE_ABORTED:
		t.reportedAbort = outcome
		return convertAbortedOutcome(t.id, outcome)
	case api.TransactionState_TRANSACTION_STATE_EXPIRED:
		return &AbortedError{t.id, fmt.Errorf("%w: %w", ErrTimeout, ErrOutcomeExpired)}
	}
	return &AbortedError{t.id, ErrContextLost}
}

// convertRouterError returns the reason to give up after a call or lookup failed.
func (t *Txn) convertRouterError(err error) error {
	switch _, isCutOff := errors.AsType[*router.CutOffError](err); {
	case isCutOff:
		return &AbortedError{t.id, fmt.Errorf("%w: %w", ErrTimeout, err)}
	case errors.Is(err, router.ErrDeadline):
		return &AbortedError{t.id, ErrTimeout}
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return &AbortedError{t.id, err}
	case errors.Is(err, router.ErrDiscardedSplit):
		return &AbortedError{t.id, fmt.Errorf("%w: %w", ErrContextLost, err)}
	}
	return convertResponseError(err)
}
