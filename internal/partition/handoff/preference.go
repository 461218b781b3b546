package handoff

import (
	"slices"
	"time"
)

const (
	// returnInterval spaces a loop's switches to a preferred region, which are not urgent. returnBurst
	// covers the time between two ticks of the loop.
	returnInterval = 5 * time.Millisecond
	returnBurst    = 100 * time.Millisecond
)

// selectBestRanked returns those of targets whose region is most preferred.
func (s *Scheduler) selectBestRanked(targets []uint64) []uint64 {
	bestID := slices.MinFunc(targets, func(a, b uint64) int { return s.view[a].LeaderRank - s.view[b].LeaderRank })
	return slices.DeleteFunc(targets, func(id uint64) bool { return s.view[id].LeaderRank != s.view[bestID].LeaderRank })
}

// listPreferredReplicas returns the replicas to which a leader on nodeID would move because of their region.
func (s *Switcher) listPreferredReplicas(nodeID uint64) (preferredIDs []uint64) {
	view, partition := s.scheduler.view, s.getDescriptor()
	if view[nodeID].LeaderRank == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(partition.Voters), func(id uint64) bool {
		return !view[id].AttractsLeaders || view[id].LeaderRank >= view[nodeID].LeaderRank || partition.IsLeaving(id)
	})
}

// switchToPreferredRegion reports whether the leader has yet to move there.
func (s *Switcher) switchToPreferredRegion() (isPending bool) {
	targets := s.listPreferredReplicas(s.config.NodeID)
	if len(targets) == 0 {
		return false
	}
	scheduler, now := s.scheduler, s.config.Loop.Now()
	if s.IsActive() || now < scheduler.returnTime || !s.source.GetLeaderStatus().IsServing {
		return true
	}
	targets = slices.DeleteFunc(targets, func(id uint64) bool { return !s.CanSucceed(id) || s.getFollower(id).IsFarBehind(s.replica.Log) })
	if len(targets) > 0 {
		scheduler.returnTime = max(scheduler.returnTime, now-returnBurst) + returnInterval
		s.StartSwitch(scheduler.chooseLeastLoaded(scheduler.selectBestRanked(targets)))
	}
	return true
}
