package feedcheck

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

// finishTimeout bounds the final comparison, and the deletion of the feed.
const finishTimeout = 2 * time.Minute

// Follower keeps a Mirror of all keys of a running cluster, through a feed of its own.
type Follower struct {
	Mirror
	store   *client.Client
	name    string
	observe func(client.FeedEvent)
	stop    context.CancelFunc
	result  chan error
}

// StartFollower returns after the initial scan. It calls observe with each event. The caller must call FinishCheck.
func StartFollower(ctx context.Context, store *client.Client, observe func(client.FeedEvent)) (*Follower, error) {
	f := &Follower{store: store, name: "check-" + rand.Text()[:8], observe: observe, result: make(chan error, 1)}
	if _, err := store.CreateFeed(ctx, client.FeedConfig{Name: f.name}); err != nil {
		return nil, fmt.Errorf("create feed %s: %w", f.name, err)
	}
	if err := f.readFeed(ctx, 0); err != nil {
		return nil, errors.Join(err, f.deleteFeed(ctx))
	}
	ctx, f.stop = context.WithCancel(ctx)
	go func() { f.result <- f.readFeed(ctx, 0) }()
	return f, nil
}

// readFeed reads only the initial scan if there is no cursor yet.
func (f *Follower) readFeed(ctx context.Context, until int64) error {
	f.DiscardPending()
	options := client.FeedOptions{HasInitialScan: true, Cursor: f.Cursor, Until: until}
	for event, err := range f.store.ReadFeed(ctx, f.name, options) {
		if err == nil {
			f.observe(event)
			err = f.AddEvent(event)
		}
		if err != nil {
			return fmt.Errorf("read feed %s: %w", f.name, err)
		}
		if options.Cursor == "" && f.Cursor != "" {
			break
		}
	}
	return nil
}

// FinishCheck compares the Mirror with a snapshot of the store, and deletes the feed.
func (f *Follower) FinishCheck(ctx context.Context) error {
	f.stop()
	err := <-f.result
	if errors.Is(err, context.Canceled) {
		err = f.compareWithStore(ctx)
	}
	return errors.Join(err, f.deleteFeed(ctx))
}

func (f *Follower) compareWithStore(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	snapshot, err := f.store.OpenSnapshot(ctx, nil, nil)
	if err != nil {
		return fmt.Errorf("open a snapshot to compare with feed %s: %w", f.name, err)
	}
	defer snapshot.Close()
	if err := f.readFeed(ctx, snapshot.GetTimestamp()); err != nil {
		return err
	}
	return f.CompareRows(snapshot.Scan(ctx, nil, nil))
}

func (f *Follower) deleteFeed(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finishTimeout)
	defer cancel()
	return f.store.DeleteFeed(ctx, f.name)
}
