package placement

import (
	"cmp"
	"slices"
)

const (
	// idleLoad is the load of a leader without commits, in commits per second. It
	// makes an idle cluster balance its leader counts.
	idleLoad = 1
	// leaderTolerance is the difference between two nodes' loads, as a fraction of
	// the mean, that must remain after a transfer's own load is subtracted. Loads have
	// to change by twice that before the reverse transfer qualifies.
	leaderTolerance = 0.15
	// maxTransfersPerNode bounds the leaders that a node gives or takes in one round.
	maxTransfersPerNode = 8
	// maxRelieverLoad is the load, as a fraction of the mean, below which a node takes leaders
	// from a saturated one at once. A node that has returned from a failure has none.
	maxRelieverLoad = 0.75
	// minRelievingShare is the least load of such a leader, as a fraction of the mean on its node.
	minRelievingShare = 0.1
)

func (p *partition) getLoad() float64 { return idleLoad + p.CommitRate }

// weighLoad returns what load means for the node.
func (n *node) weighLoad(load float64) float64 { return (1 + n.Penalty) * load }

// planLeaderBalance moves leaders from loaded nodes to their less loaded peers.
// Every transfer reduces the weighted sum of the squared loads, so constant loads cause no cycle.
// It stays within one rank of the policy's leader regions: a leader moves to a better rank by itself.
func (p *planner) planLeaderBalance() {
	totalLoads, nodeCounts := map[int]float64{}, map[int]float64{}
	for _, part := range p.partitions {
		if !part.isMetadata() {
			part.leader.led = append(part.leader.led, part)
			part.leader.leaderLoad += part.getLoad()
			totalLoads[part.leader.leaderRank] += part.getLoad()
		}
	}
	sources := slices.DeleteFunc(slices.Clone(p.eligible), func(n *node) bool { return n.IsDraining })
	for _, n := range sources {
		nodeCounts[n.leaderRank]++
	}
	// A node without a transfer waits for the next round, since each attempt visits all its leaders.
	for len(sources) > 0 {
		slices.SortStableFunc(sources, func(a, b *node) int { return cmp.Compare(b.weighLoad(b.leaderLoad), a.weighLoad(a.leaderLoad)) })
		var remaining []*node
		for _, from := range sources {
			meanLoad := totalLoads[from.leaderRank] / nodeCounts[from.leaderRank]
			if from.transferCount < maxTransfersPerNode && p.hasCapacity(ActionTransferLeader) && p.planTransfer(from, meanLoad) {
				remaining = append(remaining, from)
			}
		}
		sources = remaining
	}
}

// acceptsLeader excludes a node with a cut link to another replica, which would give the leadership back.
func (p *partition) acceptsLeader(n *node) bool {
	return n.isEligible() && !n.IsDegraded && !slices.ContainsFunc(n.UnreachableIDs, p.HasReplica)
}

// canRelieve reports whether calls wait at the leader of part that to could serve. Such a transfer waits neither
// for BalanceAfter, unless an operator has raised that, nor for the third replica, which a saturated
// leader is slow to bring up to date.
func (p *planner) canRelieve(part *partition, to *node, meanLoad float64) bool {
	from := part.leader
	// An idle partition relieves nothing, and one with most of the load only moves the saturation.
	isSuitable := part.getLoad() >= minRelievingShare*from.leaderLoad/float64(len(from.led)) && 2*part.RequestRate <= from.getRequestRate()
	return isSuitable && from.IsSaturated && !to.IsSaturated && !from.HasStaleLoad && !to.HasStaleLoad &&
		to.weighLoad(to.leaderLoad) < maxRelieverLoad*meanLoad && p.RespondsToLoad()
}

// planTransfer adds the transfer that evens the loads most, if any exceeds leaderTolerance.
func (p *planner) planTransfer(from *node, meanLoad float64) (isPlanned bool) {
	margin := leaderTolerance * meanLoad
	var (
		selected *partition
		target   *node
		maxGain  float64
	)
	for _, part := range from.led {
		if part.IsPinned || part.hasAction || part.leaving != nil {
			continue
		}
		for _, to := range part.replicas {
			surplus := from.weighLoad(from.leaderLoad-part.getLoad()/2) - to.weighLoad(to.leaderLoad+part.getLoad()/2)
			gain := surplus * part.getLoad()
			if surplus <= margin || gain <= maxGain || to.leaderRank != from.leaderRank || to.transferCount >= maxTransfersPerNode || !part.acceptsLeader(to) {
				continue
			}
			if part.isSettled() || !part.isCatchingUp(to.ID) && p.canRelieve(part, to, meanLoad) {
				selected, target, maxGain = part, to, gain
			}
		}
	}
	if selected == nil {
		return false
	}
	p.addAction(Action{
		Kind: ActionTransferLeader, PartitionID: selected.Id, FromID: from.ID, ToID: target.ID,
		IsBalancing: !p.canRelieve(selected, target, meanLoad), ShiftsLoad: selected.RequestRate > 0,
	})
	selected.hasAction = true
	from.leaderLoad, target.leaderLoad = from.leaderLoad-selected.getLoad(), target.leaderLoad+selected.getLoad()
	from.transferCount++
	target.transferCount++
	return true
}
