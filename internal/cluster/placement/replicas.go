package placement

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/topology"
)

const (
	// maxPeerCount bounds the replication peers that balancing gives a node. It leaves
	// a founding node room for a few moves, each of which adds a peer until the
	// whole copyset has followed. It doubles with five replicas.
	maxPeerCount = 14
)

// listOthers returns the replicas without excluded.
func listOthers(replicas []*node, excluded *node) []*node {
	return slices.DeleteFunc(slices.Clone(replicas), func(n *node) bool { return n == excluded })
}

// appendLocations appends the locations of nodes, without that of excluded.
func appendLocations(locations []topology.Location, nodes []*node, excluded *node) []topology.Location {
	for _, n := range nodes {
		if n != excluded {
			locations = append(locations, n.location)
		}
	}
	return locations
}

// getCost returns how much a replica of part on n violates the policy, beside those on others.
func (p *planner) getCost(part *partition, n *node, others []*node) int {
	var storage [api.MaxVoterCount]topology.Location
	return p.topology.GetReplicaCost(n.location, appendLocations(storage[:0], others, n), part.voterCount)
}

// countNewPeers returns how many of others share no partition with n yet.
func countNewPeers(n *node, others []*node) (count int) {
	for _, other := range others {
		if n.peers[other] == 0 {
			count++
		}
	}
	return count
}

// countCutLinks returns how many of others answer the controller, as n does, but do not reach n or are not reached by it.
func countCutLinks(n *node, others []*node) (count int) {
	for _, other := range others {
		if other.IsLive && (slices.Contains(n.UnreachableIDs, other.ID) || slices.Contains(other.UnreachableIDs, n.ID)) {
			count++
		}
	}
	return count
}

// selectDestination returns the best of nodes to join others, or nil. It prefers the lowest
// getCost, then a node without cut links to them, then one that is not much fuller than the
// emptiest one, then one that is already their peer. It ignores how busy a node is: waiting
// for the best one keeps a copyset together.
func (p *planner) selectDestination(nodes []*node, part *partition, others []*node) (selected *node) {
	var candidates []*node
	minPolicyCost, minFill, weight := math.MaxInt, math.Inf(1), part.getWeight()
	for _, n := range nodes {
		policyCost := p.getCost(part, n, others)
		if policyCost > minPolicyCost || slices.Contains(others, n) || slices.Contains(part.BlockedIDs, n.ID) {
			continue
		}
		if policyCost < minPolicyCost {
			candidates, minPolicyCost, minFill = candidates[:0], policyCost, math.Inf(1)
		}
		candidates, minFill = append(candidates, n), min(minFill, n.getFill(weight))
	}
	// The allowance exceeds the fifth that a founding node gains with a whole copyset.
	const marginCount = 3
	maxFill := minFill + marginCount*p.margins.typical
	lowestCost := [5]float64{math.Inf(1)}
	for _, n := range candidates {
		fill := n.getFill(weight)
		cost := [5]float64{float64(countCutLinks(n, others)), max(fill-maxFill, 0), float64(countNewPeers(n, others)), float64(len(n.peers)), fill}
		if slices.Compare(cost[:], lowestCost[:]) < 0 {
			selected, lowestCost = n, cost
		}
	}
	return selected
}

// selectIdleDestination returns a node that is not busy, obeys the policy as well as best does,
// and keeps all peer counts within maxPeerCount, or nil.
func (p *planner) selectIdleDestination(best *node, part *partition, others []*node) *node {
	maxCost := p.getCost(part, best, others)
	return p.selectDestination(slices.DeleteFunc(slices.Clone(p.eligible), func(n *node) bool {
		return p.isBusy(n) || p.getCost(part, n, others) > maxCost || getPeerExcess(n, others) > 0 || countCutLinks(n, others) > 0
	}), part, others)
}

// canSend reports whether the partition's leader may start another move.
func (p *planner) canSend(part *partition) bool {
	return p.hasCapacity(ActionMoveReplica) && !p.isBusy(part.leader)
}

func (p *planner) addMove(part *partition, from, to *node, isBalancing bool) {
	p.addAction(Action{Kind: ActionMoveReplica, PartitionID: part.Id, FromID: from.ID, ToID: to.ID, IsBalancing: isBalancing})
	p.startCopy(part, listOthers(part.replicas, from), to)
}

// startCopy makes others and to the planned replicas.
func (p *planner) startCopy(part *partition, others []*node, to *node) {
	part.setReplicas(append(others, to))
	part.leader.moveLoad += p.getMoveLoad(part)
	to.moveLoad += p.getMoveLoad(part)
}

func (p *partition) setReplicas(replicas []*node) {
	p.countReplicas(-1)
	p.replicas, p.hasAction = replicas, true
	p.countReplicas(1)
}

