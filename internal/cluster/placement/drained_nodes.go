package placement

import "slices"

// "node wait" precedes an undrain, and waits for the policy. A growth or a repair therefore uses
// a drained node if it would otherwise wait for that one.

// getDrainAllowance returns how many more drained nodes may join replicas, or a negative number if those have
// too many. A drained node may stop at any time, so they must stay a minority of the policy's count.
func (p *partition) getDrainAllowance(replicas []*node) int {
	return p.voterCount/2 - countDrainedNodes(replicas)
}

// listAllowedNodes returns those of nodes that getDrainAllowance lets join replicas.
func (p *partition) listAllowedNodes(nodes, replicas []*node) []*node {
	if p.getDrainAllowance(replicas) > 0 {
		return nodes
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.IsDraining })
}

func countDrainedNodes(nodes []*node) (count int) {
	for _, n := range nodes {
		if n.IsDraining {
			count++
		}
	}
	return count
}
