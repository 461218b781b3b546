package client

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

// startRenewal renews the snapshot's pins until the snapshot or the Client is closed. No
// renewal waits for another, so unavailable partitions do not delay those of the others.
func (s *Snapshot) startRenewal(ctx context.Context) {
	c, interval := s.client, s.timeout/renewalsPerTimeout
	ctx, s.stopRenewal = context.WithCancel(context.WithoutCancel(ctx))
	c.platform.Go(func() {
		for spans := s.spans; ; {
			spacing := max(interval/time.Duration(1+len(spans)/renewalSpanCount), minRenewalSpacing)
			for chunk := range slices.Chunk(spans, renewalSpanCount) {
				if c.platform.Sleep(ctx, spacing) != nil || c.router.CheckUsable(ctx) != nil {
					return
				}
				c.platform.Go(func() {
					// If a pin expires, the reads of its partition fail.
					_ = c.router.VisitSpans(ctx, chunk, s.bounds.Start, s.bounds.End, s.newRenewalRequest(), min(interval, pinRenewalTimeout), func(*router.Call) error { return nil })
				})
			}
			if currentSpans, err := c.router.LookupRange(ctx, s.bounds.Start, s.bounds.End, c.platform.GetMonotonicTime()+interval); err == nil {
				spans = currentSpans
			}
		}
	})
}

// newRenewalRequest names an empty range, so the pin waits for no writer and starts no cut.
func (s *Snapshot) newRenewalRequest() *api.Request {
	request := s.newPinRequest()
	request.PinRange = &api.RangeRead{Start: []byte{0}, End: []byte{0}}
	return request
}
