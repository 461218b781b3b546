package rejoin

import (
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// The only founder of a cluster has no other voter to ask after a restart, and an
// empty or old disk does not show that its partitions have gained voters since. Only
// its command line can. The nodes at its join addresses are therefore witnesses: it
// asks them in place of voters, and it adds a replica only on one of them.
//
// Invariant: a founded partition's second voter is a witness, so recovery cannot miss it.
//
// A move needs api.ReplicaCount replicas, so another node becomes a sole voter only when
// an operator resumes a partition. Its witnesses are the learners that it resumed with.
// Each either learns of a new voter or, being lost, never answers, so any node may get a replica.

func (m *Machine) isSoleVoterOf(partition *api.Descriptor) bool {
	return slices.Equal(partition.GetVoters(), []uint64{m.service.NodeID})
}

// reliesOnUnconfirmedVoter reports whether one of two voters has lost data and the other is recovering.
// The disk of the latter may be from before a promotion, which only the learners can then know.
func (m *Machine) reliesOnUnconfirmedVoter() bool {
	voterIDs := m.recovery.newest.Voters
	index := slices.Index(voterIDs, m.service.NodeID)
	if len(voterIDs) != 2 || index < 0 {
		return false
	}
	other := m.recovery.replies[voterIDs[1-index]]
	if m.HasLostData() {
		return !other.GetMarked() && other.GetIsRecovering()
	}
	return other.GetMarked()
}

// listWitnesses returns the nodes that recovery must ask beside the voters, and the
// join addresses that the directory does not have yet.
func (m *Machine) listWitnesses() (nodeIDs []uint64, unknownAddresses []string) {
	if m.reliesOnUnconfirmedVoter() {
		return m.recovery.newest.Learners, nil
	}
	if !m.isSoleVoterOf(m.recovery.newest) {
		return nil, nil
	}
	nodeIDs = slices.Clone(m.recovery.newest.Learners)
	nodes := m.service.Directory.ListNodes()
	for _, address := range m.service.JoinAddresses {
		if index := slices.IndexFunc(nodes, func(node *api.NodeInfo) bool { return node.Address == address }); index >= 0 {
			nodeIDs = append(nodeIDs, nodes[index].Id)
		} else {
			unknownAddresses = append(unknownAddresses, address)
		}
	}
	return nodeIDs, unknownAddresses
}

// CanAddReplica reports whether a later recovery would learn of a replica on nodeID.
func (m *Machine) CanAddReplica(nodeID uint64) bool {
	if !m.isSoleVoterOf(m.target.GetDescriptor()) || m.target.GetDescriptor().GetUnsafeRecoveryCount() > 0 && len(m.target.GetDescriptor().Learners) > 0 {
		return true
	}
	return slices.Contains(m.service.JoinAddresses, m.service.Directory.GetNode(nodeID).GetAddress())
}

// DescribeBlockedGrowth tells the operator how to let the partition grow, or returns "".
func (m *Machine) DescribeBlockedGrowth() string {
	if !m.isSoleVoterOf(m.target.GetDescriptor()) {
		return ""
	}
	isDestination := func(node *api.NodeInfo) bool {
		return node.Id != m.service.NodeID && !m.service.GetView()[node.Id].IsDead && m.CanAddReplica(node.Id)
	}
	if nodes := m.service.Directory.ListNodes(); len(nodes) < api.ReplicaCount || slices.ContainsFunc(nodes, isDestination) {
		return ""
	}
	return fmt.Sprintf("to add replicas, restart node %d with --join and the addresses of all other nodes", m.service.NodeID)
}
