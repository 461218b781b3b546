package client

import (
	"context"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txnclient"
)

// SnapshotToken is the opaque state of a snapshot that any Client of the cluster can read.
type SnapshotToken []byte

// OpenDetachedSnapshot is OpenSnapshot for the gRPC gateway. The snapshot has no state in a
// Client, and lasts until CloseDetachedSnapshot or timeout. timestamp is that of Snapshot.GetTimestamp.
func (c *Client) OpenDetachedSnapshot(ctx context.Context, start, end []byte, timeout time.Duration) (token SnapshotToken, timestamp int64, err error) {
	s, err := c.OpenSnapshot(ctx, start, end, WithTimeout(timeout), func(settings *txnSettings) { settings.renewsSnapshot = false })
	if err != nil {
		return nil, 0, err
	}
	state := &api.SnapshotToken{
		SnapshotId: s.view.snapshotID, Timestamp: s.view.timestamp, Start: start, End: end,
		TimeoutMs: api.ConvertToMilliseconds(timeout), ClusterIdentity: string(c.GetClusterIdentity()), HasAnsweredPins: s.pins.IsAnswered(),
	}
	if len(s.pins.Spans) > 0 {
		state.PinnedStart, state.PinnedEnd = s.pins.Spans[0].Start, s.pins.Spans[len(s.pins.Spans)-1].End
	}
	return txnclient.EncodeSnapshotToken(state), state.Timestamp, nil
}

// GetFromDetachedSnapshot is Snapshot.Get for the snapshot of token.
func (c *Client) GetFromDetachedSnapshot(ctx context.Context, token SnapshotToken, key []byte) (value []byte, found bool, err error) {
	s, _, err := c.resumeSnapshot(token)
	if err != nil {
		return nil, false, err
	}
	return s.Get(ctx, key)
}

// ScanDetachedSnapshot returns the first page of bounds, which must be inside the snapshot's range.
func (c *Client) ScanDetachedSnapshot(ctx context.Context, token SnapshotToken, bounds *api.RangeRead) (*api.ReadResult, error) {
	s, _, err := c.resumeSnapshot(token)
	if err != nil {
		return nil, err
	}
	if err := s.validateRange(bounds.Start, bounds.End); err != nil || !api.IsBeforeEnd(bounds.Start, bounds.End) {
		return &api.ReadResult{}, err
	}
	first, err := c.readPage(ctx, s.view, bounds)
	if err != nil {
		return nil, err
	}
	return first.convertToResult(bounds), nil
}

// CloseDetachedSnapshot is Snapshot.Close for the snapshot of token. It may be repeated.
func (c *Client) CloseDetachedSnapshot(ctx context.Context, token SnapshotToken) error {
	s, state, err := c.resumeSnapshot(token)
	if err != nil || state.IsNamed || !api.IsBeforeEnd(state.Start, state.End) {
		return err
	}
	if s.pins.Spans, err = c.router.LookupRange(ctx, state.PinnedStart, state.PinnedEnd, 0); err != nil {
		return convertResponseError(err)
	}
	if !state.HasAnsweredPins {
		s.pins.MarkUnanswered()
	}
	s.Close()
	return nil
}

// resumeSnapshot returns the snapshot of token, without its spans.
func (c *Client) resumeSnapshot(token SnapshotToken) (*Snapshot, *api.SnapshotToken, error) {
	state, err := txnclient.DecodeSnapshotToken(token)
	if err != nil {
		return nil, nil, convertValidationError(err)
	}
	if state.ClusterIdentity != "" && state.ClusterIdentity != string(c.GetClusterIdentity()) {
		return nil, nil, fmt.Errorf("%w: it belongs to the cluster with identity %.32q", ErrSnapshotExpired, state.ClusterIdentity)
	}
	s := c.newSnapshot(state.SnapshotId, state.Start, state.End, time.Duration(state.TimeoutMs)*time.Millisecond)
	s.view.timestamp = state.Timestamp
	return s, state, nil
}
