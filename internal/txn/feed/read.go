package feed

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/storage/changelog"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const (
	// maxClockLag is how far a partition's clock may be behind without a read logging the time. It
	// bounds the entries that any number of readers cause, and spares a busy partition all of them.
	maxClockLag = 100 * time.Millisecond
	// advanceTimeout is how long a read waits for those entries, since a partition may have lost its quorum.
	advanceTimeout = 250 * time.Millisecond
	// maxAdvanceDelay is how long those entries wait for a batch of payments to the same voters. In a large
	// cluster, a read covers few partitions, and would otherwise cost as many packets and syncs as a payment.
	maxAdvanceDelay = 30 * time.Millisecond
)

// findServing returns the Service of partitionID if the loop leads that partition, or nil.
func (r *Registry) findServing(partitionID uint64) *Service {
	if s := r.servicesByPartitionID[partitionID]; s != nil && !s.leader.IsFrozen() {
		return s
	}
	return nil
}

func (s *Service) handleReadChanges(call service.Call, request *api.ReadChanges) {
	if !s.leader.Partition.Changes.HasFeed(request.FeedId) {
		// A deposed leader may have missed the registration. Only the addressed one therefore reports its absence.
		s.leader.ConfirmLeadership(func() { s.startRead(call) })
		return
	}
	wallTime, maxClock := s.leader.GetClampedTime(), s.LimitTimestamp(request.MaxClock)
	timestamp, minClock := max(wallTime, maxClock), max(wallTime-int64(maxClockLag), maxClock)
	pendingCount := 0
	startRead := func() {
		pendingCount = 0
		s.startRead(call)
	}
	var deferred []*Service
	for _, query := range request.Queries {
		queried := s.Registry.findServing(query.PartitionId)
		if queried == nil || !queried.MayHaveFeed() {
			continue
		}
		// Other readers may always have an advance in flight, so a checkpoint does not wait for one.
		command, isPending := queried.planCheckpoint(request.FeedId, timestamp), &queried.isLoggingCheckpoint
		if command == nil && (queried.hasPendingAdvance() || queried.leader.GetProposedClock() >= minClock) {
			continue
		} else if command == nil {
			command, isPending = &logpb.Command{Body: &logpb.Command_AdvanceClock{AdvanceClock: timestamp}}, &queried.isAdvancingClock
		}
		pendingCount++
		*isPending = true
		queried.leader.Propose(command, func(storage.Effects) {
			*isPending = false
			if pendingCount--; pendingCount == 0 {
				startRead()
			}
		})
		if queried.leader.DeferProposal() {
			deferred = append(deferred, queried)
		} else {
			queried.leader.ExpediteProposals()
		}
	}
	if len(deferred) > 0 {
		s.leader.Loop.After(maxAdvanceDelay, func() { expediteAdvances(deferred) })
	}
	if pendingCount == 0 {
		startRead()
		return
	}
	s.leader.Loop.After(advanceTimeout, func() {
		if pendingCount > 0 {
			startRead()
		}
	})
}

func (s *Service) hasPendingAdvance() bool { return s.isAdvancingClock || s.isLoggingCheckpoint }

func expediteAdvances(services []*Service) {
	for _, s := range services {
		if s.hasPendingAdvance() && !s.leader.IsFrozen() {
			s.leader.ExpediteProposals()
		}
	}
}

func (s *Service) startRead(call service.Call) {
	request := call.GetRequest().GetReadChanges()
	s.leader.ReadInBackground(call, func() (func() int, func()) {
		var response *api.Response
		readPages := s.openRead(request)
		read := func() int {
			response = readPages()
			return response.SizeVT()
		}
		return read, func() { s.respondWithPages(call, response) }
	})
}

// respondWithPages discards a response for which the client has no room, and later reads the cached blocks again.
func (s *Service) respondWithPages(call service.Call, response *api.Response) {
	retry := s.leader.SkipIfFrozen(func() { s.respondWithPages(call, s.openRead(call.GetRequest().GetReadChanges())()) })
	if byteCount := response.SizeVT(); byteCount < api.LargeMessageBytes || call.ReserveResult(byteCount, retry) {
		s.recordLag(call.GetRequest().GetReadChanges().FeedId, response.ChangePages)
		call.Respond(response)
	}
}

func (s *Service) recordLag(feedID uint64, result *api.ChangePages) {
	for _, page := range result.Pages {
		if page.NextPosition != nil {
			s.leader.Metrics.Increment(metrics.FeedPages)
			lag := time.Duration(max(result.MaxClock-page.NextPosition.Timestamp, 0))
			s.leader.Metrics.Add(metrics.FeedLagMicroseconds, lag.Microseconds())
			s.Registry.lags.recordLag(feedID, lag, s.leader.Loop.Now())
		}
	}
}

// listCommittedIntents returns the intents that request may read, by the index of the query.
func (s *Service) listCommittedIntents(request *api.ReadChanges) map[int][]changelog.CommittedIntents {
	intentsByIndex := map[int][]changelog.CommittedIntents{}
	for index, query := range request.Queries {
		queried := s.Registry.findServing(query.PartitionId)
		if queried != nil && queried.leader.Partition.Intents.HasUnresolved() && request.AcceptsIntents && s.Cluster.IsActive(format.IntentChanges) {
			intentsByIndex[index] = queried.leader.Partition.ListCommittedIntents()
		}
	}
	return intentsByIndex
}

// openRead returns a function that must be called once, on any goroutine.
func (s *Service) openRead(request *api.ReadChanges) (readPages func() *api.Response) {
	result, reads := &api.ChangePages{LoopCount: uint32(s.Registry.LoopCount)}, make([]*changelog.Read, len(request.Queries))
	forks := make([]*api.Fork, len(request.Queries))
	intentsByIndex := s.listCommittedIntents(request)
	for index, query := range request.Queries {
		if queried := s.Registry.findServing(query.PartitionId); queried == s || queried != nil && queried.leader.Partition.Changes.HasFeed(request.FeedId) {
			partition := queried.leader.Partition
			timestamp := queried.leader.LimitToCopiedEntries(partition.GetCommittedTimestamp())
			if intentsByIndex[index] == nil {
				timestamp = min(timestamp, partition.GetResolvedTimestamp())
			}
			forks[index], timestamp = queried.describePage(request.FeedId, timestamp)
			reads[index] = partition.Changes.OpenRead(request.FeedId, query, timestamp, intentsByIndex[index])
			result.MaxClock = max(result.MaxClock, partition.State.Clock)
		}
	}
	source := s.leader.Partition.NewEngineSnapshot()
	return func() *api.Response {
		defer source.Close()
		for index, read := range reads {
			if read == nil {
				result.Pages = append(result.Pages, &api.ChangePage{Status: api.ChangePageStatus_CHANGE_PAGE_STATUS_NOT_LEADER})
			} else {
				result.Pages = append(result.Pages, read.ReadPage(source))
			}
			result.Pages[index].Fork = forks[index]
		}
		return &api.Response{ChangePages: result}
	}
}
