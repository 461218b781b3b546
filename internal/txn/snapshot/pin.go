package snapshot

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// handlePin waits for the prepared writers of the snapshot's range, because one of them may
// be acknowledged already, with a timestamp from a participant whose clock is ahead.
func (s *Service) handlePin(call service.Call, pin *api.Pin) {
	if s.leader.RejectIfSplit(call) || s.RestoreLock.RejectIfLocked(call) {
		return
	}
	isNew := s.leader.Partition.History.GetPin(pin.SnapshotId) == nil
	// With skewed clocks, a renewal's new pin could serve a snapshot that included lost commits.
	if s.isFenced(pin.SnapshotId) || isNew && s.leader.Partition.State.LostBefore != 0 && isMarkedRenewal(call.GetRequest()) {
		s.leader.RespondAsLeader(call, service.NewSnapshotExpiredResponse(s.leader.PartitionID, pin.SnapshotId))
		return
	}
	if isNew && s.Prepared.MayBeBlocked() && s.refuseIfAnyBlocked(call, s.leader.Partition.ListPreparedWriters(storage.NewRangeScope(call.GetRequest().PinRange, s.leader.Partition.State.Clock))) {
		return
	}
	pin = &api.Pin{SnapshotId: pin.SnapshotId, TimeoutMs: pin.TimeoutMs, OwnerId: call.GetRequest().PinOwnerId}
	if isNew && !s.mayAddPin(pin.OwnerId) {
		response := s.leader.NewShedResponse(fmt.Sprintf("partition %d has reached its limit of %d open snapshots", s.leader.PartitionID, MaxPinCount), service.MinRetryDelay)
		response.Error.LimitReached = true
		call.Respond(response)
		return
	}
	s.pendingPins = append(s.pendingPins, pin)
	s.leader.Propose(&logpb.Command{Body: &logpb.Command_Pin{Pin: pin}}, func(storage.Effects) {
		s.pendingPins = s.pendingPins[1:]
		s.Cleaner.SchedulePinCheck()
		respond := func() { s.completePin(call) }
		if !s.waitForWriters(call, storage.NewRangeScope(call.GetRequest().PinRange, s.leader.Partition.State.Clock), respond) {
			respond()
		}
	})
}

// completePin answers a pin that is applied, and whose prepared writers have ended.
func (s *Service) completePin(call service.Call) {
	bounds, state := call.GetRequest().PinRange, s.leader.Partition.State
	if bounds == nil {
		s.respondToPin(call)
		return
	}
	start, end := state.Partition.ClampRange(bounds.Start, bounds.End)
	isCoordinator := bytes.Equal(end, bounds.End) && api.IsBeforeEnd(start, end)
	if !isCoordinator || bytes.Equal(start, bounds.Start) && len(s.leader.Partition.ListPreparedWriters(storage.NewRangeScope(call.GetRequest().PinRange, state.Clock))) == 0 {
		s.respondToPin(call)
		return
	}
	s.Cuts.AnswerPin(call)
}

func (s *Service) respondToPin(call service.Call) {
	timestamp := s.Cuts.ReportPinTimestamp(call.GetRequest().GetPin().SnapshotId)
	call.Respond(&api.Response{Timestamp: timestamp})
}

func (s *Service) handleUnpin(call service.Call, unpin *api.Unpin) {
	s.Unpins.addJob(s, func(done func()) {
		if s.leader.IsFrozen() {
			done()
		} else {
			s.executeUnpin(call, unpin, done)
		}
	})
}

// executeUnpin acknowledges only if no later leader of the request's range has the pin. The
// one-way copy of an Unpin has no range generation.
func (s *Service) executeUnpin(call service.Call, unpin *api.Unpin, done func()) {
	if call.GetRequest().RangeGeneration != 0 && s.leader.RejectIfSplit(call) {
		done()
		return
	}
	command := &logpb.Command{Body: &logpb.Command_Unpin{Unpin: unpin}}
	if call.GetRequest().FencesPins && s.Cluster.IsActive(format.PinFences) && !s.isFenced(unpin.SnapshotId) {
		command.Body, s.pendingFenceIDs = &logpb.Command_FencedUnpin{FencedUnpin: unpin}, append(s.pendingFenceIDs, unpin.SnapshotId)
	} else if s.leader.Partition.History.GetPin(unpin.SnapshotId) == nil && !s.HasPendingPin() && !slices.Contains(s.pendingFenceIDs, unpin.SnapshotId) {
		s.leader.ConfirmLeadership(func() {
			call.Respond(&api.Response{})
			done()
		})
		return
	}
	s.leader.Propose(command, func(storage.Effects) {
		if command.GetFencedUnpin() != nil {
			s.pendingFenceIDs = s.pendingFenceIDs[1:]
		}
		call.Respond(&api.Response{})
		s.Cuts.ForgetUnpinned()
		s.Cleaner.StartCleanup()
		done()
	})
}

// isFenced reports whether a fenced unpin of snapshotID is proposed or applied.
//
// Invariant: no pin of a snapshot follows its fenced unpin in the log.
func (s *Service) isFenced(snapshotID uint64) bool {
	return slices.Contains(s.pendingFenceIDs, snapshotID) || slices.Contains(s.leader.Partition.State.ClosedSnapshotIds, snapshotID)
}

// isMarkedRenewal reports whether a pin request names an empty range, as a renewal does.
func isMarkedRenewal(request *api.Request) bool {
	return !api.IsBeforeEnd(request.PinRange.GetStart(), request.PinRange.GetEnd())
}
