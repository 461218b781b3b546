package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
	"github.com/handoffdb/handoffdb/internal/txnclient"
)

const (
	// MaxTokenBytes bounds a Token. It holds MaxParticipants partitions with bounds
	// of about 20 bytes, and at least 7 with bounds of any length.
	MaxTokenBytes = 64 << 10
	// maxDetachedResultBytes keeps a result and its token within the 4 MiB that gRPC
	// clients accept by default.
	maxDetachedResultBytes = 4<<20 - 2*MaxTokenBytes
)

var errSpanMismatch = &InvalidError{"token does not match the range of a partition in this cluster"}

// Token is the opaque state of a detached transaction: its ID, and the range, context
// epoch and last statement of each partition that it has used. It holds no rows.
type Token []byte

// foreignTokenError reports a token that another cluster issued. As for an expired
// transaction, no query here can tell the outcome.
type foreignTokenError struct {
	issuer   string
	expected api.ClusterIdentity
}

func (e *foreignTokenError) Error() string {
	if e.issuer == "" {
		return fmt.Sprintf("token belongs to a cluster of format version 1 with other partitions than the cluster with identity %q", e.expected)
	}
	return fmt.Sprintf("token belongs to the cluster with identity %.32q, expected %q", e.issuer, e.expected)
}

func (e *foreignTokenError) Unwrap() error { return ErrOutcomeExpired }

func (t *Txn) encodeToken() (Token, error) {
	state := &api.TransactionToken{Id: t.id[:], Priority: t.priority, TimeoutMs: api.ConvertToMilliseconds(t.detachedTimeout), Sequence: t.sequence}
	state.ClusterIdentity, state.HasUnsafeRecoveryTag, state.HasLossCounts = string(t.client.GetClusterIdentity()), t.hasUnsafeRecoveryTag, t.hasLossCounts
	for _, p := range t.participants {
		state.Participants = append(state.Participants, &api.TokenParticipant{
			PartitionId: p.span.Id, RangeGeneration: p.span.RangeGeneration, Start: p.span.Start, End: p.span.End, Epoch: p.epoch,
			AnsweredStatementNumber: p.answeredStatementNumber, LossCount: p.lossCount,
		})
	}
	token := txnclient.EncodeToken(state)
	if len(token) > MaxTokenBytes {
		return nil, newInvalidError("token for %d partitions has %d bytes, expected at most %d", len(t.participants), len(token), MaxTokenBytes)
	}
	return token, nil
}

// decode returns the state of a well-formed token.
func (token Token) decode() (*api.TransactionToken, error) {
	state, err := txnclient.DecodeToken(token, MaxTokenBytes)
	return state, convertValidationError(err)
}

// resumeTransaction returns the transaction of token, for one call. An earlier call may have
// committed it, so every error for a well-formed token is an *OutcomeUnknownError.
func (c *Client) resumeTransaction(ctx context.Context, token Token) (*Txn, error) {
	state, err := token.decode()
	if err != nil {
		return nil, err
	}
	// After a restore, this cluster may hold the effects of another one's transaction.
	if identity := c.GetClusterIdentity(); identity != "" && state.ClusterIdentity != "" && state.ClusterIdentity != string(identity) {
		return nil, &OutcomeUnknownError{TransactionID(state.Id), &foreignTokenError{state.ClusterIdentity, identity}}
	}
	timeout := time.Duration(state.TimeoutMs) * time.Millisecond
	t := &Txn{
		client: c, id: TransactionID(state.Id), isIDRequested: true, priority: state.Priority, sequence: state.Sequence,
		detachedTimeout: timeout, deadline: c.platform.GetMonotonicTime() + timeout, isStarted: state.Sequence > 0,
	}
	t.hasUnsafeRecoveryTag, t.hasLossCounts = state.HasUnsafeRecoveryTag, state.HasLossCounts
	for _, p := range state.Participants {
		span := &api.Descriptor{Id: p.PartitionId, RangeGeneration: p.RangeGeneration, Start: p.Start, End: p.End}
		if err := c.confirmSpan(ctx, span); err != nil {
			// A token of format version 1 names no cluster, so only its ranges show that it is foreign.
			isMismatch := errors.Is(err, errSpanMismatch) || errors.Is(err, router.ErrAbsentPartition)
			if isMismatch && state.ClusterIdentity == "" && c.GetClusterIdentity() != "" {
				err = &foreignTokenError{"", c.GetClusterIdentity()}
			}
			return nil, &OutcomeUnknownError{t.id, err}
		}
		t.participants = append(t.participants, &participant{
			span: span, epoch: p.Epoch, answeredStatementNumber: p.AnsweredStatementNumber, lossCount: p.LossCount, mayHaveContext: true,
		})
	}
	return t, nil
}

// confirmSpan makes the route cache at least as recent as a span from another
// client's cache. Otherwise ensureParticipant could add a participant that overlaps it. The
// span itself never enters the cache, which all transactions share.
func (c *Client) confirmSpan(ctx context.Context, span *api.Descriptor) error {
	isConfirmed := func() bool {
		cached := c.router.GetRoute(span.Id).Partition
		if cached == nil || cached.RangeGeneration < span.RangeGeneration || !bytes.Equal(cached.Start, span.Start) {
			return false
		}
		_, commonEnd := span.ClampRange(cached.Start, cached.End)
		return bytes.Equal(commonEnd, cached.End)
	}
	if isConfirmed() {
		return nil
	}
	if _, err := c.router.CallUnlessAbsent(ctx, router.NewLocateRequest(span.Id), 0); err != nil {
		return convertResponseError(err)
	}
	if isConfirmed() {
		return nil
	}
	// A deposed leader may have answered with the range from before a split. It cannot
	// answer a read, so one of the partition's first key updates the cache.
	if _, _, err := c.Get(ctx, slices.MaxFunc([][]byte{span.Start, {0}}, bytes.Compare)); err != nil {
		return err
	}
	if !isConfirmed() {
		return fmt.Errorf("%w: partition %d", errSpanMismatch, span.Id)
	}
	return nil
}
