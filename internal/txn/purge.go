package txn

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/metrics"
	"github.com/handoffdb/handoffdb/internal/purge"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// A prepared participant takes a missing outcome for an abort. A commit's outcome is
// therefore deleted only once no partition that it names can ask for it.

// queryTimeout is the least time between two purges that query other partitions in vain.
const queryTimeout = 5 * time.Second

// purgeState is local to a Manager. Its successor repeats an unfinished purge.
type purgeState struct {
	// proposedResolvedBefore is the latest ResolvedBefore that this Manager has proposed.
	proposedResolvedBefore int64
	isRunning              bool
	// summary is the one that the last purge used.
	summary *purge.Summary
	// awaitedIDs holds the partitions for which outcomes are kept. It is nil while they are unknown.
	awaitedIDs map[uint64]bool
}

// mayPrepare reports whether id is recent enough for a prepare record.
func (m *Manager) mayPrepare(id api.TransactionID) bool {
	return id.StartTime() >= max(m.partition.State.ResolvedBefore, m.purge.proposedResolvedBefore)
}

func (m *Manager) tickPurge() {
	if summary := m.PurgeSummary; summary != nil {
		m.raiseResolvedBefore(summary.MaxWatermark)
		m.startPurge(summary)
	} else if m.replica.GetFormatVersion() < storage.OutcomeFormatVersion {
		m.startQueryingPurge()
	}
}

// planAdvance returns a start time from current to target that precedes all unfinished
// records, and at most limit. Unless it is target, it is current or a tick above.
func (m *Manager) planAdvance(current, target, limit int64) int64 {
	if limit = min(limit, target); limit <= current {
		return current
	}
	for _, c := range m.contexts.Members() {
		if c.hasRecord() {
			limit = min(limit, c.ID.StartTime())
		}
	}
	if limit < target && limit < current+int64(m.Settings.Retention/RetentionTickCount) {
		return current
	}
	return limit
}

// raiseResolvedBefore follows the other partitions' watermarks, so an idle cluster logs
// nothing. The wall clock keeps a watermark in the future from refusing transactions here.
func (m *Manager) raiseResolvedBefore(maxWatermark int64) {
	current := max(m.partition.State.ResolvedBefore, m.purge.proposedResolvedBefore)
	if raised := m.planAdvance(current, maxWatermark, m.Runtime.GetWallTime()-int64(m.Settings.Retention)); raised > current {
		m.purge.proposedResolvedBefore = raised
		m.propose(&api.Command{Body: &api.Command_ResolvedBefore{ResolvedBefore: raised}}, func(storage.Effects) {})
	}
}

// startPurge deletes the expired outcomes, but keeps the commits that name a silent
// partition. It deletes those once that partition is no longer silent.
func (m *Manager) startPurge(summary *purge.Summary) {
	if m.purge.isRunning || m.purge.summary == summary {
		return
	}
	m.purge.summary = summary
	purgedBefore := m.partition.State.PurgedBefore
	endTime := m.planAdvance(purgedBefore, m.partition.GetPurgeLimit(), summary.ResolvedBefore)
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
	m.runPurgePlanner(m.partition.NewPurgePlanner(endTime, includesKept), func(partitionID uint64, startTime int64) bool {
		mayAsk := summary.MayAsk(partitionID, startTime)
		if mayAsk {
			awaitedIDs[partitionID] = true
		}
		return mayAsk
	}, func() {
		m.purge.awaitedIDs = awaitedIDs
		m.proposePurge(endTime, func() { m.purge.isRunning = false })
	})
}

// startQueryingPurge is the purge of format version 1, which has no ResolvedBefore. It
// needs a confirmation from every partition that an expired commit names.
func (m *Manager) startQueryingPurge() {
	if m.purge.isRunning {
		return
	}
	purgedBefore, limit := m.partition.State.PurgedBefore, m.partition.GetPurgeLimit()
	endTime := m.planAdvance(purgedBefore, limit, limit)
	if endTime == purgedBefore {
		return
	}
	unconfirmedIDs := make(map[uint64]bool)
	m.runPurgePlanner(m.partition.NewPurgePlanner(endTime, false), func(partitionID uint64, _ int64) bool {
		unconfirmedIDs[partitionID] = true
		return false
	}, func() {
		end := sync.OnceFunc(func() { m.purge.isRunning = false })
		m.Loop.After(max(queryTimeout, purge.GetStepInterval(m.Settings.Retention)), end)
		for _, peerID := range slices.Sorted(maps.Keys(unconfirmedIDs)) {
			m.replica.CallPartition(peerID, &api.Request{Body: &api.Request_CheckFinished{CheckFinished: &api.CheckFinished{StartTime: endTime}}}, func(*api.Response) {
				if delete(unconfirmedIDs, peerID); len(unconfirmedIDs) == 0 && !m.isFrozen {
					m.proposePurge(endTime, end)
				}
			})
		}
		if len(unconfirmedIDs) == 0 {
			m.proposePurge(endTime, end)
		}
	})
}

// runPurgePlanner logs the changes of each page, and then calls done. It reads, and calls
// mayAsk, outside the loop.
func (m *Manager) runPurgePlanner(planner *storage.PurgePlanner, mayAsk func(partitionID uint64, startTime int64) bool, done func()) {
	m.purge.isRunning = true
	m.Runtime.Go(func() {
		changes, isDone := planner.PlanPage(m.Settings.CleanupCount, m.Settings.BulkBytes, mayAsk)
		next := done
		if !isDone {
			next = func() { m.runPurgePlanner(planner, mayAsk, done) }
		}
		m.Loop.Post(m.skipIfFrozen(func() {
			if len(changes.Added)+len(changes.DeletedIds) == 0 {
				next()
				return
			}
			m.scheduleBulk(changes.SizeVT(), func() {
				m.Metrics.Add(metrics.OutcomesKept, int64(len(changes.Added)))
				m.propose(&api.Command{Body: &api.Command_KeptOutcomes{KeptOutcomes: changes}}, func(storage.Effects) { m.skipIfFrozen(next)() })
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
	m.propose(&api.Command{Body: &api.Command_PurgeOutcomes{PurgeOutcomes: endTime}}, func(storage.Effects) { done() })
}
