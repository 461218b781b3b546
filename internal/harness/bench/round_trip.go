package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

// roundTripSampleInterval yields a 99th percentile within a few seconds.
const roundTripSampleInterval = 20 * time.Millisecond

// startRoundTripDelay delays all links, and samples the resulting round trip.
func (h *Harness) startRoundTripDelay(ctx context.Context) error {
	if err := h.mesh.CalibrateRoundTrip(ctx, h.roundTrip); err != nil {
		return fmt.Errorf("calibrate the round trip of %v: %w", h.roundTrip, err)
	}
	h.roundTrips.Store(workload.NewHistogram())
	h.startTask(ctx, func(ctx context.Context) {
		record := func(sample time.Duration) { h.roundTrips.Load().RecordDuration(sample) }
		if err := h.mesh.SampleRoundTrips(ctx, roundTripSampleInterval, record); err != nil {
			h.logProgress("stopped measuring the round trip: %v", err)
		}
	})
	return nil
}

// newClientContext returns the context in which a client connects to the cluster.
func (h *Harness) newClientContext(ctx context.Context) context.Context {
	if !h.delaysLinks {
		return ctx
	}
	return h.mesh.NewClientContext(ctx)
}
