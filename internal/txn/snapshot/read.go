package snapshot

import (
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// readSnapshot needs no confirmation of leadership: once the clock has reached
// the timestamp and no earlier prepare of these keys is pending, those versions never change.
// reservedBytes is 0 unless the rows were just read, and that much memory for them is now granted.
func (s *Service) readSnapshot(call service.Call, read *api.Read, reservedBytes int) {
	retry := s.leader.SkipIfFrozen(func() { s.readSnapshot(call, read, 0) })
	pin, timestamp := s.leader.Partition.History.GetPin(read.SnapshotId), max(read.Timestamp, 1)
	switch {
	case !s.isPinned(read):
		s.leader.RespondAsLeader(call, service.NewSnapshotExpiredResponse(s.leader.PartitionID, read.SnapshotId))
	case s.isEarlyNamedRead(read):
		s.leader.ShedCall(call, fmt.Sprintf("the clock of partition %d has not reached the snapshot's timestamp %d", s.leader.PartitionID, timestamp))
	case read.Timestamp > s.leader.GetMaxTimestamp():
		call.Respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_INVALID,
			"timestamp is %d, expected %d to %d", read.Timestamp, pin.GetTimestamp(), s.leader.GetMaxTimestamp()))
	case !s.verifyTimestamp(timestamp):
		s.leader.ShedCall(call, fmt.Sprintf("timestamp %d is ahead of all clocks that partition %d knows", timestamp, s.leader.PartitionID))
	case s.leader.Partition.State.Clock < timestamp:
		s.leader.Propose(&logpb.Command{Body: &logpb.Command_AdvanceClock{AdvanceClock: timestamp}}, func(storage.Effects) { retry() })
	case read.IsEmpty():
		// An empty read only advances the clock, so it waits for no prepared transaction.
		call.Respond(&api.Response{Result: &api.ReadResult{}})
	case s.waitForWriters(call, storage.NewReadScope(read, timestamp), retry):
	case reservedBytes > 0:
		if result := service.RepeatSnapshotRead(call, reservedBytes, &s.leader.Partition.Rows, timestamp, s.leader.Settings.StepBytes); result != nil {
			s.respondToSnapshotRead(call, result)
			return
		}
		fallthrough
	default:
		s.startSnapshotRead(call, read, storage.View{Timestamp: timestamp})
	}
}

// isPinned reports whether the versions of read are retained. A later pin is a renewal that
// came after the expiry. A timestamp above the cut is the response of such a pin on another partition.
func (s *Service) isPinned(read *api.Read) bool {
	if s.hasNamedPin(read) {
		return true
	}
	pin := s.leader.Partition.History.GetPin(read.SnapshotId)
	return pin != nil && read.Timestamp >= pin.Timestamp && (pin.MaxCutTimestamp == 0 || read.Timestamp <= pin.MaxCutTimestamp) && !mayPrecedeLoss(read, pin)
}

// startSnapshotRead reads versions that no longer change. The pin may end while the read waits
// for its turn, and a trim may then have deleted them.
func (s *Service) startSnapshotRead(call service.Call, request *api.Read, view storage.View) {
	s.leader.ReadInBackground(call, func() (func() int, func()) {
		if !s.isPinned(request) {
			return func() int { return 0 }, func() { s.readSnapshot(call, request, 0) }
		}
		detached, release := s.leader.Partition.Rows.Detach()
		var result *api.ReadResult
		return func() int {
			defer release()
			result = detached.Read(view, request, s.leader.Settings.StepBytes)
			return result.SizeVT()
		}, func() { s.respondToSnapshotRead(call, result) }
	})
}

func (s *Service) respondToSnapshotRead(call service.Call, result *api.ReadResult) {
	byteCount := result.SizeVT()
	if !service.IsLargeResult(result) || call.ReserveResult(byteCount, s.leader.SkipIfFrozen(func() { s.retrySnapshotRead(call, byteCount) })) {
		s.leader.Metrics.Increment(metrics.SnapshotReads)
		call.Respond(&api.Response{Result: result})
	}
}

func (s *Service) retrySnapshotRead(call service.Call, reservedBytes int) {
	if !s.RestoreLock.RejectIfLocked(call) {
		s.readSnapshot(call, call.GetRequest().GetRead(), reservedBytes)
	}
}

// mayPrecedeLoss reports whether read may belong to a snapshot that was opened before pin was recreated.
// Only a stored pin of format version 3 can be unopened.
func mayPrecedeLoss(read *api.Read, pin *logpb.SnapshotPin) bool {
	return pin.IsUnopened && !read.IsEmpty() && !slices.Contains(pin.ReportedTimestamps, read.Timestamp)
}
