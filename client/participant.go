package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
	"github.com/handoffdb/handoffdb/internal/txnclient"
)

// typicalRowCount is the initial capacity of a participant's lists. It holds the
// rows of a payment.
const typicalRowCount = 4

// participant is a transaction's state for one partition.
type participant struct {
	// span is the range that the transaction routes to the partition. It changes
	// only in splitParticipant, whatever the route cache learns.
	span *api.Descriptor
	// epoch identifies the context on the partition, or is 0 before it has answered.
	epoch uint64
	// answeredStatementNumber is that of api.TransactionHeader.
	answeredStatementNumber uint32
	// lossCount is that of api.TransactionHeader. The child of a split inherits it.
	lossCount uint64
	// mayHaveContext is set once a request was sent for some of span.
	mayHaveContext bool
	// isFirstCall marks call as the request that set mayHaveContext.
	isFirstCall bool
	// needsAbortRecord is set if a statement that would open a context may still be in transit.
	needsAbortRecord bool
	// mayHaveUnansweredCommit is set once a completed Commit call for these keys had another copy that a leader may have executed.
	mayHaveUnansweredCommit bool
	// registration keeps the context alive. A participant that was split from
	// another has none before its first request, because that of its parent covers it.
	registration *txnclient.Registration
	// permit is set from its acquisition until the first request is sent.
	permit api.Permit
	// call is the participant's only request in flight.
	call router.Call
	// storage is nil before the first request.
	storage *requestStorage

	// buffer holds the writes that the partition has not acknowledged.
	buffer []*api.Mutation
	// isFlushing, reads and page are the pending statement.
	isFlushing bool
	reads      []pendingRead
	page       *pendingPage
	// mustReceiveStatement sends the pending statement even if it is empty.
	mustReceiveStatement bool
	// operations wait for the commit.
	operations []Operation

	// log holds the acknowledged reads and writes, in order.
	log []logEntry
	// replay is the part of log that a rebuilt context still lacks.
	//
	// Invariant: nothing else is sent until replay is empty. Otherwise a partial
	// write set, or one based on changed reads, could commit.
	replay []logEntry
	// rebuildCount counts the lost contexts since the last ordinary statement.
	rebuildCount int

	// commitParticipants is the participant list of this participant's Commit.
	commitParticipants []uint64
	// dependents receive their Commit after this participant's vote. Those that split from it during the commit do.
	dependents []*participant
	// vote is the partition's answer to Commit.
	vote *api.Outcome
}

type pendingRead struct {
	request *api.KeyRead
	result  *Value
}

type pendingPage struct {
	// The first key of bounds is inside the participant's span.
	bounds *api.RangeRead
	result page
}

// isOpeningContext reports whether the latest request is a statement without an epoch.
func (p *participant) isOpeningContext() bool {
	statement := p.call.Request.GetStatement()
	return statement != nil && statement.Header.Epoch == 0
}

// isAnswered reports whether a node has answered the latest request.
func (p *participant) isAnswered() bool {
	return p.call.Response != nil || router.GetErrorCode(p.call.Err) != api.ErrorCode_ERROR_CODE_UNSPECIFIED
}

// hasMatchingVote reports whether the vote lists the participants of this copy of the commit. The vote
// for a copy with other operations or loss counts has no list.
func (p *participant) hasMatchingVote() bool {
	return slices.Equal(slices.Sorted(slices.Values(p.vote.GetParticipants())), slices.Sorted(slices.Values(p.commitParticipants)))
}

func (t *Txn) findParticipant(key []byte) *participant {
	for _, p := range t.participants {
		if p.span.ContainsKey(key) {
			return p
		}
	}
	return nil
}

// ensureParticipant returns the participant of key, which it adds if necessary.
//
// An existing participant takes precedence over the route cache. If the cache
// attributes key to a child of that participant, the child has inherited its
// context, and must inherit its epoch through splitParticipant.
func (t *Txn) ensureParticipant(ctx context.Context, key []byte) (*participant, error) {
	if p := t.findParticipant(key); p != nil {
		return p, nil
	}
	if len(t.participants) >= api.MaxParticipants {
		return nil, t.failCall(newInvalidError("key %q exceeds the limit of %d partitions per transaction", key, api.MaxParticipants))
	}
	span, err := t.client.router.Lookup(ctx, key, t.deadline)
	if err == nil {
		err = t.checkNewSpans(nil, span)
	}
	if err != nil {
		return nil, t.failCall(t.convertRouterError(err))
	}
	if len(t.participants) == 0 {
		t.assignID(ctx, span.Id)
	}
	p := &participant{span: span, lossCount: t.client.router.GetLossCount(ctx, span)}
	t.participants = append(t.participants, p)
	return p, nil
}

