package bench

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/feedcheck"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

// FeedFigures describes the reader of a feed of all keys.
type FeedFigures struct {
	// FeedLag is the time from each commit's timestamp to its delivery.
	FeedLag *workload.LatencySummary `json:"feed_lag_ms,omitempty"`
}

// followFeed reads a new feed until finish, which fills in figures, and fails unless the feed has reproduced all rows.
func (h *Harness) followFeed(ctx context.Context, figures *FeedFigures) (finish func() error, err error) {
	database, err := h.connectClient(ctx, h.config)
	if err != nil {
		return nil, err
	}
	h.logProgress("creating a feed and scanning all rows")
	lag := workload.NewHistogram()
	var resolvedTimestamp atomic.Int64
	follower, err := feedcheck.StartFollower(ctx, database, func(event client.FeedEvent) {
		switch event.Kind {
		case client.FeedTransaction:
			lag.RecordDuration(max(time.Since(time.Unix(0, event.Timestamp)), 0))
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
