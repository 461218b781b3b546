package bench

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/feedcheck"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// FeedFigures describes the reader of a feed.
type FeedFigures struct {
	// FeedLag is the time from each commit's timestamp to its delivery.
	FeedLag *workload.LatencySummary `json:"feed_lag_ms,omitempty"`
}

// FeedOptions configures RunFeed.
type FeedOptions struct {
	// FeedName is an existing feed of all keys.
	FeedName string
	// Shard selects one of Count contiguous key ranges with equal partition counts.
	Shard workload.Shard
	// Duration includes the initial scan.
	Duration       time.Duration
	SeriesInterval time.Duration
}

// FeedInterval is the lag of the commits that were delivered in one interval.
type FeedInterval struct {
	EndTime time.Time               `json:"end_time"`
	Lag     workload.LatencySummary `json:"lag_ms"`
}

// FeedReport is the result of RunFeed.
type FeedReport struct {
	Summary
	FeedFigures
	Series []FeedInterval `json:"series,omitempty"`
}

// RunFeed rebuilds the rows of one shard from a feed while other processes write, and compares them with the store.
func RunFeed(ctx context.Context, h *Harness, options FeedOptions) (*FeedReport, error) {
	if err := h.requirePartitions(options.Shard.Count); err != nil {
		return nil, err
	}
	getBoundary := func(shardIndex int) []byte {
		if shardIndex == 0 || shardIndex == options.Shard.Count {
			return nil
		}
		return h.partitions[shardIndex*len(h.partitions)/options.Shard.Count].base
	}
	source := feedcheck.Source{FeedName: options.FeedName, Start: getBoundary(options.Shard.Index), End: getBoundary(options.Shard.Index + 1)}
	report, endTime := &FeedReport{}, time.Now().Add(options.Duration)
	var intervalLag atomic.Pointer[workload.Histogram]
	intervalLag.Store(workload.NewHistogram())
	finish, err := h.followFeed(ctx, source, &report.FeedFigures, func(lag time.Duration) { intervalLag.Load().RecordDuration(lag) })
	if err != nil {
		return nil, err
	}
	h.logProgress("following the feed for %v", time.Until(endTime).Round(time.Second))
	for time.Now().Before(endTime) {
		if err := wait.Sleep(ctx, min(cmp.Or(options.SeriesInterval, options.Duration), time.Until(endTime))); err != nil {
			return nil, errors.Join(err, finish())
		}
		if options.SeriesInterval > 0 {
			lag := intervalLag.Swap(workload.NewHistogram()).GetSummary()
			report.Series = append(report.Series, FeedInterval{time.Now().UTC(), lag})
			h.logProgress("%7d commits  lag p50 %6.0f ms  p99 %6.0f ms", lag.Count, lag.P50, lag.P99)
		}
	}
	report.Summary, _ = h.finishMeasurement()
	report.recordVerification(finish())
	return report, nil
}

// followFeed reads source until finish, which fills in figures, and fails unless the feed has reproduced all rows.
// It calls observeLag for each commit.
func (h *Harness) followFeed(ctx context.Context, source feedcheck.Source, figures *FeedFigures, observeLag func(time.Duration)) (finish func() error, err error) {
	database, err := h.connectClient(ctx, h.config)
	if err != nil {
		return nil, err
	}
	h.logProgress("scanning the rows of the feed")
	lag := workload.NewHistogram()
	var resolvedTimestamp atomic.Int64
	follower, err := feedcheck.StartFollower(ctx, database, source, func(event client.FeedEvent) {
		switch event.Kind {
		case client.FeedTransaction:
			delay := time.Since(time.Unix(0, event.Timestamp))
			lag.RecordDuration(delay)
			observeLag(delay)
		case client.FeedResolved:
			resolvedTimestamp.Store(event.Timestamp)
		}
	})
	return func() error {
		// FinishCheck stops the reader and opens a snapshot, which must not count as the lag of the last payments.
		const catchUpTimeout, checkInterval = 10 * time.Second, 10 * time.Millisecond
		for endTime := time.Now(); resolvedTimestamp.Load() < endTime.UnixNano() && time.Since(endTime) < catchUpTimeout && ctx.Err() == nil; {
			time.Sleep(checkInterval)
		}
		h.logProgress("comparing the feed with all rows")
		err := follower.FinishCheck(ctx)
		figures.FeedLag = new(lag.GetSummary())
		return err
	}, err
}
