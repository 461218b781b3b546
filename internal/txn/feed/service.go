// Package feed is a leader's part of change feeds: the catalog, the registrations, reads and trims.
// Package storage/changelog holds the changes, and package feedclient merges them.
//
// # Registration
//
// The metadata partition holds the catalog of feeds. A client adds a feed there, sends the catalog to the
// partitions of its range, and advances their clocks to the highest of them, which is the feed's start. Each
// partition remembers the catalog's version, so a delayed request cannot revive a deleted feed.
//
// # Resolved timestamps
//
// A resolved timestamp is a function of the applied log, so a read needs no confirmation of leadership and no
// wall clock can break it. An idle partition's clock stands still. A read therefore makes each of its partitions
// that is behind log the current time, all in one turn and one append. On a moderately loaded node, a few such
// entries first wait up to 30 ms for a batch to join. Without a reader they log nothing.
// One request covers up to api.MaxChangeQueries leaders of an event loop.
//
// # Trimming
//
// Nodes know no cursors. A leader trims by age and size, and also while its partition refuses writes for lack of space.
package feed

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// minReclaimedBytes is the size up to which a log is kept on a full disk, so that a current reader survives the shortage.
const minReclaimedBytes = 1 << 20

// Registry holds the Services of one event loop that are not closed.
type Registry struct {
	// LoopCount is the number of the node's event loops.
	LoopCount             int
	servicesByPartitionID map[uint64]*Service
	lags                  lagMeter
	// formatVersionDeadline ends formatVersionTimeout for all later leaders too. It is 0 until a page has waited.
	formatVersionDeadline time.Duration
}

// Dependencies are what a Service uses besides its Leadership.
type Dependencies struct {
	Cluster  service.ClusterView
	Restarts service.RestartView
	Registry *Registry
	// LimitTimestamp returns how far a client's timestamp may advance a clock now.
	LimitTimestamp func(timestamp int64) int64
	// IsDiskFull reports whether the partition refuses writes until space is freed.
	IsDiskFull func() bool
}

// Service executes the feed requests of one leader.
type Service struct {
	service.Passive
	Dependencies
	leader *service.Leadership

	// proposedCatalog is the latest that this leader has proposed, or nil.
	proposedCatalog *api.FeedCatalog
	// These describe the unapplied proposals.
	pendingSyncCount, pendingUpdateCount              int
	isTrimming, isAdvancingClock, isLoggingCheckpoint bool
	forks                                             forkState
}

// NewService returns the Service of leader.
func NewService(leader *service.Leadership, dependencies Dependencies) *Service {
	s := &Service{Dependencies: dependencies, leader: leader}
	if s.Registry.servicesByPartitionID == nil {
		s.Registry.servicesByPartitionID = make(map[uint64]*Service)
	}
	s.Registry.servicesByPartitionID[leader.PartitionID] = s
	return s
}

// Close implements service.Service.
func (s *Service) Close() {
	if s.Registry.servicesByPartitionID[s.leader.PartitionID] == s {
		delete(s.Registry.servicesByPartitionID, s.leader.PartitionID)
	}
}

// MayHaveFeed reports whether the next proposal may be applied while a feed is registered.
func (s *Service) MayHaveFeed() bool {
	return s.leader.Partition.Changes.IsEnabled() || s.pendingSyncCount > 0
}

// HandleCall executes a request of feed.proto.
func (s *Service) HandleCall(call service.Call) {
	if s.leader.RejectIfInactive(call, s.Cluster, format.ChangeFeeds, "feeds") {
		return
	}
	switch body := call.GetRequest().Body.(type) {
	case *api.Request_GetFeeds:
		s.handleGetFeeds(call, body.GetFeeds.GetName())
	case *api.Request_UpdateFeed:
		s.handleUpdateFeed(call, body.UpdateFeed)
	case *api.Request_SyncFeeds:
		s.handleSyncFeeds(call, body.SyncFeeds)
	case *api.Request_ReadChanges:
		s.handleReadChanges(call, body.ReadChanges)
	case *api.Request_CheckForks:
		s.handleCheckForks(call, body.CheckForks)
	default:
		service.RejectUnhandled(call)
	}
}

func (s *Service) handleSyncFeeds(call service.Call, sync *api.SyncFeeds) {
	switch {
	case s.leader.RejectIfSplit(call), s.shedIfCatalogsPending(call):
	case s.LimitTimestamp(sync.MinClock) < sync.MinClock:
		s.leader.ShedCall(call, "the start of the feed is ahead of all clocks that the partition knows")
	default:
		s.pendingSyncCount++
		// The wall time makes the start of a feed the time of its creation, even on idle partitions.
		sync = &api.SyncFeeds{Catalog: sync.Catalog, MinClock: max(sync.MinClock, s.leader.GetClampedTime())}
		s.leader.Propose(&logpb.Command{Body: &logpb.Command_SyncFeeds{SyncFeeds: sync}}, func(storage.Effects) {
			s.pendingSyncCount--
			call.Respond(&api.Response{Timestamp: s.leader.Partition.State.Clock})
		})
	}
}

// Tick implements service.Service.
func (s *Service) Tick(isSweepDue bool) (isBusy bool) {
	log := &s.leader.Partition.Changes
	if !isSweepDue || s.isTrimming || !log.IsEnabled() {
		return false
	}
	if timestamp := log.PlanTrim(s.leader.GetClampedTime(), s.leader.Loop.Now(), log.GetByteCount() > minReclaimedBytes && s.IsDiskFull()); timestamp != 0 {
		s.isTrimming = true
		s.leader.Propose(&logpb.Command{Body: &logpb.Command_TrimChanges{TrimChanges: timestamp}}, func(storage.Effects) { s.isTrimming = false })
	}
	return false
}
