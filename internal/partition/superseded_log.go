package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// An unsafe recovery supersedes the log of every other replica, which then gets a snapshot. Old disks
// that do not know of it can continue that log, and their histories are not comparable with the new one.
//
// Invariant: a replica with a superseded log processes no message of the new log before it has
// the descriptor, and has tested it with hasServedAfter. It then neither leads nor campaigns.

// isSupersededBy reports whether the state precedes an unsafe recovery that partition follows.
func (r *replica) isSupersededBy(partition *api.Descriptor) bool {
	return r.state != nil && partition.GetUnsafeRecoveryCount() > r.descriptor.GetUnsafeRecoveryCount()
}

// hasDivergedState reports whether the state is that of a diverged log, even if a recovery has ended the divergence.
func (r *replica) hasDivergedState() bool {
	generation := r.log.DivergedGeneration
	return generation != 0 && generation/api.GenerationsPerUnsafeRecovery >= r.descriptor.GetUnsafeRecoveryCount()
}

// hasServedAfter reports whether the superseded log may have been continued after the unsafe recovery of successor.
func (r *replica) hasServedAfter(successor *api.Descriptor) bool {
	// The operator has accepted the loss of a diverged log, whose clock may be ahead.
	if r.hasDivergedState() {
		return false
	}
	hasLaterCommit := successor.UnsafeRecoveryClock != 0 && r.state.State.Clock > successor.UnsafeRecoveryClock
	// A learner is promoted only with the new state, so this disk is old, and no recovery has marked it.
	isUndetectedOldDisk := r.group.IsStarted() && successor.HasVoter(r.worker.nodeID) && r.recovery.newest.GetUnsafeRecoveryCount() < successor.GetUnsafeRecoveryCount()
	// The clocks may be wrong, so a restart that the resumed log has missed counts as a later one. The
	// point at initialIndex is the parent's, which a child that has resumed without state lacks.
	hasUnknownRestart := logpb.LacksPointOf(successor.ResumedHistory, r.state.State.DescribeHistory(), initialIndex)
	return hasLaterCommit || isUndetectedOldDisk || hasUnknownRestart
}

// checkUnsafeRecovery replaces the replica if successor supersedes its log, and it has served since or leads.
func (r *replica) checkUnsafeRecovery(successor *api.Descriptor) {
	switch {
	case r.isRemoved || r.incoming.IsInstalling() || !r.isSupersededBy(successor) || r.hasDiverged():
	case r.hasServedAfter(successor):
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
