package client

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// SnapshotToken is the opaque state of a snapshot that any Client of the cluster can read.
type SnapshotToken []byte

// OpenDetachedSnapshot is OpenSnapshot for the gRPC gateway. The snapshot has no state in a
// Client, and lasts until CloseDetachedSnapshot or timeout.
func (c *Client) OpenDetachedSnapshot(ctx context.Context, start, end []byte, timeout time.Duration) (SnapshotToken, error) {
	s, err := c.OpenSnapshot(ctx, start, end, WithTimeout(timeout), func(settings *txnSettings) { settings.renewsSnapshot = false })
	if err != nil {
		return nil, err
	}
	state := &api.SnapshotToken{
		SnapshotId: s.view.snapshotID, Timestamp: s.view.timestamp, Start: start, End: end,
		TimeoutMs: api.ConvertToMilliseconds(timeout), ClusterIdentity: string(c.GetClusterIdentity()),
	}
	if len(s.spans) > 0 {
		state.PinnedStart, state.PinnedEnd = s.spans[0].Start, s.spans[len(s.spans)-1].End
	}
	content := api.MustMarshal(state)
	return binary.BigEndian.AppendUint32(content, crc32.Checksum(content, tokenChecksumTable)), nil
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
	first, _, err := c.readLimitedPage(ctx, s.view, bounds)
	if err != nil {
		return nil, err
	}
	result := &api.ReadResult{Rows: first.rows}
	if !first.isLast(bounds.End) {
		result.ResumeKey = first.end
	}
	return result, nil
}

// CloseDetachedSnapshot is Snapshot.Close for the snapshot of token. It may be repeated.
func (c *Client) CloseDetachedSnapshot(ctx context.Context, token SnapshotToken) error {
	s, state, err := c.resumeSnapshot(token)
	if err != nil || !api.IsBeforeEnd(state.Start, state.End) {
		return err
	}
	if s.spans, err = c.router.LookupRange(ctx, state.PinnedStart, state.PinnedEnd, 0); err != nil {
		return convertResponseError(err)
	}
	s.Close()
	return nil
}

// resumeSnapshot returns the snapshot of token, without its spans.
func (c *Client) resumeSnapshot(token SnapshotToken) (*Snapshot, *api.SnapshotToken, error) {
	state, contentBytes := &api.SnapshotToken{}, len(token)-crc32.Size
	if contentBytes <= 0 || crc32.Checksum(token[:contentBytes], tokenChecksumTable) != binary.BigEndian.Uint32(token[contentBytes:]) ||
		state.UnmarshalVT(token[:contentBytes]) != nil || state.SnapshotId == 0 {
		return nil, nil, newInvalidError("snapshot token of %d bytes is malformed", len(token))
	}
	if state.ClusterIdentity != "" && state.ClusterIdentity != string(c.GetClusterIdentity()) {
		return nil, nil, fmt.Errorf("%w: it belongs to the cluster with identity %.32q", ErrSnapshotExpired, state.ClusterIdentity)
	}
	return &Snapshot{
		client: c, bounds: &api.Descriptor{Start: state.Start, End: state.End},
		view: readView{snapshotID: state.SnapshotId, timestamp: state.Timestamp}, timeout: time.Duration(state.TimeoutMs) * time.Millisecond,
	}, state, nil
}
