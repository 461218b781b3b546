package txnclient

import (
	"context"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

const (
	renewalsPerTimeout = 5
	// pinRenewalTimeout bounds the wait for one partition. It exceeds a failover.
	pinRenewalTimeout = 3 * time.Second
	// renewalSpanCount partitions are renewed together, at least minRenewalSpacing after the previous ones.
	renewalSpanCount  = 128
	minRenewalSpacing = 10 * time.Millisecond
)

// startRenewal renews the snapshot's pins until StopRenewal, or until the client is closed. No
// renewal waits for another, so unavailable partitions do not delay those of the others.
func (p *Pins) startRenewal(ctx context.Context) {
	c, interval := p.Cluster, p.Timeout/renewalsPerTimeout
	ctx, p.stopRenewal = context.WithCancel(context.WithoutCancel(router.WithoutSuspender(ctx)))
	c.Platform.Go(func() {
		for spans := p.Spans; ; {
			spacing := max(interval/time.Duration(1+len(spans)/renewalSpanCount), minRenewalSpacing)
			for chunk := range slices.Chunk(spans, renewalSpanCount) {
				if c.Platform.Sleep(ctx, spacing) != nil || c.Router.CheckUsable(ctx) != nil {
					return
				}
				c.Platform.Go(func() {
					// If a pin expires, the reads of its partition fail.
					_ = p.sendPins(ctx, chunk, p.newRenewalRequest(), min(interval, pinRenewalTimeout), func(*router.Call) error { return nil })
				})
			}
			if currentSpans, err := c.Router.LookupRange(ctx, p.Bounds.Start, p.Bounds.End, c.Platform.GetMonotonicTime()+interval); err == nil {
				spans = currentSpans
			}
		}
	})
}

// StopRenewal ends the renewal in the background, if any.
func (p *Pins) StopRenewal() {
	if p.stopRenewal != nil {
		p.stopRenewal()
	}
}

// RenewPins restarts the timeout of all pins once.
func (p *Pins) RenewPins(ctx context.Context) error {
	if len(p.Spans) == 0 {
		return nil
	}
	spans, err := p.Cluster.Router.LookupRange(ctx, p.Bounds.Start, p.Bounds.End, 0)
	if err != nil {
		return err
	}
	return p.sendPins(ctx, spans, p.newRenewalRequest(), 0, func(call *router.Call) error { return call.Err })
}

// newRenewalRequest names an empty range, so the pin waits for no writer and starts no cut.
func (p *Pins) newRenewalRequest() *api.Request {
	request := p.newPinRequest()
	request.PinRange = &api.RangeRead{Start: []byte{0}, End: []byte{0}}
	return request
}
