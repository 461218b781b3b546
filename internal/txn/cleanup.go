package txn

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const (
	// RetentionTickCount is the number of retention ticks per retention period.
	// An outcome outlives the retention by at most a few of them.
	RetentionTickCount = 32
	// cleanupRecordBytes is the bulk budget charged for visiting one record.
	cleanupRecordBytes = 128
)

// cleanupState tracks the background work of a partition, one entry at a time.
// All progress is replicated state, so any leader continues it.
type cleanupState struct {
	isProposing bool
	// isIntentResolution is set if the latest entry is a promotion. A trim may then precede the next one.
	isIntentResolution bool
	spills             spillPacer
	// pinCheckTime is when the timer of schedulePinCheck is due.
	pinCheckTime time.Duration
}

func (m *Manager) startCleanup() {
	if m.leader.IsFrozen() || m.cleanup.isProposing {
		return
	}
	state, now := m.partition.State, m.Loop.Now()
	expiredPin, sinceTick := m.partition.History.FindExpiredPin(now), now-m.partition.Outcomes.RetentionTickTime
	switch {
	case expiredPin != nil:
		m.proposeCleanup(0, &logpb.Command{Body: &logpb.Command_Unpin{Unpin: &api.Unpin{SnapshotId: expiredPin.Pin.SnapshotId}}})
	case sinceTick >= m.Settings.Retention/RetentionTickCount && state.ExpiryTimestamp <= state.LatestStartTime && state.LatestStartTime > 0:
		tick := &logpb.RetentionTick{Elapsed: int64(sinceTick), WallTime: m.Runtime.GetWallTime(), Retention: int64(m.Settings.Retention)}
		m.proposeCleanup(0, &logpb.Command{Body: &logpb.Command_RetentionTick{RetentionTick: tick}})
	case m.listDuePinTimers() != nil:
		m.planCleanup(0, func() *logpb.Command {
			return &logpb.Command{Body: &logpb.Command_PinTimers{PinTimers: &logpb.PinTimers{Pins: m.listDuePinTimers()}}}
		})
	case m.partition.Intents.HasUnresolved() && (!m.cleanup.isIntentResolution || len(state.UndoCursor) == 0):
		m.Metrics.Increment(metrics.Promotions)
		m.planCleanup(m.Settings.BulkBytes, m.planIntentResolution)
		m.cleanup.isIntentResolution = true
	case len(state.UndoCursor) > 0:
		m.Metrics.Increment(metrics.UndoTrims)
		m.planCleanup(m.Settings.CleanupCount*cleanupRecordBytes, m.planUndoTrim)
	}
}

// schedulePinCheck lets a leader with pins stay idle, since ticks of all partitions of a wide
// snapshot would occupy their loop. The timer retains no closed Manager.
func (m *Manager) schedulePinCheck() {
	if len(m.partition.State.Pins) == 0 {
		return
	}
	now, resources, partitionID := m.Loop.Now(), m.Resources, m.id
	checkTime := max(m.partition.History.GetPinCheckTime(now), now+service.RetryInterval)
	if m.cleanup.pinCheckTime > now && m.cleanup.pinCheckTime <= checkTime {
		return
	}
	m.cleanup.pinCheckTime = checkTime
	m.Loop.After(checkTime-now, func() {
		if current := resources.startedManagersByID[partitionID]; current != nil && current.cleanup.pinCheckTime == checkTime {
			current.startCleanup()
			current.schedulePinCheck()
		}
	})
}

// listDuePinTimers returns nil while a renewal may be unapplied, which the timers would undo.
func (m *Manager) listDuePinTimers() []*api.Pin {
	if len(m.partition.State.Pins) == 0 || m.pendingPinCount > 0 {
		return nil
	}
	return m.partition.History.ListDuePinTimers(m.Loop.Now())
}

func (m *Manager) proposeCleanup(byteCount int, command *logpb.Command) {
	m.planCleanup(byteCount, func() *logpb.Command { return command })
}

// planCleanup calls plan directly before the proposal, so that it knows all earlier entries.
func (m *Manager) planCleanup(byteCount int, plan func() *logpb.Command) {
	m.cleanup.isProposing, m.cleanup.isIntentResolution = true, false
	m.leader.ScheduleBulk(byteCount, func() {
		m.leader.Propose(plan(), func(storage.Effects) {
			m.sweepCuts()
			if m.cleanup.isProposing = false; m.cleanup.isIntentResolution {
				// At half the rate of the promotions, a backlog shrinks.
				m.releaseSpills((m.Settings.BulkBytes + 1) / 2)
			}
			m.startCleanup()
		})
	})
}
