package snapshot

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// PreparedSet lets a read or pin wait for the partition's prepared transactions.
type PreparedSet interface {
	// WaitForOutcome calls resume once the outcome of id is applied, or an outage is found to block it.
	WaitForOutcome(id api.TransactionID, resume func())
	// RefuseIfBlocked answers call if an unavailable partition keeps id prepared.
	RefuseIfBlocked(call service.Call, id api.TransactionID) (isRefused bool)
	// MayBeBlocked is false if RefuseIfBlocked would refuse nothing.
	MayBeBlocked() bool
}

// Cuts gives snapshots their timestamps. See cut.Service.
type Cuts interface {
	AnswerPin(call service.Call)
	ReportPinTimestamp(snapshotID uint64) int64
	ForgetUnpinned()
}

// Cleaner expires pins and deletes their undo records. See cleanup.Service.
type Cleaner interface {
	SchedulePinCheck()
	StartCleanup()
}

// RestoreLock keeps applications out during a restore. See restore.Service.
type RestoreLock interface {
	RejectIfLocked(call service.Call) (isRejected bool)
}

// Dependencies are what a Service uses besides its Leadership.
type Dependencies struct {
	Peers        service.PartitionCaller
	Cluster      service.ClusterView
	Prepared     PreparedSet
	Cuts         Cuts
	Cleaner      Cleaner
	RestoreLock  RestoreLock
	WaitingReads *service.WaitingReads
	// Unpins is shared by the Services of one event loop.
	Unpins *UnpinQueue
	// IsDiskFull reports whether the partition refuses writes until space is freed.
	IsDiskFull func() bool
}

// Service executes the pins, unpins and snapshot reads of one leader.
type Service struct {
	service.Passive
	Dependencies
	leader *service.Leadership

	// pendingPins are the pins and renewals that are proposed and not yet applied, in the order of the log.
	pendingPins []*api.Pin
	// pendingCatalogCount counts the unapplied catalogs of named snapshots.
	pendingCatalogCount int
	// pendingFenceIDs are the snapshots of the unapplied fenced unpins, in the order of the log.
	pendingFenceIDs []uint64
	// pinDropTime is when the current shortage of disk space begins to end named pins, or 0.
	pinDropTime   time.Duration
	isDroppingPin bool
	clockSurvey   clockSurvey
}

// NewService returns the Service of leader.
func NewService(leader *service.Leadership, dependencies Dependencies) *Service {
	return &Service{Dependencies: dependencies, leader: leader}
}

// HandleCall executes an api.Pin, an api.Unpin, a catalog of named snapshots, or an api.Read with a snapshot ID.
func (s *Service) HandleCall(call service.Call) {
	switch body := call.GetRequest().Body.(type) {
	case *api.Request_Pin:
		s.handlePin(call, body.Pin)
	case *api.Request_Unpin:
		s.handleUnpin(call, body.Unpin)
	case *api.Request_SyncSnapshots:
		s.handleSyncSnapshots(call, body.SyncSnapshots)
	case *api.Request_Read:
		if !s.leader.RejectIfSplit(call) && !s.RestoreLock.RejectIfLocked(call) {
			s.readSnapshot(call, body.Read, 0)
		}
	default:
		service.RejectUnhandled(call)
	}
}

// HasPendingPin reports whether a pin or a renewal is proposed and not yet applied.
func (s *Service) HasPendingPin() bool { return len(s.pendingPins)+s.pendingCatalogCount > 0 }

// IsPinPending is HasPendingPin for one snapshot.
func (s *Service) IsPinPending(snapshotID uint64) bool {
	return slices.ContainsFunc(s.pendingPins, func(pin *api.Pin) bool { return pin.SnapshotId == snapshotID })
}

// MayHavePin reports whether the next proposal may be applied under a pin.
func (s *Service) MayHavePin() bool {
	state := s.leader.Partition.State
	return len(state.Pins)+len(state.NamedPins.GetSnapshots()) > 0 || s.HasPendingPin()
}
