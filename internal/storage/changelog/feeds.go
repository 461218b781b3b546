package changelog

import (
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

func hasEnded(registration *logpb.FeedRegistration) bool {
	return registration.EndStatus != api.ChangePageStatus_CHANGE_PAGE_STATUS_RESOLVED
}

func (l *Log) findRegistration(feedID uint64) *logpb.FeedRegistration {
	for _, registration := range l.partition.ChangeLog.GetFeeds() {
		if registration.Feed.Id == feedID {
			return registration
		}
	}
	return nil
}

// HasFeed reports whether feedID is registered.
func (l *Log) HasFeed(feedID uint64) bool { return l.findRegistration(feedID) != nil }

func (l *Log) isSubscribed(change *changes.Change) bool {
	for _, registration := range l.partition.ChangeLog.Feeds {
		if !hasEnded(registration) && affectsRange(change, registration.Feed.GetBounds()) {
			return true
		}
	}
	return false
}

func affectsRange(change *changes.Change, bounds *api.Descriptor) bool {
	if change.Kind == changes.KindDeleteRange {
		return bounds.Overlaps(change.Key, change.End)
	}
	return bounds.ContainsKey(change.Key)
}

// ApplyCatalog executes an api.SyncFeeds. It never registers an active feed, since a partition that lacks
// one has lost changes of it.
func (l *Log) ApplyCatalog(catalog *api.FeedCatalog) {
	if catalog.GetVersion() <= l.partition.ChangeLog.GetCatalogVersion() {
		return
	}
	var registrations []*logpb.FeedRegistration
	for _, feed := range catalog.Feeds {
		switch registration := l.findRegistration(feed.Id); {
		case feed.State == api.FeedState_FEED_STATE_DELETING:
		case registration != nil:
			registrations = append(registrations, registration)
		case feed.State == api.FeedState_FEED_STATE_CREATING && l.partition.Partition.Overlaps(feed.Start, feed.End):
			registrations = append(registrations, &logpb.FeedRegistration{Feed: proto.CloneOf(feed), StartTimestamp: l.partition.Clock})
		}
	}
	if l.IsEnabled() && len(registrations) == 0 {
		l.unsaved = nil
		l.deleteBlocksBefore(endPosition)
	}
	if !l.IsEnabled() || len(registrations) == 0 {
		l.partition.ChangeLog = &logpb.ChangeLogState{}
	}
	l.partition.ChangeLog.CatalogVersion, l.partition.ChangeLog.Feeds = catalog.Version, registrations
}

// EndFeeds makes the registered feeds answer with status above timestamp.
func (l *Log) EndFeeds(status api.ChangePageStatus, timestamp int64) {
	for _, registration := range l.partition.ChangeLog.GetFeeds() {
		if !hasEnded(registration) {
			registration.EndStatus, registration.EndTimestamp = status, timestamp
		}
	}
}

// ApplySplit returns the state of the log of child. A split waits for all prepared transactions and
// intents, so the parent has every change up to its clock.
func (l *Log) ApplySplit(child *api.Descriptor) *logpb.ChangeLogState {
	state := l.partition.ChangeLog
	if state == nil {
		return nil
	}
	childState := &logpb.ChangeLogState{CatalogVersion: state.CatalogVersion}
	for _, registration := range state.Feeds {
		if child.Overlaps(registration.Feed.Start, registration.Feed.End) {
			childState.Feeds = append(childState.Feeds, proto.CloneOf(registration))
		}
	}
	if len(childState.Feeds) > 0 {
		childState.ParentId, childState.ParentTimestamp = l.partition.Partition.Id, l.partition.Clock
		state.Splits = append(state.Splits, &logpb.ChangeLogSplit{Timestamp: l.partition.Clock, PreviousEnd: child.End})
	}
	return childState
}
