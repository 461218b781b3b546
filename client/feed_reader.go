package client

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"iter"
	"math"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/feedclient"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
)

// DefaultFeedBufferBytes applies if FeedOptions.BufferBytes is 0.
const DefaultFeedBufferBytes = 64 << 20

// Change is one effect of a transaction: its Kind and Key, with the Value of a put, the Delta of an Add, or
// the End of a range delete. Its slices share a page of up to 1 MiB, so copy those that you keep for long.
type Change = changes.Change

// ChangeKind is the type of a Change.
type ChangeKind = changes.Kind

// An Add that needed its key's exclusive lock appears as a ChangePut of its result.
const (
	ChangePut         = changes.KindPut
	ChangeDelete      = changes.KindDelete
	ChangeAdd         = changes.KindAdd
	ChangeDeleteRange = changes.KindDeleteRange
)

// FeedEventKind is the type of a FeedEvent.
type FeedEventKind int

const (
	// FeedTransaction has the changes of one commit in the reader's range.
	FeedTransaction FeedEventKind = iota + 1
	// FeedResolved follows all commits up to its timestamp, and precedes all later ones.
	FeedResolved
	// FeedRows has rows of the initial scan, as puts.
	FeedRows
)

// FeedEvent is one element of a feed.
type FeedEvent struct {
	Kind FeedEventKind
	// Timestamp is in Unix nanoseconds, and comparable with Txn.GetCommitTimestamp.
	Timestamp     int64
	TransactionID TransactionID
	Changes       []Change
	// IsPartial is set if the next event continues the transaction, which takes about 1 MiB of changes.
	IsPartial bool
	// Cursor is set with FeedResolved. A reader that starts from it gets exactly the later commits.
	Cursor string
}

// FeedOptions selects a part of a feed. The zero value reads all of it, from its creation on.
type FeedOptions struct {
	// Start and End narrow the keys. An empty one is that of the feed.
	Start, End []byte
	// Cursor is that of an earlier event of this feed.
	Cursor string
	// HasInitialScan begins with the current rows, and continues with exactly the commits that they lack.
	// It is ignored with a Cursor.
	HasInitialScan bool
	// Until, if not 0, ends the read once that timestamp is resolved.
	Until int64
	// BufferBytes bounds the changes that are fetched ahead.
	BufferBytes int
}

// ReadFeed yields the commits of a feed in timestamp order, and waits for further ones. It follows switches,
// failovers and splits by itself. An error is yielded last. A consumer that stores each cursor atomically
// with the effects of the preceding events processes every commit exactly once.
func (c *Client) ReadFeed(ctx context.Context, name string, options FeedOptions) iter.Seq2[FeedEvent, error] {
	return func(yield func(FeedEvent, error) bool) {
		if err := c.readFeed(ctx, name, options, func(event FeedEvent) bool { return yield(event, nil) }); err != nil {
			yield(FeedEvent{}, convertResponseError(err))
		}
	}
}

func (c *Client) readFeed(ctx context.Context, name string, options FeedOptions, yield func(FeedEvent) bool) error {
	config, err := c.configureFeedReader(ctx, name, options)
	if err != nil {
		return err
	}
	if options.HasInitialScan && options.Cursor == "" {
		if isComplete, err := c.scanFeedRange(ctx, config, yield); !isComplete {
			return err
		}
	}
	reader, err := feedclient.NewReader(ctx, *config)
	if err != nil {
		return err
	}
	// The first event confirms the start, so that a consumer has a cursor at once.
	for event := newResolvedEvent(config.Feed, config.After); yield(event) && !reader.IsDone(); {
		next, err := reader.ReadEvent(ctx)
		if err != nil {
			return err
		}
		event = FeedEvent{Kind: FeedTransaction, Timestamp: next.Timestamp, TransactionID: next.TransactionID, Changes: next.Changes, IsPartial: next.IsPartial}
		if len(next.Changes) == 0 {
			event = newResolvedEvent(config.Feed, next.Timestamp)
		}
	}
	return nil
}

