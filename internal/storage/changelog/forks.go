package changelog

import (
	"cmp"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// HasArchiveFeed reports whether the feed of any archive is registered.
func (l *Log) HasArchiveFeed() bool {
	return slices.ContainsFunc(l.partition.ChangeLog.GetFeeds(), func(registration *logpb.FeedRegistration) bool { return registration.Feed.IsOfArchive() })
}

// IsArchiveFeed reports whether feedID is registered, and is that of an archive.
func (l *Log) IsArchiveFeed(feedID uint64) bool {
	return l.findRegistration(feedID).GetFeed().IsOfArchive()
}

// GetFork returns the latest fork of feedID, which is never modified, or nil.
func (l *Log) GetFork(feedID uint64) *api.Fork { return l.findRegistration(feedID).GetFork() }

// PlanFork returns the fork that feedID would get with forkID now. It includes one that is unchecked.
//
// Invariant: a fork starts below each commit that the partition has lost, provided that its feed has a checkpoint.
// The clock is no such bound, since a leader without a quorum may have proposed entries after the lost ones.
func (l *Log) PlanFork(feedID, forkID uint64) *api.Fork {
	registration := l.findRegistration(feedID)
	return &api.Fork{Id: forkID, UncheckedAfter: cmp.Or(registration.Fork.GetUncheckedAfter(), registration.CheckpointTimestamp, l.partition.Clock)}
}

// ApplyCheckpoint executes a logpb.FeedCheckpoint.
func (l *Log) ApplyCheckpoint(checkpoint *logpb.FeedCheckpoint) {
	for _, registration := range l.partition.ChangeLog.GetFeeds() {
		l.partition.ChangeLog.RecoveryCounts = checkpoint.RecoveryCounts
		if checkpoint.ForkId != 0 && registration.Feed.IsOfArchive() {
			registration.Fork = l.PlanFork(registration.Feed.Id, checkpoint.ForkId)
		}
		if registration.Feed.Id == checkpoint.FeedId {
			registration.CheckpointTimestamp = max(registration.CheckpointTimestamp, checkpoint.Timestamp)
		}
	}
}

// ApplyForkCheck executes an api.CheckForks.
func (l *Log) ApplyForkCheck(check *api.CheckForks) {
	if fork := l.GetFork(check.FeedId); fork != nil && slices.Contains(check.CheckedIds, fork.Id) {
		l.findRegistration(check.FeedId).Fork = &api.Fork{Id: fork.Id}
	}
}
