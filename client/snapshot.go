package client

import (
	"bytes"
	"context"
	"iter"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txnclient"
)

// Snapshot is a read-only view of a key range at one instant. It takes no locks
// and survives leader changes.
type Snapshot struct {
	client   *Client
	pins     txnclient.Pins
	view     readView
	isClosed atomic.Bool
}

// OpenSnapshot returns a view of [start, end) that includes every commit
// acknowledged before the call, and none that begins after it has returned. An
// empty end is unbounded. Every partition of the range logs the snapshot, and
// retains overwritten rows until Close, or until the transaction timeout has
// passed; reads then fail with ErrSnapshotExpired.
func (c *Client) OpenSnapshot(ctx context.Context, start, end []byte, options ...TxnOption) (*Snapshot, error) {
	settings := c.applyOptions(options)
	if err := validateTimeout(settings.timeout); err != nil {
		return nil, err
	}
	if err := api.ValidateRange(start, end); err != nil {
		return nil, convertValidationError(err)
	}
	s := c.newSnapshot(max(c.platform.GetRandom(), 1), bytes.Clone(start), bytes.Clone(end), settings.timeout)
	var err error
	if s.view.timestamp, err = s.pins.PinRange(ctx, settings.renewsSnapshot); err != nil {
		s.Close()
		return nil, convertResponseError(err)
	}
	return s, nil
}

func (c *Client) newSnapshot(snapshotID uint64, start, end []byte, timeout time.Duration) *Snapshot {
	return &Snapshot{
		client: c,
		pins:   txnclient.Pins{Cluster: c.cluster, SnapshotID: snapshotID, Bounds: &api.Descriptor{Start: start, End: end}, Timeout: timeout},
		view:   readView{snapshotID: snapshotID},
	}
}

// Renew restarts the snapshot's timeout, so that a long reader can use a short
// one. After the timeout has passed it may still return nil, but reading rows that were
// discarded meanwhile fails with ErrSnapshotExpired.
func (s *Snapshot) Renew(ctx context.Context) error {
	if s.isClosed.Load() {
		return ErrSnapshotExpired
	}
	return convertResponseError(s.pins.RenewPins(ctx))
}

// GetTimestamp returns the instant of the snapshot, which is comparable with
// Txn.GetCommitTimestamp.
func (s *Snapshot) GetTimestamp() int64 { return s.view.timestamp }

// Get reads key, which must be inside the snapshot's range.
func (s *Snapshot) Get(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	if !s.pins.Bounds.ContainsKey(key) {
		return nil, false, newInvalidError("key %q is outside the snapshot's range [%q, %q)", key, s.pins.Bounds.Start, s.pins.Bounds.End)
	}
	if s.isClosed.Load() {
		return nil, false, ErrSnapshotExpired
	}
	return s.client.readKey(ctx, s.view, key)
}

// Scan yields the rows of [start, end), which must be inside the snapshot's range,
// in key order. An error is yielded last.
func (s *Snapshot) Scan(ctx context.Context, start, end []byte) iter.Seq2[Row, error] {
	return s.scanRange(ctx, &api.RangeRead{Start: start, End: end})
}

// ScanReverse is Scan in descending key order.
func (s *Snapshot) ScanReverse(ctx context.Context, start, end []byte) iter.Seq2[Row, error] {
	return s.scanRange(ctx, &api.RangeRead{Start: start, End: end, Reverse: true})
}

func (s *Snapshot) scanRange(ctx context.Context, bounds *api.RangeRead) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		if err := s.validateRange(bounds.Start, bounds.End); err != nil {
			yield(Row{}, err)
			return
		}
		yieldPages(bounds, yield, func(unread *api.RangeRead) (page, error) {
			if s.isClosed.Load() {
				return page{}, ErrSnapshotExpired
			}
			return s.client.readPage(ctx, s.view, unread)
		})
	}
}

func (s *Snapshot) validateRange(start, end []byte) error {
	if clampedStart, clampedEnd := s.pins.Bounds.ClampRange(start, end); !bytes.Equal(clampedStart, start) || !bytes.Equal(clampedEnd, end) {
		return newInvalidError("range [%q, %q) is outside the snapshot's range [%q, %q)", start, end, s.pins.Bounds.Start, s.pins.Bounds.End)
	}
	return convertValidationError(api.ValidateRange(start, end))
}

// Close releases the snapshot. It does not block. The Client repeats the release in the
// background, until it is acknowledged or the Client is closed.
func (s *Snapshot) Close() {
	if s.isClosed.Swap(true) {
		return
	}
	s.pins.StopRenewal()
	s.client.unpinner.ReleasePins(&s.pins)
}
