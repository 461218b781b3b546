package txn

import (
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/purge"
)

// A prepared participant takes a missing outcome for an abort. A commit's outcome is
// therefore deleted only once no partition that it names can ask for it.

// purgeState is local to a Manager. Its successor repeats an unfinished purge.
type purgeState struct {
	// proposedClock is the latest clock that followClusterClock has proposed.
	proposedClock int64
	isRunning     bool
	// summary is the one that the last purge used.
	summary *purge.Summary
	// awaitedIDs holds the partitions for which outcomes are kept. It is nil while they are unknown.
	awaitedIDs map[uint64]bool
}

func (m *Manager) tickPurge() {
	if summary := m.PurgeSummary; summary != nil {
		m.followClusterClock(max(summary.MaxClock, summary.MaxExpiryTimestamp))
		m.startPurge(summary)
	}
}

// planAdvance returns a start time from current to target that precedes all unfinished
// records, and at most limit. Unless it is target, it is current or a tick above.
func (m *Manager) planAdvance(current, target, limit int64) int64 {
	if limit = min(limit, target); limit <= current {
		return current
	}
	for _, c := range m.transactions.Members() {
		if c.hasRecord() {
			limit = min(limit, c.ID.StartTime())
		}
	}
	if limit < target && limit < current+int64(m.Settings.Retention/RetentionTickCount) {
		return current
	}
	return limit
}

// followClusterClock lets the closed timestamp of an idle partition pass the commits and the
// expired start times of the others. A clock refuses nothing, however far it is ahead.
func (m *Manager) followClusterClock(clock int64) {
	if clock > max(m.partition.State.Clock, m.purge.proposedClock) {
		m.purge.proposedClock = clock
		m.leader.Propose(&logpb.Command{Body: &logpb.Command_AdvanceClock{AdvanceClock: clock}}, func(storage.Effects) {})
	}
}

// startPurge deletes the expired outcomes, but keeps the commits that another partition may ask
// for, which is usually a silent one. It tests those again while that partition is not silent.
func (m *Manager) startPurge(summary *purge.Summary) {
	if m.purge.isRunning || m.purge.summary == summary {
		return
	}
	m.purge.summary = summary
	purgedBefore := m.partition.State.PurgedBefore
	endTime := m.planAdvance(purgedBefore, m.partition.Outcomes.GetPurgeLimit(), summary.ResolvedBefore)
	includesKept := m.purge.awaitedIDs == nil
	for partitionID := range m.purge.awaitedIDs {
		includesKept = includesKept || !summary.IsSilent(partitionID)
	}
	if endTime == purgedBefore && (!includesKept || purgedBefore == 0) {
		return
	}
	awaitedIDs := make(map[uint64]bool)
	if !includesKept {
		awaitedIDs = m.purge.awaitedIDs
	}
	m.runPurgePlanner(m.partition.Outcomes.NewPurgePlanner(endTime, includesKept), func(partitionID uint64, timestamp int64) bool {
		mayAsk := summary.MayAsk(partitionID, timestamp)
		if mayAsk {
			awaitedIDs[partitionID] = true
		}
		return mayAsk
	}, func() {
		m.purge.awaitedIDs = awaitedIDs
		m.proposePurge(endTime, func() { m.purge.isRunning = false })
	})
}

// runPurgePlanner logs the changes of each page, and then calls done. It reads, and calls
// mayAsk, outside the loop.
func (m *Manager) runPurgePlanner(planner *storage.PurgePlanner, mayAsk func(partitionID uint64, timestamp int64) bool, done func()) {
	m.purge.isRunning = true
	m.Runtime.Go(func() {
		changes, isDone := planner.PlanPage(m.Settings.CleanupCount, m.Settings.BulkBytes, mayAsk)
		next := done
		if !isDone {
			next = func() { m.runPurgePlanner(planner, mayAsk, done) }
		}
		m.Loop.Post(m.leader.SkipIfFrozen(func() {
			if len(changes.Added)+len(changes.DeletedIds) == 0 {
				next()
				return
			}
			m.leader.ScheduleBulk(changes.SizeVT(), func() {
				m.Metrics.Add(metrics.OutcomesKept, int64(len(changes.Added)))
				m.leader.Propose(&logpb.Command{Body: &logpb.Command_KeptOutcomes{KeptOutcomes: changes}}, func(storage.Effects) { m.leader.SkipIfFrozen(next)() })
			})
		}))
	})
}

func (m *Manager) proposePurge(endTime int64, done func()) {
	if endTime <= m.partition.State.PurgedBefore {
		done()
		return
	}
	m.Metrics.Increment(metrics.OutcomePurges)
	m.leader.Propose(&logpb.Command{Body: &logpb.Command_PurgeOutcomes{PurgeOutcomes: endTime}}, func(storage.Effects) { done() })
}
