package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// baselineLeadTime is how long before the start time the nodes are asked for their
// CPU time, so that no shard's payments compete with another's status requests.
const baselineLeadTime = time.Second

// SetupFigures describes what preceded the measured interval.
type SetupFigures struct {
	// Preloaded is set if the measured clients had a connection to every node, and
	// every node's leaders.
	Preloaded           bool    `json:"preloaded"`
	PreloadMilliseconds float64 `json:"preload_ms"`
	PreloadError        string  `json:"preload_error,omitempty"`
	// StartDelayMilliseconds is how long after the start time the payments began.
	StartDelayMilliseconds float64 `json:"start_delay_ms"`
}

// addSetupFigures keeps the worse of each figure.
func (f *SetupFigures) addSetupFigures(other SetupFigures) {
	f.Preloaded = f.Preloaded && other.Preloaded
	f.PreloadMilliseconds = max(f.PreloadMilliseconds, other.PreloadMilliseconds)
	f.PreloadError = cmp.Or(f.PreloadError, other.PreloadError)
	f.StartDelayMilliseconds = max(f.StartDelayMilliseconds, other.StartDelayMilliseconds)
}

// measurePreload gives clients the connections and routes of long-running ones.
func (f *SetupFigures) measurePreload(ctx context.Context, clients []*client.Client) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	startTime := time.Now()
	err := preloadClients(ctx, clients)
	f.Preloaded, f.PreloadMilliseconds = err == nil, convertToMilliseconds(time.Since(startTime))
	if err != nil {
		f.PreloadError = err.Error()
	}
}

// waitForStart returns at startTime, which may be zero, with the status of the
// cluster shortly before it.
func (h *Harness) waitForStart(ctx context.Context, startTime time.Time) (clusterStatus, error) {
	if !startTime.IsZero() && time.Now().After(startTime) {
		return nil, fmt.Errorf("start time %s has passed", startTime.Format(time.RFC3339))
	}
	if err := wait.SleepUntil(ctx, startTime.Add(-baselineLeadTime)); err != nil {
		return nil, err
	}
	baseline, err := h.fetchClusterStatus(ctx)
	if err != nil {
		return nil, err
	}
	return baseline, wait.SleepUntil(ctx, startTime)
}