// planEvacuations replaces lost replicas, and then moves those of decommissioning nodes.
func (p *planner) planEvacuations() {
	// Partitions on the same nodes fail alike, and each attempt visits all nodes.
	hasFailed := map[copysetKey]bool{}
	planOnce := func(part *partition, plan func()) {
		isTypical := part.leaving == nil && len(part.BlockedIDs) == 0 && !part.hasSurplus() && !part.isGrowing() && p.canSend(part)
		if key := part.getCopysetKey(); !isTypical {
			plan()
		} else if !hasFailed[key] {
			plan()
			hasFailed[key] = !part.hasAction
		}
	}
	for _, part := range p.partitions {
		if index := slices.IndexFunc(part.replicas, part.isLost); index >= 0 {
			planOnce(part, func() { p.planReplacement(part, part.replicas[index]) })
		}
	}
	clear(hasFailed)
	for _, part := range p.partitions {
		index := slices.IndexFunc(part.replicas, func(n *node) bool { return !n.isActive() })
		if index >= 0 && !part.hasAction && part.leaving == nil {
			from := part.replicas[index]
			planOnce(part, func() { p.planMove(part, from, p.getCost(part, from, part.replicas)) })
		}
	}
}

// planReplacement restores redundancy, even at the price of a shared zone.
func (p *planner) planReplacement(part *partition, lost *node) {
	switch {
	case part.leaving == nil:
		p.planMove(part, lost, math.MaxInt)
	case part.leaving.IsLive && (!part.isLost(part.leaving) || part.HasVoter(part.leaving.ID) && !part.HasVoter(lost.ID)):
		// The move in progress cannot complete, so the lost replica leaves instead. If both are
		// lost, the learner goes first, since the leader removes it without waiting for the others.
		p.addMove(part, lost, part.leaving, false)
	}
}

// planMove moves the replica on from if the best destination has a getCost of at most
// maxCost, and is not busy. A surplus replica needs no destination.
func (p *planner) planMove(part *partition, from *node, maxCost int) {
	if part.hasSurplus() {
		p.addRemoval(part, from)
		return
	}
	if !p.canSend(part) || part.isGrowing() && part.HasVoter(from.ID) {
		return
	}
	others := listOthers(part.replicas, from)
	to := p.selectDestination(p.eligible, part, others)
	if isRepair := maxCost < p.getCost(part, from, others); isRepair && (to == nil || p.getCost(part, to, others) > maxCost) {
		to = p.selectDestination(part.listAllowedNodes(p.eligibleOrDrained, others), part, others)
	}
	// Redundancy is worth a few more peers. A new, empty node would otherwise receive all copies.
	if to != nil && p.isBusy(to) && part.isLost(from) {
		to = p.selectIdleDestination(to, part, others)
	}
	if to != nil && to != from && !p.isBusy(to) && p.getCost(part, to, others) <= maxCost {
		p.addMove(part, from, to, false)
	}
}

// planRepairs moves replicas that violate the policy, once a better node is available.
func (p *planner) planRepairs() {
	// Partitions on the same nodes fail alike, and each attempt visits all nodes.
	hasFailed := map[copysetKey]bool{}
	for _, part := range p.partitions {
		if hasFailed[part.getCopysetKey()] || len(part.replicas) != part.voterCount || !part.isSettled() || !p.canSend(part) {
			continue
		}
		key := part.getCopysetKey()
		getCost := func(n *node) int { return p.getCost(part, n, part.replicas) }
		for _, from := range slices.SortedStableFunc(slices.Values(part.replicas), func(a, b *node) int {
			return cmp.Or(cmp.Compare(getCost(b), getCost(a)), compareFills(b, a))
		}) {
			if !part.hasAction && getCost(from) > 0 && part.canMoveReplica(from) {
				p.planMove(part, from, getCost(from)-1)
			}
		}
		hasFailed[key] = !part.hasAction
	}
}

// isGrowing reports whether the partition has too few replicas to move a voter.
func (p *partition) isGrowing() bool { return len(p.replicas) < api.ReplicaCount }

func (p *partition) hasSurplus() bool { return len(p.replicas) > p.voterCount }

func (p *partition) canMoveReplica(from *node) bool {
	return !p.isGrowing() && (!p.IsPinned || from != p.leader)
}

// copysetKey holds the replicas of a partition, its voters first.
type copysetKey [api.MaxVoterCount]uint64

func (p *partition) getCopysetKey() (key copysetKey) {
	for index, n := range p.replicas[:min(len(p.replicas), len(key))] {
		key[index] = n.ID
	}
	return key
}

// copyset holds the settled user partitions that have the same replicas.
type copyset struct {
	members    []*node
	partitions []*partition
}

