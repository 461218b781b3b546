package bench

import (
	"context"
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
	follower, err := feedcheck.StartFollower(ctx, database, func(event client.FeedEvent) {
		if event.Kind == client.FeedTransaction {
			lag.RecordDuration(max(time.Since(time.Unix(0, event.Timestamp)), 0))
		}
	})
	return func() error {
		h.logProgress("comparing the feed with all rows")
		err := follower.FinishCheck(ctx)
		figures.FeedLag = new(lag.GetSummary())
		return err
	}, err
}
