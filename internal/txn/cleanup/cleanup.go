package cleanup

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const (
	// cleanupRecordBytes is the bulk budget charged for visiting one record.
	cleanupRecordBytes = 128
)

// Proposals tells a Service what the unapplied entries may do before its next one is applied.
type Proposals interface {
	// IsPinPending reports whether they include the pin of a snapshot, or its renewal.
	IsPinPending(snapshotID uint64) bool
	// MayHavePin reports whether a pin may exist after them.
	MayHavePin() bool
	// MayWriteKey reports whether they, or the outcome of a prepared transaction, may write key.
	MayWriteKey(key []byte) bool
}

// Service proposes the cleanup entries of one leader.
type Service struct {
	service.Passive
	leader    *service.Leadership
	proposals Proposals
	applied   func()
	registry  *Registry

	isProposing bool
	// isIntentResolution is set if the latest entry resolves intents. A trim may then precede the next one.
	isIntentResolution bool
	spills             spillPacer
	// pinCheckTime is when the timer of SchedulePinCheck is due.
	pinCheckTime time.Duration
}

// Registry holds the Services of one event loop that are not closed. Timers find their Service
// through it, so that they retain no closed one. The zero value is empty.
type Registry struct{ servicesByPartitionID map[uint64]*Service }

// NewService returns the Service of leader. It calls applied after each of its entries, which may end a pin.
func NewService(leader *service.Leadership, proposals Proposals, applied func(), registry *Registry) *Service {
	s := &Service{leader: leader, proposals: proposals, applied: applied, registry: registry}
	if registry.servicesByPartitionID == nil {
		registry.servicesByPartitionID = make(map[uint64]*Service)
	}
	registry.servicesByPartitionID[leader.PartitionID] = s
	return s
}

// Tick implements service.Service.
func (s *Service) Tick(bool) (isBusy bool) {
	s.StartCleanup()
	s.SchedulePinCheck()
	return false
}

// Close implements service.Service.
func (s *Service) Close() {
	if s.registry.servicesByPartitionID[s.leader.PartitionID] == s {
		delete(s.registry.servicesByPartitionID, s.leader.PartitionID)
	}
}

// StartCleanup proposes the most urgent entry that is due, and after it the others.
func (s *Service) StartCleanup() {
	if s.leader.IsFrozen() || s.isProposing {
		return
	}
	state, now := s.leader.Partition.State, s.leader.Loop.Now()
	s.leader.Partition.History.SkipPinOutage(now)
	expiredPin, sinceTick := s.leader.Partition.History.FindExpiredPin(now), now-s.leader.Partition.Outcomes.RetentionTickTime
	switch {
	case expiredPin != nil:
		s.proposeCleanup(0, &logpb.Command{Body: &logpb.Command_Unpin{Unpin: &api.Unpin{SnapshotId: expiredPin.Pin.SnapshotId}}})
	case sinceTick >= s.leader.Settings.GetRetentionTickInterval() && state.ExpiryTimestamp <= state.LatestStartTime && state.LatestStartTime > 0:
		// All partitions' clocks follow the expiry timestamp. The lower time only keeps outcomes longer.
		wallTime := min(s.leader.Runtime.GetWallTime(), s.leader.GetClampedTime())
		tick := &logpb.RetentionTick{Elapsed: int64(sinceTick), WallTime: wallTime, Retention: int64(s.leader.Settings.Retention)}
		s.proposeCleanup(0, &logpb.Command{Body: &logpb.Command_RetentionTick{RetentionTick: tick}})
	case len(s.listDuePinTimers()) > 0:
		s.planCleanup(0, func() *logpb.Command {
			return &logpb.Command{Body: &logpb.Command_PinTimers{PinTimers: &logpb.PinTimers{Pins: s.listDuePinTimers()}}}
		})
	case s.leader.Partition.Intents.HasUnresolved() && (!s.isIntentResolution || len(state.UndoCursor) == 0):
		s.leader.Metrics.Increment(metrics.Promotions)
		s.planCleanup(s.leader.Settings.BulkBytes, s.planIntentResolution)
		s.isIntentResolution = true
	case len(state.UndoCursor) > 0:
		s.leader.Metrics.Increment(metrics.UndoTrims)
		s.planCleanup(s.leader.Settings.CleanupCount*cleanupRecordBytes, s.planUndoTrim)
	}
}

// SchedulePinCheck lets a leader with pins stay idle, since ticks of all partitions of a wide
// snapshot would occupy their loop.
func (s *Service) SchedulePinCheck() {
	if len(s.leader.Partition.State.Pins) == 0 {
		return
	}
	now, registry, partitionID := s.leader.Loop.Now(), s.registry, s.leader.PartitionID
	checkTime := max(s.leader.Partition.History.GetPinCheckTime(now), now+service.RetryInterval)
	if s.pinCheckTime > now && s.pinCheckTime <= checkTime {
		return
	}
	s.pinCheckTime = checkTime
	s.leader.Loop.After(checkTime-now, func() {
		if current := registry.servicesByPartitionID[partitionID]; current != nil && current.pinCheckTime == checkTime {
			current.Tick(false)
		}
	})
}

// listDuePinTimers omits a pin with an unapplied renewal, which its timer would undo. It must omit no other,
// since an overdue timer counts as an outage.
func (s *Service) listDuePinTimers() []*api.Pin {
	timers := s.leader.Partition.History.ListDuePinTimers(s.leader.Loop.Now())
	return slices.DeleteFunc(timers, func(timer *api.Pin) bool { return s.proposals.IsPinPending(timer.SnapshotId) })
}

func (s *Service) proposeCleanup(byteCount int, command *logpb.Command) {
	s.planCleanup(byteCount, func() *logpb.Command { return command })
}

// planCleanup calls plan directly before the proposal, so that it knows all earlier entries.
func (s *Service) planCleanup(byteCount int, plan func() *logpb.Command) {
	s.isProposing, s.isIntentResolution = true, false
	s.leader.ScheduleBulk(byteCount, func() {
		s.leader.Propose(plan(), func(storage.Effects) {
			s.applied()
			if s.isProposing = false; s.isIntentResolution {
				// At half the rate of the intent resolutions, a backlog shrinks.
				s.releaseSpills((s.leader.Settings.BulkBytes + 1) / 2)
			}
			s.StartCleanup()
		})
	})
}

// planIntentResolution returns the next intent resolution. Under a pin, it also copies the rows that it replaces.
func (s *Service) planIntentResolution() *logpb.Command {
	byteCount := s.leader.Settings.BulkBytes
	if s.proposals.MayHavePin() {
		byteCount = s.leader.Partition.Rows.PlanIntentResolution(byteCount, s.proposals.MayWriteKey)
	}
	return &logpb.Command{Body: &logpb.Command_ResolveIntentBytes{ResolveIntentBytes: uint32(byteCount)}}
}

// planUndoTrim returns the next trim. Under a pin, it reads the records that it visits.
func (s *Service) planUndoTrim() *logpb.Command {
	count := s.leader.Settings.CleanupCount
	if s.proposals.MayHavePin() {
		count = s.leader.Partition.History.PlanUndoTrim(count, s.leader.Settings.BulkBytes)
	}
	return &logpb.Command{Body: &logpb.Command_TrimUndoCount{TrimUndoCount: uint32(count)}}
}
