package client

import (
	"context"
	"time"

	"github.com/handoffdb/handoffdb/internal/router"
)

const (
	renewalsPerTimeout = 5
	// pinRenewalTimeout bounds the wait for one partition, so that an unavailable one does
	// not delay the next renewal of the others. It exceeds a failover.
	pinRenewalTimeout = 3 * time.Second
)

// startRenewal renews the snapshot's pins until the snapshot or the Client is closed.
func (s *Snapshot) startRenewal(ctx context.Context) {
	c := s.client
	ctx, s.stopRenewal = context.WithCancel(context.WithoutCancel(ctx))
	c.platform.Go(func() {
		for interval := s.timeout / renewalsPerTimeout; c.platform.Sleep(ctx, interval) == nil && c.router.CheckUsable(ctx) == nil; {
			// If a pin expires, the reads of its partition fail.
			_ = c.router.VisitRange(ctx, s.bounds.Start, s.bounds.End, s.newPinRequest(), min(interval, pinRenewalTimeout), func(*router.Call) error { return nil })
		}
	})
}