func (p *planner) listCopysets() (copysets []*copyset) {
	byKey := map[copysetKey]*copyset{}
	for _, part := range p.partitions {
		if !part.isSettled() || part.isMetadata() || len(part.replicas) != part.voterCount {
			continue
		}
		key := part.getCopysetKey()
		if byKey[key] == nil {
			byKey[key] = &copyset{members: part.replicas}
			copysets = append(copysets, byKey[key])
		}
		byKey[key].partitions = append(byKey[key].partitions, part)
	}
	return copysets
}

func compareFills(a, b *node) int { return cmp.Compare(a.getFill(0), b.getFill(0)) }

// planReplicaBalance fills the emptiest nodes. Every move satisfies improvesFill, so the moves come to an end.
func (p *planner) planReplicaBalance() {
	// A repair with a move for every node needs the links, and changes all fills.
	if p.actionCounts[ActionMoveReplica] >= len(p.eligible) {
		return
	}
	destinations := slices.SortedStableFunc(slices.Values(p.eligible), compareFills)
	maxFill, copysets := destinations[len(destinations)-1].getFill(0), p.listCopysets()
	for _, to := range destinations {
		for maxFill-to.getFill(0) > p.margins.typical && !p.isBusy(to) && p.hasCapacity(ActionMoveReplica) {
			part, from := p.selectSource(copysets, to)
			if part == nil {
				break
			}
			p.addMove(part, from, to, true)
		}
	}
}

// selectSource returns a replica to move to the node to, or nil. It prefers a full
// source, and counts each new peer as one margin less.
func (p *planner) selectSource(copysets []*copyset, to *node) (selected *partition, source *node) {
	lowestCost, margin := [2]float64{math.Inf(1)}, p.margins.typical
	for _, set := range copysets {
		for _, from := range set.members {
			if from.getFill(0)-to.getFill(0) <= margin || !from.acceptsReplicas || slices.Contains(set.members, to) {
				continue
			}
			var storage [api.MaxVoterCount]*node
			others := slices.DeleteFunc(append(storage[:0], set.members...), func(n *node) bool { return n == from })
			if part := set.partitions[0]; p.getCost(part, to, others) > p.getCost(part, from, others) || countCutLinks(to, others) > 0 {
				continue
			}
			// A node that would otherwise stay half empty may exceed the limit.
			excess := getPeerExcess(to, others)
			cost := [2]float64{float64(excess), float64(countNewPeers(to, others))*margin - from.getFill(0)}
			if excess > 0 && 2*to.getFill(0) >= from.getFill(0) || slices.Compare(cost[:], lowestCost[:]) >= 0 {
				continue
			}
			if part := p.selectPartition(set, from, to); part != nil {
				selected, source, lowestCost = part, from, cost
			}
		}
	}
	return selected, source
}

// getPeerExcess returns by how much a node that gains a peer would exceed
// maxPeerCount, if to joined others.
func getPeerExcess(to *node, others []*node) int {
	peerCount := 0
	for _, other := range others {
		if to.peers[other] == 0 {
			peerCount = max(peerCount, len(other.peers)+1, len(to.peers)+countNewPeers(to, others))
		}
	}
	return max(peerCount-maxPeerCount*len(others)/(api.ReplicaCount-1), 0)
}

// selectPartition prefers a partition whose leader need not change.
func (p *planner) selectPartition(set *copyset, from, to *node) (selected *partition) {
	for _, part := range set.partitions {
		if !part.hasAction && p.canSend(part) && part.canMoveReplica(from) && p.improvesFill(part, from, to) {
			if selected = part; part.leader != from {
				break
			}
		}
	}
	return selected
}

// checkDecommission returns an error unless every replica on nodeID, which state
// marks as decommissioning, has a destination that keeps its partition's zones apart.
func checkDecommission(state State, nodeID uint64) error {
	p := newPlanner(state, Settings{})
	for _, part := range p.partitions {
		if !slices.ContainsFunc(part.replicas, func(n *node) bool { return n.ID == nodeID }) {
			continue
		}
		if part.isGrowing() && part.HasVoter(nodeID) {
			return fmt.Errorf("%s has fewer than %d replicas, so none can move; add nodes first", api.FormatPartitionName(part.Id), api.ReplicaCount)
		}
		replicas := part.replicas
		for _, from := range part.replicas {
			if from.isActive() {
				continue
			}
			others := listOthers(replicas, from)
			if len(others) >= part.voterCount {
				replicas = others
				continue
			}
			to := p.selectDestination(p.eligible, part, others)
			if to == nil {
				return fmt.Errorf("its replica of %s has nowhere to go: every other node has a replica already, or is unreachable, drained, out of disk space or decommissioning; add a node first",
					api.FormatPartitionName(part.Id))
			}
			if p.getCost(part, to, others) > p.getCost(part, from, others) {
				return fmt.Errorf("its replica of %s has nowhere to go but zone %q, which would violate the placement policy; add a node in zone %q first",
					api.FormatPartitionName(part.Id), to.Zone, from.Zone)
			}
			replicas = append(others, to)
		}
	}
	return nil
}
