package partition

import "slices"

// chooseSuccessor returns a voter with a recent log, or 0. It takes the one that leads the fewest of
// the loop's partitions, and rotates among equal ones.
func (s *switcher) chooseSuccessor() (nodeID uint64) {
	targets := slices.DeleteFunc(slices.Clone(s.source.getDescriptor().Voters), func(id uint64) bool { return !s.canSucceed(id) })
	if current := slices.DeleteFunc(slices.Clone(targets), s.source.isFarBehind); len(current) > 0 {
		targets = current
	}
	if len(targets) == 0 {
		return 0
	}
	s.switchCount++
	// A drain chooses all successors in one turn, which therefore counts only once.
	if s.leaderCounts == nil || s.leaderCountTime != s.loop.Now() {
		s.leaderCounts, s.leaderCountTime = s.source.countLeaders(), s.loop.Now()
	}
	first := s.switchCount % len(targets)
	nodeID = slices.MinFunc(slices.Concat(targets[first:], targets[:first]), func(a, b uint64) int { return s.leaderCounts[a] - s.leaderCounts[b] })
	s.leaderCounts[nodeID]++
	return nodeID
}

// canSucceed accepts a degraded voter only if this node cannot stay the leader, and
// has no other choice.
func (s *switcher) canSucceed(nodeID uint64) bool {
	view, self := s.source.getView(), s.nodeID
	if !view[nodeID].IsDegraded {
		return s.isAvailableVoter(nodeID)
	}
	isBetter := func(id uint64) bool { return s.isAvailableVoter(id) && !view[id].IsDegraded }
	mustLeave := !view[self].AcceptsLeaders() || self == s.source.getDescriptor().Leaving
	return mustLeave && s.isAvailableVoter(nodeID) && !slices.ContainsFunc(s.source.getDescriptor().Voters, isBetter)
}

func (s *switcher) isAvailableVoter(nodeID uint64) bool {
	partition := s.source.getDescriptor()
	isLeaving := nodeID == partition.Leaving && len(partition.Voters) > 2
	return nodeID != s.nodeID && partition.HasVoter(nodeID) && !isLeaving && !s.source.isLagging(nodeID) && s.source.getView()[nodeID].AcceptsLeaders()
}
