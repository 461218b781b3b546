package partition

import (
	"github.com/handoffdb/handoffdb/api"
)

// An unsafe recovery supersedes the log of every other replica, which then gets a snapshot. Old disks
// that do not know of it can continue that log, and their histories are not comparable with the new one.
//
// Invariant: a replica with a superseded log processes no message of the new log before it has
// the descriptor, and has tested it with HasServedAfter. It then neither leads nor campaigns.

// checkUnsafeRecovery replaces the replica if successor supersedes its log, and it has served since or leads.
func (r *replica) checkUnsafeRecovery(successor *api.Descriptor) {
	switch {
	case r.isRemoved || r.incoming.IsInstalling() || !r.rejoin.IsSupersededBy(successor) || r.rejoin.HasDiverged():
	case r.rejoin.HasServedAfter(successor):
		r.worker.directory.AddPartition(successor)
		r.stopForDivergence(successor.Generation)
	case r.leader != nil && successor.HasReplica(r.worker.nodeID):
		r.worker.directory.AddPartition(successor)
		r.reopenReplica().startRecovery()
	}
}

// checkSenderGeneration reports whether the replica may process a message whose sender has at
// least generation. Otherwise r may have been replaced.
func (r *replica) checkSenderGeneration(generation uint64) bool {
	if r.state == nil || generation/api.GenerationsPerUnsafeRecovery <= r.descriptor.GetUnsafeRecoveryCount() {
		return true
	}
	// Gossip brings the descriptor, and the sender repeats its message.
	newest := r.getNewestDescriptor()
	if newest.Generation < generation {
		return false
	}
	r.checkUnsafeRecovery(newest)
	return !r.isRemoved
}
