package feed

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// maxClockLead is how far a partition's clock is usually ahead of a node's clamped time, at most.
const maxClockLead = time.Second

// getProcessStartBound returns a timestamp above all that preceded this process, and so above any copy of its volume.
func (s *Service) getProcessStartBound() int64 {
	return s.leader.GetClampedTime() - int64(s.leader.Loop.Now()-maxClockLead)
}

// RecordClockGap must precede all other proposals of the leadership. A planned switch has no gap, unless its
// handoff may come from a copy of the volume.
func (s *Service) RecordClockGap(hasHandoff bool) {
	if !s.leader.Partition.Changes.IsEnabled() || !s.Cluster.IsActive(format.ClockGaps) {
		return
	}
	gap := &api.ClockGap{Start: s.leader.Partition.State.Clock, End: s.leader.GetClampedTime()}
	if gap.Start < gap.End && (!hasHandoff || gap.Start < s.getProcessStartBound()) {
		s.leader.Propose(&logpb.Command{Body: &logpb.Command_ClockGap{ClockGap: gap}}, func(storage.Effects) {})
	}
}
