package feed

import (
	"cmp"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// maxClockLead is how far a partition's clock is usually ahead of a node's clamped time, at most.
const maxClockLead = time.Second

// RecordGapAtStart must precede all other proposals of the leadership. A rollback restarts a majority, so a
// leader needs no gap unless it, or another replica, has restarted since the partition's last timestamp.
func (s *Service) RecordGapAtStart(recovery service.PeerRecovery) {
	if !s.needsGaps() {
		return
	}
	// Without a recovery, its Time is the start of this process.
	restartTime := s.leader.GetClampedTime() - int64(s.leader.Loop.Now()-recovery.Time)
	if clock := s.leader.Partition.State.Clock; clock < restartTime+int64(maxClockLead) {
		s.proposeGap(min(clock, cmp.Or(recovery.LeaderClock, clock), cmp.Or(recovery.CommittedClock, clock)))
	}
}

// RecordGap logs the timestamps that have passed since the last applied entry.
func (s *Service) RecordGap() {
	if s.needsGaps() && !s.leader.IsFrozen() {
		s.proposeGap(s.leader.Partition.State.Clock)
	}
}

func (s *Service) needsGaps() bool {
	return s.leader.Partition.Changes.IsEnabled() && s.Cluster.IsActive(format.ClockGaps)
}

func (s *Service) proposeGap(start int64) {
	gap := &api.ClockGap{Start: start, End: s.leader.GetClampedTime()}
	if gap.Start < gap.End {
		s.pendingGaps = append(s.pendingGaps, gap)
		s.leader.Propose(&logpb.Command{Body: &logpb.Command_ClockGap{ClockGap: gap}}, func(storage.Effects) { s.pendingGaps = s.pendingGaps[1:] })
	}
}

// findGap returns the span of the applied and the proposed gaps that end after position, or nil.
//
// Invariant: a page reports a gap from its proposal on. An earlier entry may have advanced the applied clock into it.
func (s *Service) findGap(position int64) *api.ClockGap {
	span := s.leader.Partition.Changes.FindGap(position)
	for _, gap := range s.pendingGaps {
		if position < gap.End {
			span = &api.ClockGap{Start: min(cmp.Or(span, gap).Start, gap.Start), End: max(span.GetEnd(), gap.End)}
		}
	}
	return span
}
