package placement

import (
	"cmp"
	"math"
	"slices"
)

const (
	// maxRelievedShare is the share of a saturated loop's rate that a transfer may leave on its target.
	maxRelievedShare = 0.85
	// maxSpareShare is the share of a saturated loop's rate up to which another loop has spare capacity.
	maxSpareShare = 0.75
	// minSplitShare is the share of its loop's rate below which a partition is not split.
	minSplitShare = 0.25
	// A partition is split only with minSplitFactor times the mean rate, so an even load causes no split.
	// The mean counts at least minPartitionCount partitions.
	minSplitFactor, minPartitionCount = 2, 16
)

// RespondsToLoad is false if an operator has turned balancing off.
func (s Settings) RespondsToLoad() bool { return s.BalanceAfter <= DefaultSettings().BalanceAfter }

// getLoop returns the loop of n that runs partitionID, or nil if n reports none.
func (n *Node) getLoop(partitionID uint64) *Loop {
	if len(n.Loops) == 0 {
		return nil
	}
	return &n.Loops[partitionID%uint64(len(n.Loops))]
}

func (n *Node) getRequestRate() (rate float64) {
	for _, loop := range n.Loops {
		rate += loop.RequestRate
	}
	return rate
}

// planHotPartitions relieves the overloaded loops whose load comes from a few partitions. It
// prefers a transfer to a split, which cannot be undone. A node takes part in one action, and
// then in none until its sample shows the result.
func (p *planner) planHotPartitions() {
	var hot []*partition
	for _, part := range p.partitions {
		if part.RequestRate > 0 && part.leader.getLoop(part.Id).IsOverloaded && part.isSettled() && p.RespondsToLoad() {
			hot = append(hot, part)
		}
	}
	slices.SortStableFunc(hot, func(a, b *partition) int { return cmp.Compare(b.RequestRate, a.RequestRate) })
	for _, part := range hot {
		p.planHotTransfer(part)
	}
	meanRate := 0.0
	for _, n := range p.nodes {
		meanRate += n.getRequestRate() / float64(max(len(p.partitions)-1, minPartitionCount))
	}
	// A round has one split. Two partitions that share transactions would each park the prepares for which the other waits.
	for _, part := range hot {
		if p.state.CanSplitForLoad && part.RequestRate >= minSplitFactor*meanRate && p.planHotSplit(part) {
			return
		}
	}
}

// listRelievers returns the nodes that could lead part, its leader included, and whose load is known.
func (p *partition) listRelievers() []*node {
	return slices.DeleteFunc(slices.Clone(p.replicas), func(n *node) bool {
		return len(n.Loops) == 0 || n.HasStaleLoad || n != p.leader && (n.leaderRank > p.leader.leaderRank || !p.acceptsLeader(n))
	})
}

func (p *planner) planHotTransfer(part *partition) {
	if part.IsPinned || part.leader.HasStaleLoad {
		return
	}
	var target *node
	minRate := maxRelievedShare*part.leader.getLoop(part.Id).RequestRate - part.RequestRate
	for _, to := range part.listRelievers() {
		if loop := to.getLoop(part.Id); !loop.IsSaturated && loop.RequestRate < minRate {
			target, minRate = to, loop.RequestRate
		}
	}
	if target != nil {
		p.addAction(Action{Kind: ActionTransferLeader, PartitionID: part.Id, FromID: part.LeaderID, ToID: target.ID, ShiftsLoad: true})
		part.hasAction, part.leader.HasStaleLoad, target.HasStaleLoad = true, true, true
	}
}

func (p *planner) planHotSplit(part *partition) (isPlanned bool) {
	loopRate, relievers := part.leader.getLoop(part.Id).RequestRate, part.listRelievers()
	hasSpareLoop := slices.ContainsFunc(relievers, func(n *node) bool {
		return slices.ContainsFunc(n.Loops, func(loop Loop) bool { return !loop.IsSaturated && loop.RequestRate <= maxSpareShare*loopRate })
	})
	if !hasSpareLoop || part.LoadSplitKey == "" || part.HasFailedLoadSplit || part.leader.HasStaleLoad || part.RequestRate < minSplitShare*loopRate {
		return false
	}
	split := &LoadSplit{Key: []byte(part.LoadSplitKey), ChildRate: part.RequestRate / 2}
	for _, n := range relievers {
		split.Candidates, n.HasStaleLoad = append(split.Candidates, n.Node), true
	}
	p.addAction(Action{Kind: ActionSplit, PartitionID: part.Id, FromID: part.LeaderID, LoadSplit: split, ShiftsLoad: true})
	part.hasAction = true
	return true
}

// selectChildLeader returns the candidate of action on which the loop of childID has the least load. That
// loop is known only after the split, and a wrong transfer would last for TransferCooldown.
func selectChildLeader(action Action, childID uint64) (nodeID uint64) {
	getCost := func(n Node) []float64 {
		loop, nodeRate := n.getLoop(childID), n.getRequestRate()
		cost := []float64{loop.RequestRate, nodeRate / float64(len(n.Loops))}
		if n.ID == action.FromID && loop == n.getLoop(action.PartitionID) {
			cost[0] -= action.LoadSplit.ChildRate
		} else if loop.IsSaturated {
			cost[0] = math.Inf(1)
		}
		return cost
	}
	return slices.MinFunc(action.LoadSplit.Candidates, func(a, b Node) int { return slices.Compare(getCost(a), getCost(b)) }).ID
}
