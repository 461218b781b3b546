package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// DrainFigures describes the drains during a run of payments.
type DrainFigures struct {
	DrainCount           int     `json:"drain_count,omitempty"`
	DrainMaxMilliseconds float64 `json:"drain_max_ms,omitempty"`
}

func (h *Harness) drainNode(ctx context.Context, nodeID uint64) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	return h.admin.Drain(ctx, nodeID)
}

func (h *Harness) undrainNode(ctx context.Context, nodeID uint64) error {
	return waitUntil(ctx, fmt.Sprintf("node %d is undrained", nodeID), slowPollInterval,
		func(ctx context.Context) error { return h.admin.Undrain(ctx, nodeID) })
}

// drainPeriodically drains and undrains the nodes in turn until endTime. A drain starts every
// interval, or as soon as the previous one has ended.
func (h *Harness) drainPeriodically(ctx context.Context, interval time.Duration, endTime time.Time, figures *DrainFigures) error {
	var nodeID uint64
	h.addCleanup(func(ctx context.Context) error {
		if h.isTemporary || nodeID == 0 {
			return nil
		}
		return h.undrainNode(ctx, nodeID)
	})
	for drainTime := time.Now().Add(interval); drainTime.Before(endTime) && time.Now().Before(endTime); drainTime = drainTime.Add(interval) {
		if err := wait.SleepUntil(ctx, drainTime); err != nil {
			return err
		}
		nodeID = h.nodeIDs[figures.DrainCount%len(h.nodeIDs)]
		startTime := time.Now()
		if err := h.drainNode(ctx, nodeID); err != nil {
			return err
		}
		figures.DrainCount++
		figures.DrainMaxMilliseconds = max(figures.DrainMaxMilliseconds, convertToMilliseconds(time.Since(startTime)))
		if err := h.undrainNode(ctx, nodeID); err != nil {
			return err
		}
	}
	return wait.SleepUntil(ctx, endTime)
}
