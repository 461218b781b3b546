package txnclient

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/router"
)

// errPinExpired is what a read of the partition would return.
var errPinExpired = &router.ResponseError{Code: api.ErrorCode_ERROR_CODE_SNAPSHOT_EXPIRED}

// Pins stands for the pins of one snapshot, on all partitions of Bounds.
type Pins struct {
	Cluster    Cluster
	SnapshotID uint64
	Bounds     *api.Descriptor
	Timeout    time.Duration
	// Spans are the partitions before the first pin. Their children inherit it, even outside Bounds.
	Spans []*api.Descriptor

	// stopRenewal is nil unless the pins are renewed in the background.
	stopRenewal context.CancelFunc
	// unansweredCount counts the rounds of pins of which a request may still be in transit.
	unansweredCount atomic.Int64
}

// MarkUnanswered declares that another client may have a pin of the snapshot in transit.
func (p *Pins) MarkUnanswered() { p.unansweredCount.Add(1) }

// IsAnswered reports whether no pin of the snapshot is in transit.
func (p *Pins) IsAnswered() bool { return p.unansweredCount.Load() == 0 }

// sendPins is router.VisitSpans for a pin or a renewal.
func (p *Pins) sendPins(ctx context.Context, spans []*api.Descriptor, request *api.Request, callTimeout time.Duration, visit func(*router.Call) error) error {
	p.unansweredCount.Add(1)
	isAnswered := true
	request.PinOwnerId = platform.GetPinOwnerID(ctx)
	err := p.Cluster.Router.VisitSpans(ctx, spans, p.Bounds.Start, p.Bounds.End, request, callTimeout, func(call *router.Call) error {
		isAnswered = isAnswered && call.Err == nil && !call.MayHaveExecutedOtherCopy()
		return visit(call)
	})
	if err == nil && isAnswered {
		p.unansweredCount.Add(-1)
	}
	return err
}

// PinRange sets Spans, pins their partitions and returns the snapshot's timestamp. If isRenewed,
// it starts the renewal. Even after an error, the caller must stop that and release the pins.
func (p *Pins) PinRange(ctx context.Context, isRenewed bool) (timestamp int64, err error) {
	if !api.IsBeforeEnd(p.Bounds.Start, p.Bounds.End) {
		return 0, nil
	}
	spans, err := p.Cluster.Router.LookupRange(ctx, p.Bounds.Start, p.Bounds.End, 0)
	if err != nil {
		return 0, err
	}
	if p.Spans = spans; isRenewed {
		// The first pins must outlast the wait for the last one.
		p.startRenewal(ctx)
	}
	if len(spans) > 1 {
		stopRelay := p.startRelay(ctx)
		defer stopRelay()
	}
	minClock, maxClock, err := p.pinPartitions(ctx)
	if err == nil && minClock < maxClock {
		err = p.advanceClocks(ctx, maxClock)
	}
	return maxClock, err
}

// pinPartitions returns the lowest and the highest clock of the snapshot's partitions.
func (p *Pins) pinPartitions(ctx context.Context) (minClock, maxClock int64, err error) {
	minClock = math.MaxInt64
	cutTimestamp := int64(math.MaxInt64)
	err = p.sendPins(ctx, p.Spans, p.newPinRequest(), 0, func(call *router.Call) error {
		clock := call.Response.GetTimestamp()
		minClock, maxClock = min(minClock, clock), max(maxClock, clock)
		if call.Response.GetCutReply().GetAccepted() {
			cutTimestamp = min(cutTimestamp, clock)
		}
		return call.Err
	})
	if err == nil && maxClock > cutTimestamp {
		// A pin has expired before its response arrived, and the resent request has created another.
		return 0, 0, errPinExpired
	}
	return minClock, maxClock, err
}

func (p *Pins) newPinRequest() *api.Request {
	return &api.Request{
		PinRange: &api.RangeRead{Start: p.Bounds.Start, End: p.Bounds.End},
		Body:     &api.Request_Pin{Pin: &api.Pin{SnapshotId: p.SnapshotID, TimeoutMs: api.ConvertToMilliseconds(p.Timeout)}},
	}
}

// advanceClocks makes all later commits in the snapshot's range have a timestamp
// above the snapshot's. A partition whose clock has reached it logs nothing.
func (p *Pins) advanceClocks(ctx context.Context, timestamp int64) error {
	read := &api.Request{Body: &api.Request_Read{Read: &api.Read{SnapshotId: p.SnapshotID, Timestamp: timestamp}}}
	return p.Cluster.Router.VisitRange(ctx, p.Bounds.Start, p.Bounds.End, read, 0, func(call *router.Call) error { return call.Err })
}

// UnpinRange returns once each partition of [start, end) has acknowledged that it has no pin of the snapshot.
func UnpinRange(ctx context.Context, routes *router.Router, snapshotID uint64, start, end []byte) error {
	return routes.VisitRange(ctx, start, end, newUnpinRequest(snapshotID), 0, func(call *router.Call) error { return call.Err })
}