func (t *Txn) assignID(ctx context.Context, homeID uint64) {
	tag := t.client.getTransactionTag().DeriveForUnsafeRecovery(t.client.router.GetUnsafeRecoveryCount(ctx, homeID))
	t.hasUnsafeRecoveryTag, t.hasLossCounts = tag != 0, true
	t.id = tag.Mark(api.NewTransactionID(t.startTime, t.client.platform.GetRandom(), homeID))
	t.id = t.client.router.GetOwnerTag().Mark(t.id)
}

// routeAgain follows a split before the transaction's first request, and omits the partitions in which
// it has no key. Each would otherwise take part in its commit. The home stays if the caller knows the ID.
func (t *Txn) routeAgain(ctx context.Context) error {
	if err := t.followKnownSplits(ctx); err != nil {
		return err
	}
	home, isIDKnown := t.participants[0], t.isIDRequested
	t.participants = slices.DeleteFunc(t.participants, func(p *participant) bool {
		return !p.hasStatement() && len(p.buffer)+len(p.operations) == 0 && (p != home || !isIDKnown)
	})
	if len(t.participants) == 0 {
		t.participants = append(t.participants, home)
	} else if t.participants[0] != home {
		t.assignID(ctx, t.participants[0].span.Id)
	}
	for _, p := range t.participants {
		p.permit, p.lossCount = api.Permit_PERMIT_UNSPECIFIED, t.client.router.GetLossCount(ctx, p.span)
	}
	return nil
}

// checkNewSpans refuses consecutive spans by which the transaction would reach a key through two
// participants, or lose the partition of parent, which they replace unless it is nil. Both can
// follow a discarded split.
func (t *Txn) checkNewSpans(parent *participant, spans ...*api.Descriptor) error {
	if parent != nil && spans[0].Id != parent.span.Id {
		return router.ErrDiscardedSplit
	}
	for index, span := range spans[1:] {
		if !bytes.Equal(span.Start, spans[index].End) {
			return router.ErrDiscardedSplit
		}
	}
	for _, p := range t.participants {
		if p != parent && p.span.Overlaps(spans[0].Start, spans[len(spans)-1].End) {
			return router.ErrDiscardedSplit
		}
	}
	return nil
}

// splitParticipant divides the state of parent among the partitions that now cover
// its span, as the cluster has divided its context. It returns the new participants.
func (t *Txn) splitParticipant(ctx context.Context, parent *participant) ([]*participant, error) {
	spans, err := t.client.router.LookupRange(ctx, parent.span.Start, parent.span.End, t.deadline)
	if err == nil {
		err = t.checkNewSpans(parent, spans...)
	}
	if err != nil {
		return nil, t.convertRouterError(err)
	}
	if count := len(t.participants) + len(spans) - 1; count > api.MaxParticipants {
		// A rerun omits the parts in which the transaction has no key.
		return nil, &AbortedError{t.id, fmt.Errorf("%w: a split has raised its partition count to %d, expected at most %d", ErrConflict, count, api.MaxParticipants)}
	}
	var children []*participant
	for _, span := range spans[1:] {
		children = append(children, parent.clonePart(span))
	}
	// A partition keeps its ID and start key, so the first span is the parent's.
	remainder := parent.clonePart(spans[0])
	remainder.registration, remainder.dependents = parent.registration, parent.dependents
	remainder.mustReceiveStatement = remainder.mustReceiveStatement || parent.mustReceiveStatement
	*parent = *remainder
	t.participants = append(t.participants, children...)
	return children, nil
}

// clonePart returns the state of p that belongs to span.
func (p *participant) clonePart(span *api.Descriptor) *participant {
	part := &participant{
		span:           span,
		epoch:          p.epoch,
		lossCount:      p.lossCount,
		mayHaveContext: p.mayHaveContext,
		rebuildCount:   p.rebuildCount,
		buffer:         filterByKey(p.buffer, span, (*api.Mutation).GetKey),
		reads:          filterByKey(p.reads, span, func(read pendingRead) []byte { return read.request.Key }),
		operations:     filterByKey(p.operations, span, Operation.getKey),
		log:            filterLog(p.log, span),
		replay:         filterLog(p.replay, span),
	}
	part.mayHaveUnansweredCommit = p.mayHaveUnansweredCommit
	// The part's context may have inherited the current statement's number, so it must answer that statement.
	part.answeredStatementNumber, part.mustReceiveStatement = p.answeredStatementNumber, p.answeredStatementNumber != 0 && p.hasStatement()
	// An unanswered statement may have executed before the split. Its writes are
	// still in buffer, and repeating them later changes nothing.
	part.isFlushing = p.isFlushing && len(part.buffer) > 0
	if p.page != nil && span.ContainsKey(p.page.bounds.GetFirstKey()) {
		part.page = p.page
	}
	return part
}

func filterByKey[T any](items []T, span *api.Descriptor, getKey func(T) []byte) (kept []T) {
	for _, item := range items {
		if span.ContainsKey(getKey(item)) {
			kept = append(kept, item)
		}
	}
	return kept
}
