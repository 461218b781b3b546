package retention

import (
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/purge"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// A prepared participant takes a missing outcome for an abort. A commit's outcome is
// therefore deleted only once no partition that it names can ask for it.

// Records tells a purge about the transactions of its partition.
type Records interface {
	// GetOldestUnfinishedTime returns the lowest start time of the transactions that have a record,
	// proposed or applied, and no applied outcome. It is math.MaxInt64 without any.
	GetOldestUnfinishedTime() int64
}

// Service purges the expired outcomes of one leader. The next leader repeats an unfinished purge.
type Service struct {
	service.Passive
	leader     *service.Leadership
	records    Records
	getSummary func() *purge.Summary

	// proposedClock is the latest clock that followClusterClock has proposed.
	proposedClock int64
	isRunning     bool
	// summary is the one that the last purge used.
	summary *purge.Summary
	// awaitedIDs holds the partitions for which outcomes are kept. It is nil while they are unknown.
	awaitedIDs map[uint64]bool
}

// NewService returns the Service of leader. getSummary returns the node's latest summary, or nil.
func NewService(leader *service.Leadership, records Records, getSummary func() *purge.Summary) *Service {
	return &Service{leader: leader, records: records, getSummary: getSummary}
}

// Tick implements service.Service.
func (s *Service) Tick(isSweepDue bool) (isBusy bool) {
	if summary := s.getSummary(); isSweepDue && summary != nil {
		s.followClusterClock(max(summary.MaxClock, summary.MaxExpiryTimestamp))
		s.startPurge(summary)
	}
	return false
}

// planAdvance returns a start time from current to target that precedes all unfinished
// records, and at most limit. Unless it is target, it is current or a tick above.
func (s *Service) planAdvance(current, target, limit int64) int64 {
	if limit = min(limit, target); limit <= current {
		return current
	}
	limit = min(limit, s.records.GetOldestUnfinishedTime())
	if limit < target && limit < current+int64(s.leader.Settings.GetRetentionTickInterval()) {
		return current
	}
	return limit
}

// followClusterClock lets the closed timestamp of an idle partition pass the commits and the
// expired start times of the others. A clock refuses nothing, however far it is ahead.
func (s *Service) followClusterClock(clock int64) {
	if clock > max(s.leader.Partition.State.Clock, s.proposedClock) {
		s.proposedClock = clock
		s.leader.Propose(&logpb.Command{Body: &logpb.Command_AdvanceClock{AdvanceClock: clock}}, func(storage.Effects) {})
	}
}

// startPurge deletes the expired outcomes, but keeps the commits that another partition may ask
// for, which is usually a silent one. It tests those again while that partition is not silent.
func (s *Service) startPurge(summary *purge.Summary) {
	if s.isRunning || s.summary == summary {
		return
	}
	s.summary = summary
	purgedBefore := s.leader.Partition.State.PurgedBefore
	endTime := s.planAdvance(purgedBefore, s.leader.Partition.Outcomes.GetPurgeLimit(), summary.ResolvedBefore)
	includesKept := s.awaitedIDs == nil
	for partitionID := range s.awaitedIDs {
		includesKept = includesKept || !summary.IsSilent(partitionID)
	}
	if endTime == purgedBefore && (!includesKept || purgedBefore == 0) {
		return
	}
	awaitedIDs := make(map[uint64]bool)
	if !includesKept {
		awaitedIDs = s.awaitedIDs
	}
	s.runPurgePlanner(s.leader.Partition.Outcomes.NewPurgePlanner(endTime, includesKept), func(partitionID uint64, timestamp int64) bool {
		mayAsk := summary.MayAsk(partitionID, timestamp)
		if mayAsk {
			awaitedIDs[partitionID] = true
		}
		return mayAsk
	}, func() {
		s.awaitedIDs = awaitedIDs
		s.proposePurge(endTime, func() { s.isRunning = false })
	})
}

// runPurgePlanner logs the changes of each page, and then calls done. It reads, and calls
// mayAsk, outside the loop.
func (s *Service) runPurgePlanner(planner *storage.PurgePlanner, mayAsk func(partitionID uint64, timestamp int64) bool, done func()) {
	s.isRunning = true
	s.leader.Runtime.Go(func() {
		changes, isDone := planner.PlanPage(s.leader.Settings.CleanupCount, s.leader.Settings.BulkBytes, mayAsk)
		next := done
		if !isDone {
			next = func() { s.runPurgePlanner(planner, mayAsk, done) }
		}
		s.leader.Loop.Post(s.leader.SkipIfFrozen(func() {
			if len(changes.Added)+len(changes.DeletedIds) == 0 {
				next()
				return
			}
			s.leader.ScheduleBulk(changes.SizeVT(), func() {
				s.leader.Metrics.Add(metrics.OutcomesKept, int64(len(changes.Added)))
				s.leader.Propose(&logpb.Command{Body: &logpb.Command_KeptOutcomes{KeptOutcomes: changes}}, func(storage.Effects) { s.leader.SkipIfFrozen(next)() })
			})
		}))
	})
}

func (s *Service) proposePurge(endTime int64, done func()) {
	if endTime <= s.leader.Partition.State.PurgedBefore {
		done()
		return
	}
	s.leader.Metrics.Increment(metrics.OutcomePurges)
	s.leader.Propose(&logpb.Command{Body: &logpb.Command_PurgeOutcomes{PurgeOutcomes: endTime}}, func(storage.Effects) { done() })
}
