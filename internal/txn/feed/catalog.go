package feed

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

func (s *Service) handleGetFeeds(call service.Call, name string) {
	catalog := &api.FeedCatalog{}
	for _, feed := range s.leader.Partition.State.FeedCatalog.GetFeeds() {
		if name == "" || feed.Name == name {
			catalog.Feeds = append(catalog.Feeds, feed)
		}
	}
	s.leader.RespondAsLeader(call, &api.Response{FeedCatalog: catalog})
}

// maxPendingCatalogCount bounds a partition's unapplied entries with a catalog, each of up to 512 KiB.
const maxPendingCatalogCount = 8

func (s *Service) shedIfCatalogsPending(call service.Call) (isShed bool) {
	if isShed = s.pendingSyncCount+s.pendingUpdateCount >= maxPendingCatalogCount; isShed {
		s.leader.ShedCall(call, "too many changes of the feeds are in progress")
	}
	return isShed
}

func (s *Service) handleUpdateFeed(call service.Call, update *api.UpdateFeed) {
	if s.shedIfCatalogsPending(call) {
		return
	}
	catalog := proto.CloneOf(cmp.Or(s.proposedCatalog, s.leader.Partition.State.FeedCatalog, &api.FeedCatalog{}))
	added, isFull := update.GetAdd(), len(catalog.Feeds) >= api.MaxFeedCount
	if added == nil || service.RecordRequestedID(s.Cluster, &catalog.RequestedIds, added.Id) && !isFull {
		updateCatalog(catalog, update)
	}
	// With the wall time, the version also exceeds those that an unsafe recovery has lost.
	catalog.Version = max(catalog.Version+1, s.leader.GetClampedTime())
	s.proposedCatalog = catalog
	s.pendingUpdateCount++
	s.leader.Propose(&logpb.Command{Body: &logpb.Command_FeedCatalog{FeedCatalog: catalog}}, func(storage.Effects) {
		s.pendingUpdateCount--
		switch {
		case added == nil || catalog.FindByName(added.Name) != nil:
			call.Respond(&api.Response{FeedCatalog: &api.FeedCatalog{Version: catalog.Version, Feeds: catalog.Feeds}})
		case isFull:
			call.Respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED, "the cluster has reached its limit of %d feeds", api.MaxFeedCount))
		default:
			call.Respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED, "feed %q was deleted or refused during its creation", added.Name))
		}
	})
}

func updateCatalog(catalog *api.FeedCatalog, update *api.UpdateFeed) {
	switch step := update.Step.(type) {
	case *api.UpdateFeed_Add:
		if catalog.FindByName(step.Add.Name) == nil && catalog.FindByID(step.Add.Id) == nil {
			catalog.Feeds = append(catalog.Feeds, step.Add)
		}
	case *api.UpdateFeed_Activate:
		if feed := catalog.FindByID(step.Activate.GetId()); feed != nil && feed.State == api.FeedState_FEED_STATE_CREATING {
			feed.State, feed.StartTimestamp = api.FeedState_FEED_STATE_ACTIVE, step.Activate.StartTimestamp
		}
	case *api.UpdateFeed_DeactivateId:
		if feed := catalog.FindByID(step.DeactivateId); feed != nil {
			feed.State = api.FeedState_FEED_STATE_DELETING
		}
	case *api.UpdateFeed_RemoveId:
		catalog.Feeds = slices.DeleteFunc(catalog.Feeds, func(feed *api.Feed) bool {
			return feed.Id == step.RemoveId && feed.State == api.FeedState_FEED_STATE_DELETING
		})
	}
}
