package client

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/feedclient"
)

// The defaults of FeedConfig.
const (
	DefaultFeedRetention      = 24 * time.Hour
	DefaultFeedPartitionBytes = 1 << 30
)

var (
	// ErrFeedNotFound reports a feed that was never created, is incomplete or was deleted.
	ErrFeedNotFound = feedclient.ErrNotFound
	// ErrFeedExists reports that a different feed has the requested name.
	ErrFeedExists = feedclient.ErrExists
	// ErrFeedExpired reports that changes after the cursor were deleted. Start again with an initial scan.
	ErrFeedExpired = feedclient.ErrExpired
	// ErrFeedInterrupted reports an unsafe recovery or a restore in the reader's range. The rows may
	// then differ from what the feed has delivered. Delete the feed, create it again, and start with an initial scan.
	ErrFeedInterrupted = feedclient.ErrInterrupted
)

// FeedConfig describes a change feed.
type FeedConfig struct {
	Name string
	// The feed has the changes of [Start, End). An empty End is unbounded.
	Start, End []byte
	// Retention is how long a change can be read.
	Retention time.Duration
	// MaxPartitionBytes ends the retention of a change once its partition has logged that much after it.
	MaxPartitionBytes uint64
}

// FeedState tells whether a feed can be read.
type FeedState string

// A feed stays FeedCreating or FeedDeleting after an interrupted call, until that is repeated.
const (
	FeedCreating FeedState = "creating"
	FeedActive   FeedState = "active"
	FeedDeleting FeedState = "deleting"
)

var feedStates = map[api.FeedState]FeedState{
	api.FeedState_FEED_STATE_CREATING: FeedCreating, api.FeedState_FEED_STATE_ACTIVE: FeedActive, api.FeedState_FEED_STATE_DELETING: FeedDeleting,
}

// Feed is a registered change feed.
type Feed struct {
	FeedConfig
	State FeedState
	// The feed has the commits above StartTimestamp.
	StartTimestamp int64
}

func convertFeed(feed *api.Feed) Feed {
	return Feed{FeedConfig{feed.Name, feed.Start, feed.End, time.Duration(feed.Retention), feed.MaxPartitionBytes}, feedStates[feed.State], feed.StartTimestamp}
}

// CreateFeed makes the partitions of a range log their changes. The feed has every commit that begins after the
// call has returned. Repeating the call with the same config returns the same feed. With TLS it needs the role admin.
func (c *Client) CreateFeed(ctx context.Context, config FeedConfig) (Feed, error) {
	requested := &api.Feed{
		Id: c.platform.GetRandom(), Name: config.Name, Start: config.Start, End: config.End,
		Retention: int64(cmp.Or(config.Retention, DefaultFeedRetention)), MaxPartitionBytes: cmp.Or(config.MaxPartitionBytes, DefaultFeedPartitionBytes),
	}
	if err := requested.Validate(); err != nil {
		return Feed{}, convertValidationError(err)
	}
	if strings.HasPrefix(config.Name, api.ArchiveFeedPrefix) {
		return Feed{}, newInvalidError("feed name is %q, but the prefix %q is reserved", config.Name, api.ArchiveFeedPrefix)
	}
	feed, err := feedclient.CreateFeed(ctx, c.router, requested)
	if err != nil {
		return Feed{}, convertResponseError(err)
	}
	return convertFeed(feed), nil
}

// ListFeeds returns the feeds in the order of their names. With TLS it needs the role admin or reader.
func (c *Client) ListFeeds(ctx context.Context) ([]Feed, error) {
	catalog, err := feedclient.GetCatalog(ctx, c.router, "")
	var feeds []Feed
	for _, feed := range catalog.GetFeeds() {
		feeds = append(feeds, convertFeed(feed))
	}
	slices.SortFunc(feeds, func(a, b Feed) int { return cmp.Compare(a.Name, b.Name) })
	return feeds, convertResponseError(err)
}

// DeleteFeed ends a feed and its readers. A partition without another feed deletes its change log.
// With TLS it needs the role admin.
func (c *Client) DeleteFeed(ctx context.Context, name string) error {
	if err := api.ValidateFeedName(name); err != nil {
		return convertValidationError(err)
	}
	return convertResponseError(feedclient.DeleteFeed(ctx, c.router, name))
}
