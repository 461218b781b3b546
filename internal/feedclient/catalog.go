package feedclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

// Package client documents these errors.
var (
	ErrNotFound    = errors.New("feed does not exist")
	ErrExists      = errors.New("feed name is in use")
	ErrExpired     = errors.New("feed no longer has the changes after the cursor")
	ErrInterrupted = errors.New("feed is interrupted, and must be deleted, created and scanned again")
)

func callCatalog(ctx context.Context, routes *router.Router, request *api.Request) (*api.FeedCatalog, error) {
	request.PartitionId = api.MetadataPartitionID
	response, err := routes.Call(ctx, request, 0)
	return response.GetFeedCatalog(), err
}

// GetCatalog returns the feed with name, or all feeds if name is empty.
func GetCatalog(ctx context.Context, routes *router.Router, name string) (*api.FeedCatalog, error) {
	return callCatalog(ctx, routes, &api.Request{Body: &api.Request_GetFeeds{GetFeeds: &api.GetFeeds{Name: name}}})
}

// GetFeed returns the feed with name, in any state.
func GetFeed(ctx context.Context, routes *router.Router, name string) (*api.Feed, error) {
	catalog, err := GetCatalog(ctx, routes, name)
	feed := catalog.FindByName(name)
	if err == nil && feed == nil {
		err = fmt.Errorf("%w: %q", ErrNotFound, name)
	}
	return feed, err
}

func updateFeed(ctx context.Context, routes *router.Router, update *api.UpdateFeed) (*api.FeedCatalog, error) {
	return callCatalog(ctx, routes, &api.Request{Body: &api.Request_UpdateFeed{UpdateFeed: update}})
}

// syncPartitions sends sync to the partitions of [start, end), and returns their highest clock.
func syncPartitions(ctx context.Context, routes *router.Router, start, end []byte, sync *api.SyncFeeds) (maxClock int64, err error) {
	err = routes.VisitRange(ctx, start, end, &api.Request{Body: &api.Request_SyncFeeds{SyncFeeds: sync}}, 0, func(call *router.Call) error {
		maxClock = max(maxClock, call.Response.GetTimestamp())
		return call.Err
	})
	return maxClock, err
}

// CreateFeed registers requested, or completes and returns a feed with the same name and parameters.
func CreateFeed(ctx context.Context, routes *router.Router, requested *api.Feed) (*api.Feed, error) {
	catalog, err := updateFeed(ctx, routes, &api.UpdateFeed{Step: &api.UpdateFeed_Add{Add: requested}})
	if err != nil {
		return nil, err
	}
	feed := catalog.FindByName(requested.Name)
	switch {
	case feed.State == api.FeedState_FEED_STATE_DELETING:
		return nil, fmt.Errorf("%w: the deletion of %q is incomplete; delete it again", ErrExists, feed.Name)
	case !bytes.Equal(feed.Start, requested.Start) || !bytes.Equal(feed.End, requested.End) ||
		feed.Retention != requested.Retention || feed.MaxPartitionBytes != requested.MaxPartitionBytes:
		return nil, fmt.Errorf("%w: %q has another range or other limits", ErrExists, feed.Name)
	case feed.State == api.FeedState_FEED_STATE_ACTIVE:
		return feed, nil
	}
	startTimestamp, err := syncPartitions(ctx, routes, feed.Start, feed.End, &api.SyncFeeds{Catalog: catalog})
	if err != nil {
		return nil, err
	}
	// Every later commit must have a timestamp above the start, whatever its leader's wall clock.
	if _, err := syncPartitions(ctx, routes, feed.Start, feed.End, &api.SyncFeeds{Catalog: catalog, MinClock: startTimestamp}); err != nil {
		return nil, err
	}
	activation := &api.FeedActivation{Id: feed.Id, StartTimestamp: startTimestamp}
	if catalog, err = updateFeed(ctx, routes, &api.UpdateFeed{Step: &api.UpdateFeed_Activate{Activate: activation}}); err != nil {
		return nil, err
	}
	if feed = catalog.FindByID(feed.Id); feed.GetState() != api.FeedState_FEED_STATE_ACTIVE {
		return nil, fmt.Errorf("%w: %q was deleted during its creation", ErrNotFound, requested.Name)
	}
	return feed, nil
}

// DeleteFeed unregisters the feed with name, or completes its deletion.
func DeleteFeed(ctx context.Context, routes *router.Router, name string) error {
	feed, err := GetFeed(ctx, routes, name)
	if err != nil {
		return err
	}
	catalog, err := updateFeed(ctx, routes, &api.UpdateFeed{Step: &api.UpdateFeed_DeactivateId{DeactivateId: feed.Id}})
	if err != nil {
		return err
	}
	// A partition below the range holds changes of it if a split has moved those keys away.
	if _, err := syncPartitions(ctx, routes, nil, feed.End, &api.SyncFeeds{Catalog: catalog}); err != nil {
		return err
	}
	_, err = updateFeed(ctx, routes, &api.UpdateFeed{Step: &api.UpdateFeed_RemoveId{RemoveId: feed.Id}})
	return err
}