func (c *Client) configureFeedReader(ctx context.Context, name string, options FeedOptions) (*feedclient.Config, error) {
	if err := cmp.Or(api.ValidateFeedName(name), api.ValidateRange(options.Start, options.End)); err != nil {
		return nil, convertValidationError(err)
	}
	if options.BufferBytes < 0 {
		return nil, newInvalidError("BufferBytes is %d, expected at least 0", options.BufferBytes)
	}
	feed, err := feedclient.GetFeed(ctx, c.router, name)
	if err != nil {
		return nil, err
	}
	if feed.State != api.FeedState_FEED_STATE_ACTIVE {
		return nil, fmt.Errorf("%w: %q has the state %q", ErrFeedNotFound, name, feedStates[feed.State])
	}
	bounds := feed.GetBounds()
	if len(options.Start) > 0 {
		bounds.Start = options.Start
	}
	if len(options.End) > 0 {
		bounds.End = options.End
	}
	if !feed.GetBounds().ContainsRange(bounds) || !api.IsBeforeEnd(bounds.Start, bounds.End) {
		return nil, newInvalidError("range [%q, %q) is empty or outside the feed's range [%q, %q)", bounds.Start, bounds.End, feed.Start, feed.End)
	}
	config := &feedclient.Config{
		Platform: c.platform, Router: c.router, Feed: feed, Start: bounds.Start, End: bounds.End,
		After: feed.StartTimestamp, Until: cmp.Or(options.Until, math.MaxInt64), BufferBytes: cmp.Or(options.BufferBytes, DefaultFeedBufferBytes),
	}
	if options.Cursor != "" {
		config.After, err = parseCursor(feed, options.Cursor)
	}
	return config, err
}

// scanFeedRange yields the rows of a new snapshot, and makes config start at its timestamp.
func (c *Client) scanFeedRange(ctx context.Context, config *feedclient.Config, yield func(FeedEvent) bool) (isComplete bool, err error) {
	snapshot, err := c.OpenSnapshot(ctx, config.Start, config.End, func(settings *txnSettings) { settings.renewsSnapshot = true })
	if err != nil {
		return false, err
	}
	defer snapshot.Close()
	if config.After = snapshot.GetTimestamp(); config.After > config.Until {
		return false, newInvalidError("the initial scan has the timestamp %d, which is after the end of the read, %d", config.After, config.Until)
	}
	event, byteCount := FeedEvent{Kind: FeedRows, Timestamp: config.After}, 0
	for row, err := range snapshot.Scan(ctx, config.Start, config.End) {
		if err != nil {
			return false, err
		}
		event.Changes = append(event.Changes, Change{Kind: ChangePut, Key: row.Key, Value: row.Value})
		if byteCount += len(row.Key) + len(row.Value); byteCount >= feedclient.MaxEventBytes || len(event.Changes) == api.MaxPageRows {
			if !yield(event) {
				return false, nil
			}
			event.Changes, byteCount = nil, 0
		}
	}
	return len(event.Changes) == 0 || yield(event), nil
}

func newResolvedEvent(feed *api.Feed, timestamp int64) FeedEvent {
	return FeedEvent{Kind: FeedResolved, Timestamp: timestamp, Cursor: formatCursor(feed.Id, timestamp)}
}

const cursorFormat = "%016x-%016x-"

// formatCursor appends a checksum, since a damaged timestamp would skip or repeat commits.
func formatCursor(feedID uint64, timestamp int64) string {
	position := fmt.Appendf(nil, cursorFormat, feedID, timestamp)
	return fmt.Sprintf("%s%08x", position, crc32.ChecksumIEEE(position))
}

func parseCursor(feed *api.Feed, cursor string) (timestamp int64, err error) {
	var feedID uint64
	if _, err := fmt.Sscanf(cursor, cursorFormat, &feedID, &timestamp); err != nil || cursor != formatCursor(feedID, timestamp) {
		return 0, newInvalidError("%.80q is not a cursor of a feed", cursor)
	}
	if feedID != feed.Id {
		return 0, newInvalidError("the cursor belongs to another feed than %q, or to a deleted one of that name", feed.Name)
	}
	return timestamp, nil
}
