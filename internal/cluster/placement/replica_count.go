package placement

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// countChangedReplicas returns how many replicas the next addition or removal has. Four
// voters in three zones would not survive the loss of each, so it skips that count if it can.
func (p *planner) countChangedReplicas(part *partition) int {
	low, high := min(len(part.replicas), part.voterCount), max(len(part.replicas), part.voterCount)
	if low == api.ReplicaCount && high == api.MaxVoterCount && part.isSettled() && format.IsActive(format.JointResizes, p.state.FormatVersion) {
		return high - low
	}
	return 1
}

// getPartnerID returns the Action.PartnerID of a change of nodes.
func getPartnerID(nodes []*node) uint64 {
	if len(nodes) < 2 {
		return 0
	}
	return nodes[1].ID
}

// planGrowth adds replicas after a founding with too few nodes, or a change of the policy. It waits
// for enough nodes for all of them, since two voters stop when either fails.
func (p *planner) planGrowth() {
	hasFailed := map[copysetKey]bool{}
	for _, part := range p.partitions {
		if len(part.replicas) >= part.voterCount || !p.hasCapacity(ActionAddReplica) || hasFailed[part.getCopysetKey()] || !part.isSettled() || !p.canSend(part) {
			continue
		}
		key, added := part.getCopysetKey(), p.selectAddedNodes(p.eligible, part)
		if added == nil {
			added = p.selectAddedNodes(p.eligibleOrDrained, part)
		}
		if added != nil && !slices.ContainsFunc(added, p.isBusy) {
			p.addAction(Action{Kind: ActionAddReplica, PartitionID: part.Id, ToID: added[0].ID, PartnerID: getPartnerID(added)})
			for _, to := range added {
				p.startCopy(part, part.replicas, to)
			}
		}
		hasFailed[key] = !part.hasAction
	}
}

// selectAddedNodes returns those of nodes that get the next replicas, or nil to wait.
func (p *planner) selectAddedNodes(nodes []*node, part *partition) []*node {
	spares := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return part.HasReplica(n.ID) })
	unusableCount := max(countDrainedNodes(spares)-max(part.getDrainAllowance(part.replicas), 0), 0)
	if len(part.replicas)+len(spares)-unusableCount < part.voterCount {
		return nil
	}
	replicas := slices.Clone(part.replicas)
	for range p.countChangedReplicas(part) {
		to := p.selectDestination(part.listAllowedNodes(spares, replicas), part, replicas)
		if to == nil || p.awaitsBetterNode(part, to, replicas) {
			return nil
		}
		replicas = append(replicas, to)
	}
	return replicas[len(part.replicas):]
}

// awaitsBetterNode reports whether a node that is only restarting, drained or stalled obeys the policy beside
// others better than to. A partition that has three replicas then waits, since one more could give a region a majority.
func (p *planner) awaitsBetterNode(part *partition, to *node, others []*node) bool {
	cost := p.getCost(part, to, others)
	return cost > 0 && !part.isGrowing() && slices.ContainsFunc(p.nodes, func(n *node) bool {
		return n.isActive() && !n.IsDead && !n.HasLastingStall && !slices.Contains(others, n) && p.getCost(part, n, others) < cost
	})
}

// planShrinkage removes replicas above the policy's count, if all others have caught up, and obey getDrainAllowance.
func (p *planner) planShrinkage() {
	for _, part := range p.partitions {
		if !part.hasSurplus() || !part.isSettled() || !p.hasCapacity(ActionRemoveReplica) {
			continue
		}
		removed, remaining := p.selectRemovedNodes(part, p.selectSurplusReplica(part, part.replicas))
		if part.getDrainAllowance(remaining) < 0 && len(remaining) > part.voterCount {
			// The second of two separate removals may be that of a drained node.
			removed, remaining = p.selectRemovedNodes(part, p.selectSurplusReplica(part, remaining))
		}
		if part.getDrainAllowance(remaining) >= 0 {
			p.addRemoval(part, removed[0])
		}
	}
}

// selectRemovedNodes returns from and its partner, if it needs one, and the other replicas.
func (p *planner) selectRemovedNodes(part *partition, from *node) (removed, remaining []*node) {
	removed, remaining = []*node{from}, listOthers(part.replicas, from)
	if p.countChangedReplicas(part) > 1 {
		partner := p.selectSurplusReplica(part, remaining)
		removed, remaining = append(removed, partner), listOthers(remaining, partner)
	}
	return removed, remaining
}

// selectSurplusReplica prefers to leave the best placement, then to keep the undrained nodes, then to keep
// the leader, then to relieve a full node.
func (p *planner) selectSurplusReplica(part *partition, replicas []*node) *node {
	getCost := func(n *node) []float64 {
		cost := []float64{float64(p.topology.GetPartitionCost(appendLocations(nil, replicas, n), part.voterCount)), 0, -n.getFill(0)}
		if n.IsDraining {
			cost[1] = -1
		} else if n == part.leader {
			cost[1] = 1
		}
		return cost
	}
	return slices.MinFunc(replicas, func(a, b *node) int { return slices.Compare(getCost(a), getCost(b)) })
}

func (p *planner) addRemoval(part *partition, from *node) {
	removed, remaining := p.selectRemovedNodes(part, from)
	p.addAction(Action{Kind: ActionRemoveReplica, PartitionID: part.Id, FromID: from.ID, PartnerID: getPartnerID(removed)})
	part.setReplicas(remaining)
}
