package bench

import (
	"context"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// Interval is one point of a time series.
type Interval struct {
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	PaymentFigures
	Steps []StepSums `json:"steps,omitempty"`
	// SwitchCount is cumulative.
	SwitchCount int64   `json:"switch_count"`
	ServerCores float64 `json:"server_cores"`
	// MemoryMegabytes is the largest resident set of a node.
	MemoryMegabytes float64 `json:"memory_mb"`
	// ReplicaMegabytes and DirectoryMegabytes are sums over all nodes.
	ReplicaMegabytes   float64 `json:"replica_mb"`
	DirectoryMegabytes float64 `json:"directory_mb,omitempty"`
	// StatusError explains absent server figures.
	StatusError string `json:"status_error,omitempty"`
	// Histogram holds the latencies of one of several shards, for MergePaymentsReports.
	Histogram *workload.Histogram `json:"histogram,omitempty"`
}

// recordSeries returns one point per SeriesInterval until ctx is done. Only the first shard queries the nodes.
func (h *Harness) recordSeries(ctx context.Context, load *paymentLoad, previous clusterStatus, options PaymentsOptions) (series []Interval) {
	startTime := load.total.startTime
	previousTime := startTime
	addServerFigures := func(point *Interval) {
		// The query ends before the next point is due, also if a node is down.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), options.SeriesInterval*9/10)
		defer cancel()
		status, err := h.queryClusterStatus(ctx, h.nodeIDs, &api.GetNodeStatus{WithSizes: true})
		if err != nil {
			point.StatusError = err.Error()
			return
		}
		cpuSeconds, _, err := status.getUsageSince(previous)
		if err != nil {
			point.StatusError = err.Error()
		}
		point.ServerCores = roundFigure(cpuSeconds / time.Since(previousTime).Seconds())
		point.MemoryMegabytes = convertToMegabytes(status.getMaxResidentBytes())
		point.ReplicaMegabytes = convertToMegabytes(status.getReplicaBytes())
		previous, previousTime = status, time.Now()
	}
	for options.SeriesInterval > 0 && wait.SleepUntil(ctx, startTime.Add(time.Duration(len(series)+1)*options.SeriesInterval)) == nil {
		samples := load.replaceIntervalRecorder()
		point := Interval{
			ElapsedSeconds:     roundFigure(time.Since(startTime).Seconds()),
			PaymentFigures:     samples.getFigures(),
			Steps:              samples.steps.listSums(),
			SwitchCount:        h.switches.pauses.GetSummary().Count,
			DirectoryMegabytes: convertToMegabytes(h.measureDirectoryBytes()),
		}
		if options.Shard.Count > 1 {
			point.Histogram = samples.latency
		}
		if options.Shard.Index == 0 {
			addServerFigures(&point)
		}
		series = append(series, point)
		if options.ReportInterval != nil {
			options.ReportInterval(point)
		}
	}
	return series
}
