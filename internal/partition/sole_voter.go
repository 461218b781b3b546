package partition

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

func (r *replica) isSoleVoterOf(partition *api.Descriptor) bool {
	return slices.Equal(partition.GetVoters(), []uint64{r.worker.nodeID})
}

// reliesOnUnconfirmedVoter reports whether one of two voters is marked and the other is recovering.
// The disk of the latter may be from before a promotion, which only the learners can then know.
func (r *replica) reliesOnUnconfirmedVoter() bool {
	voterIDs := r.recovery.newest.Voters
	index := slices.Index(voterIDs, r.worker.nodeID)
	if len(voterIDs) != 2 || index < 0 {
		return false
	}
	other := r.recovery.replies[voterIDs[1-index]]
	if r.isMarked() {
		return !other.GetMarked() && other.GetIsRecovering()
	}
	return other.GetMarked()
}

// listWitnesses returns the nodes that recovery must ask beside the voters, and the
// join addresses that the directory does not have yet.
func (r *replica) listWitnesses() (nodeIDs []uint64, unknownAddresses []string) {
	if r.reliesOnUnconfirmedVoter() {
		return r.recovery.newest.Learners, nil
	}
	if !r.isSoleVoterOf(r.recovery.newest) {
		return nil, nil
	}
	nodeIDs = slices.Clone(r.recovery.newest.Learners)
	nodes := r.worker.directory.ListNodes()
	for _, address := range r.worker.replicaStore.JoinAddresses {
		if index := slices.IndexFunc(nodes, func(node *api.NodeInfo) bool { return node.Address == address }); index >= 0 {
			nodeIDs = append(nodeIDs, nodes[index].Id)
		} else {
			unknownAddresses = append(unknownAddresses, address)
		}
	}
	return nodeIDs, unknownAddresses
}

// canAddReplica reports whether a later recovery would learn of a replica on nodeID.
func (r *replica) canAddReplica(nodeID uint64) bool {
	if !r.isSoleVoterOf(r.descriptor) || r.descriptor.GetUnsafeRecoveryCount() > 0 && len(r.descriptor.Learners) > 0 {
		return true
	}
	return slices.Contains(r.worker.replicaStore.JoinAddresses, r.worker.directory.GetNode(nodeID).GetAddress())
}

// describeBlockedGrowth tells the operator how to let the partition grow, or returns "".
func (r *replica) describeBlockedGrowth() string {
	if !r.isSoleVoterOf(r.descriptor) {
		return ""
	}
	isDestination := func(node *api.NodeInfo) bool {
		return node.Id != r.worker.nodeID && !r.worker.view[node.Id].IsDead && r.canAddReplica(node.Id)
	}
	if nodes := r.worker.directory.ListNodes(); len(nodes) < api.ReplicaCount || slices.ContainsFunc(nodes, isDestination) {
		return ""
	}
	return fmt.Sprintf("to add replicas, restart node %d with --join and the addresses of all other nodes", r.worker.nodeID)
}
