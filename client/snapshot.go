package client

import (
	"bytes"
	"context"
	"iter"
	"math"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

// Snapshot is a read-only view of a key range at one instant. It takes no locks
// and survives leader changes.
type Snapshot struct {
	client *Client
	bounds *api.Descriptor
	// spans are the partitions before the first pin. Their children inherit it, even outside bounds.
	spans    []*api.Descriptor
	view     readView
	timeout  time.Duration
	isClosed atomic.Bool
	// stopRenewal is nil unless the snapshot is renewed in the background.
	stopRenewal context.CancelFunc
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
	s := &Snapshot{
		client:  c,
		bounds:  &api.Descriptor{Start: bytes.Clone(start), End: bytes.Clone(end)},
		view:    readView{snapshotID: max(c.platform.GetRandom(), 1)},
		timeout: settings.timeout,
	}
	if api.IsBeforeEnd(start, end) {
		spans, err := c.router.LookupRange(ctx, start, end, 0)
		if err != nil {
			return nil, convertResponseError(err)
		}
		if s.spans = spans; settings.renewsSnapshot {
			// The first pins must outlast the wait for the last one.
			s.startRenewal(ctx)
		}
	}
	if len(s.spans) > 1 {
		stopRelay := s.startRelay(ctx)
		defer stopRelay()
	}
	minClock, maxClock, err := s.pinPartitions(ctx)
	if s.view.timestamp = maxClock; err == nil && minClock < maxClock {
		err = s.advanceClocks(ctx)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// pinPartitions returns the lowest and the highest clock of the snapshot's partitions.
func (s *Snapshot) pinPartitions(ctx context.Context) (minClock, maxClock int64, err error) {
	if !api.IsBeforeEnd(s.bounds.Start, s.bounds.End) {
		return 0, 0, nil
	}
	minClock = math.MaxInt64
	cutTimestamp := int64(math.MaxInt64)
	err = s.client.router.VisitRange(ctx, s.bounds.Start, s.bounds.End, s.newPinRequest(), 0, func(call *router.Call) error {
		clock := call.Response.GetTimestamp()
		minClock, maxClock = min(minClock, clock), max(maxClock, clock)
		if call.Response.GetCutReply().GetAccepted() {
			cutTimestamp = min(cutTimestamp, clock)
		}
		return call.Err
	})
	if err == nil && maxClock > cutTimestamp {
		// A pin has expired before its response arrived, and the resent request has created another.
		return 0, 0, ErrSnapshotExpired
	}
	return minClock, maxClock, convertResponseError(err)
}

func (s *Snapshot) newPinRequest() *api.Request {
	return &api.Request{
		PinRange: &api.RangeRead{Start: s.bounds.Start, End: s.bounds.End},
		Body:     &api.Request_Pin{Pin: &api.Pin{SnapshotId: s.view.snapshotID, TimeoutMs: api.ConvertToMilliseconds(s.timeout)}},
	}
}

// advanceClocks makes all later commits in the snapshot's range have a timestamp
// above the snapshot's. A partition whose clock has reached it logs nothing.
func (s *Snapshot) advanceClocks(ctx context.Context) error {
	read := &api.Request{Body: &api.Request_Read{Read: &api.Read{SnapshotId: s.view.snapshotID, Timestamp: s.view.timestamp}}}
	return convertResponseError(s.client.router.VisitRange(ctx, s.bounds.Start, s.bounds.End, read, 0, func(call *router.Call) error { return call.Err }))
}

// Renew restarts the snapshot's timeout, so that a long reader can use a short
// one. After the timeout has passed it may still return nil, but reading rows that were
// discarded meanwhile fails with ErrSnapshotExpired.
func (s *Snapshot) Renew(ctx context.Context) error {
	if s.isClosed.Load() {
		return ErrSnapshotExpired
	}
	if len(s.spans) == 0 {
		return nil
	}
	return convertResponseError(s.client.router.VisitRange(ctx, s.bounds.Start, s.bounds.End, s.newRenewalRequest(), 0, func(call *router.Call) error { return call.Err }))
}

// GetTimestamp returns the instant of the snapshot, which is comparable with
// Txn.GetCommitTimestamp.
func (s *Snapshot) GetTimestamp() int64 { return s.view.timestamp }

// Get reads key, which must be inside the snapshot's range.
func (s *Snapshot) Get(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	if !s.bounds.ContainsKey(key) {
		return nil, false, newInvalidError("key %q is outside the snapshot's range [%q, %q)", key, s.bounds.Start, s.bounds.End)
	}
	if s.isClosed.Load() {
		return nil, false, ErrSnapshotExpired
	}
	return s.client.readKey(ctx, s.view, key)
}

// Scan yields the rows of [start, end), which must be inside the snapshot's range,
// in key order. An error is yielded last.
func (s *Snapshot) Scan(ctx context.Context, start, end []byte) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		if err := s.validateRange(start, end); err != nil {
			yield(Row{}, err)
			return
		}
		yieldPages(start, end, yield, func(start []byte) (page, error) {
			if s.isClosed.Load() {
				return page{}, ErrSnapshotExpired
			}
			return s.client.readPage(ctx, s.view, start, end)
		})
	}
}

func (s *Snapshot) validateRange(start, end []byte) error {
	if clampedStart, clampedEnd := s.bounds.ClampRange(start, end); !bytes.Equal(clampedStart, start) || !bytes.Equal(clampedEnd, end) {
		return newInvalidError("range [%q, %q) is outside the snapshot's range [%q, %q)", start, end, s.bounds.Start, s.bounds.End)
	}
	return convertValidationError(api.ValidateRange(start, end))
}

// Close releases the snapshot. It does not block. The Client repeats the release in the
// background, until it is acknowledged or the Client is closed.
func (s *Snapshot) Close() {
	if s.isClosed.Swap(true) {
		return
	}
	if s.stopRenewal != nil {
		s.stopRenewal()
	}
	c, unpin := s.client, newUnpinRequest(s.view.snapshotID)
	now := c.platform.GetMonotonicTime()
	for index, span := range s.spans {
		c.router.SendOneWayToRange(span.Start, span.End, unpin)
		c.unpinner.addRelease(span, pendingRelease{
			snapshotID: s.view.snapshotID, startTime: now + time.Duration(len(s.spans)+index)*unpinSpacing, deadline: now + s.timeout,
		})
	}
}

func newUnpinRequest(snapshotID uint64) *api.Request {
	return &api.Request{Body: &api.Request_Unpin{Unpin: &api.Unpin{SnapshotId: snapshotID}}}
}
