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
		s.proposeGap(min(clock, cmp.Or(recovery.LeaderClock, clock)))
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
		s.leader.Propose(&logpb.Command{Body: &logpb.Command_ClockGap{ClockGap: gap}}, func(storage.Effects) {})
	}
}
