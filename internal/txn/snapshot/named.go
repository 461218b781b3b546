package snapshot

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// minShortageDuration spares the named snapshots a shortage that flushes, compactions or the trims of logs end.
const minShortageDuration = time.Minute

func (s *Service) handleSyncSnapshots(call service.Call, catalog *api.SnapshotCatalog) {
	if s.leader.RejectIfInactive(call, s.Cluster, format.NamedSnapshots, "named snapshots") || s.leader.RejectIfSplit(call) {
		return
	}
	s.pendingCatalogCount++
	s.leader.Propose(&logpb.Command{Body: &logpb.Command_SyncSnapshots{SyncSnapshots: catalog}}, func(storage.Effects) {
		s.pendingCatalogCount--
		call.Respond(&api.Response{SnapshotCatalog: s.leader.Partition.State.NamedPins})
		s.Cleaner.StartCleanup()
	})
}

// Tick implements service.Service. Once the partition has refused writes for lack of space for minShortageDuration,
// it drops one named pin after the trim of the previous one, so that a forgotten snapshot cannot stop the writes for good.
// It is busy during a shortage, since an idle leader would miss its end, and take the next one for the same.
func (s *Service) Tick(isSweepDue bool) (isBusy bool) {
	if !isSweepDue {
		return s.pinDropTime != 0
	}
	partition, now := s.leader.Partition, s.leader.Loop.Now()
	switch pin := partition.History.FindReclaimablePin(); {
	case pin == nil || !s.IsDiskFull():
		s.pinDropTime = 0
	case s.pinDropTime == 0:
		s.pinDropTime = now + minShortageDuration
	case now >= s.pinDropTime && !s.isDroppingPin && len(partition.State.UndoCursor) == 0:
		s.isDroppingPin = true
		s.leader.Propose(&logpb.Command{Body: &logpb.Command_DropNamedPin{DropNamedPin: pin.Id}}, func(storage.Effects) {
			s.isDroppingPin = false
			s.Cleaner.StartCleanup()
		})
	}
	return s.pinDropTime != 0
}

// hasNamedPin reports whether read belongs to a named snapshot whose versions are retained.
func (s *Service) hasNamedPin(read *api.Read) bool {
	pin := s.leader.Partition.History.GetNamedPin(read.SnapshotId)
	return pin != nil && read.Timestamp == pin.Timestamp
}

// isEarlyNamedRead reports whether read would advance the clock past the wall time, which would
// exclude the commits until the snapshot's time.
func (s *Service) isEarlyNamedRead(read *api.Read) bool {
	return s.hasNamedPin(read) && read.Timestamp > max(s.leader.Partition.State.Clock, s.leader.GetClampedTime())
}
