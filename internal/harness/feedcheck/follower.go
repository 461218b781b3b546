package feedcheck

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/client"
)

const (
	// finishTimeout bounds the final comparison, and the deletion of the feed.
	finishTimeout = 5 * time.Minute
	// scanCount concurrent scans hide the round trips of a comparison with thousands of partitions.
	scanCount = 32
)

// Follower keeps a Mirror of a key range of a running cluster.
type Follower struct {
	Mirror
	source  Source
	store   *client.Client
	observe func(client.FeedEvent)
	stop    context.CancelFunc
	result  chan error
}

// Source selects the keys of a Follower. The zero value selects all.
type Source struct {
	// FeedName is an existing feed. If it is empty, the Follower creates a feed and deletes it afterwards.
	FeedName   string
	Start, End []byte

	isTemporary bool
}

// StartFollower returns after the initial scan. It calls observe with each event. The caller must call FinishCheck.
func StartFollower(ctx context.Context, store *client.Client, source Source, observe func(client.FeedEvent)) (*Follower, error) {
	if source.FeedName == "" {
		source.FeedName, source.isTemporary = "check-"+rand.Text()[:8], true
		if _, err := store.CreateFeed(ctx, client.FeedConfig{Name: source.FeedName}); err != nil {
			return nil, fmt.Errorf("create feed %s: %w", source.FeedName, err)
		}
	}
	f := &Follower{source: source, store: store, observe: observe, result: make(chan error, 1)}
	if err := f.readFeed(ctx, 0); err != nil {
		return nil, errors.Join(err, f.deleteTemporaryFeed(ctx))
	}
	ctx, f.stop = context.WithCancel(ctx)
	go func() { f.result <- f.readFeed(ctx, 0) }()
	return f, nil
}

// readFeed reads only the initial scan if there is no cursor yet.
func (f *Follower) readFeed(ctx context.Context, until int64) error {
	f.DiscardPending()
	options := client.FeedOptions{Start: f.source.Start, End: f.source.End, HasInitialScan: true, Cursor: f.Cursor, Until: until}
	for event, err := range f.store.ReadFeed(ctx, f.source.FeedName, options) {
		if err == nil {
			f.observe(event)
			err = f.AddEvent(event)
		}
		if err != nil {
			return fmt.Errorf("read feed %s: %w", f.source.FeedName, err)
		}
		if options.Cursor == "" && f.Cursor != "" {
			break
		}
	}
	return nil
}

// FinishCheck compares the Mirror with a snapshot of the store, and deletes a temporary feed.
func (f *Follower) FinishCheck(ctx context.Context) error {
	f.stop()
	err := <-f.result
	if errors.Is(err, context.Canceled) {
		err = f.compareWithStore(ctx)
	}
	return errors.Join(err, f.deleteTemporaryFeed(ctx))
}

func (f *Follower) compareWithStore(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	snapshot, err := f.store.OpenSnapshot(ctx, f.source.Start, f.source.End)
	if err != nil {
		return fmt.Errorf("open a snapshot to compare with feed %s: %w", f.source.FeedName, err)
	}
	defer snapshot.Close()
	if err := f.readFeed(ctx, snapshot.GetTimestamp()); err != nil {
		return err
	}
	var scans errgroup.Group
	var rowCount atomic.Int64
	bounds := f.divideRange()
	for index, end := range bounds[1:] {
		scans.Go(func() error {
			count, err := f.countEqualRows(snapshot.Scan(ctx, bounds[index], end))
			rowCount.Add(int64(count))
			return err
		})
	}
	if err := scans.Wait(); err != nil {
		return err
	}
	return f.checkRowCount(int(rowCount.Load()))
}

// divideRange returns the bounds of up to scanCount adjacent ranges that cover the source. It samples keys in map order.
func (f *Follower) divideRange() (bounds [][]byte) {
	for key := range f.Rows {
		if len(bounds) == scanCount-1 {
			break
		}
		if key != string(f.source.Start) {
			bounds = append(bounds, []byte(key))
		}
	}
	slices.SortFunc(bounds, bytes.Compare)
	return slices.Concat([][]byte{f.source.Start}, bounds, [][]byte{f.source.End})
}

func (f *Follower) deleteTemporaryFeed(ctx context.Context) error {
	if !f.source.isTemporary {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finishTimeout)
	defer cancel()
	return f.store.DeleteFeed(ctx, f.source.FeedName)
}
