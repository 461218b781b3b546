package handoff

import "slices"

// chooseSuccessor returns a voter with a recent log, or 0.
func (s *Switcher) chooseSuccessor() (nodeID uint64) {
	targets := slices.DeleteFunc(slices.Clone(s.getDescriptor().Voters), func(id uint64) bool { return !s.CanSucceed(id) })
	isFarBehind := func(id uint64) bool { return s.getFollower(id).IsFarBehind(s.replica.Log) }
	if current := slices.DeleteFunc(slices.Clone(targets), isFarBehind); len(current) > 0 {
		targets = current
	}
	if len(targets) == 0 {
		return 0
	}
	return s.scheduler.chooseLeastLoaded(s.scheduler.selectBestRanked(targets))
}

// replaceLaggingTarget continues the catch-up with a voter that has acknowledged what the target has not, if
// any. On a saturated link, one connection can be seconds behind another.
func (s *Switcher) replaceLaggingTarget() {
	attempt := s.attempt
	targets := slices.DeleteFunc(slices.Clone(s.getDescriptor().Voters), func(id uint64) bool {
		return id == attempt.targetID || !s.CanSucceed(id) || s.getFollower(id).GetMatchIndex() < attempt.probeIndex
	})
	if len(targets) > 0 && s.getFollower(attempt.targetID).GetMatchIndex() < attempt.probeIndex {
		attempt.targetID = s.scheduler.chooseLeastLoaded(s.scheduler.selectBestRanked(targets))
		s.probeTarget()
	}
}

// chooseLeastLoaded returns the one of targets that leads the fewest of the loop's partitions, and
// rotates among equal ones.
func (s *Scheduler) chooseLeastLoaded(targets []uint64) (nodeID uint64) {
	s.switchCount++
	// A drain chooses all successors in one turn, which therefore counts only once.
	if s.leaderCounts == nil || s.leaderCountTime != s.config.Loop.Now() {
		s.leaderCounts, s.leaderCountTime = s.config.CountLeaders(), s.config.Loop.Now()
	}
	first := s.switchCount % len(targets)
	nodeID = slices.MinFunc(slices.Concat(targets[first:], targets[:first]), func(a, b uint64) int { return s.leaderCounts[a] - s.leaderCounts[b] })
	s.leaderCounts[nodeID]++
	return nodeID
}

// CanSucceed accepts a degraded voter only if this node cannot stay the leader, and
// has no other choice.
func (s *Switcher) CanSucceed(nodeID uint64) bool {
	view, self := s.scheduler.view, s.config.NodeID
	if !view[nodeID].IsDegraded {
		return s.isAvailableVoter(nodeID)
	}
	isBetter := func(id uint64) bool { return s.isAvailableVoter(id) && !view[id].IsDegraded }
	mustLeave := !view[self].AcceptsLeaders() || s.getDescriptor().IsLeaving(self)
	return mustLeave && s.isAvailableVoter(nodeID) && !slices.ContainsFunc(s.getDescriptor().Voters, isBetter)
}

func (s *Switcher) isAvailableVoter(nodeID uint64) bool {
	partition := s.getDescriptor()
	isLeaving := partition.IsLeaving(nodeID) && len(partition.Voters) > 2
	return nodeID != s.config.NodeID && partition.HasVoter(nodeID) && !isLeaving && !s.replica.LaggingVoters.Contains(nodeID) && s.scheduler.view[nodeID].AcceptsLeaders()
}
