package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// A resumption supersedes the log of every other replica, which then gets a snapshot. Old disks
// that do not know of it can continue that log, and their histories are not comparable with the new one.
//
// Invariant: a replica with a superseded log processes no message of the new log before it has
// the descriptor, and has tested it with hasServedAfter. It then neither leads nor campaigns.

// isSupersededBy reports whether the state precedes a resumption that partition follows.
func (r *replica) isSupersededBy(partition *api.Descriptor) bool {
	return r.state != nil && partition.GetResumptionCount() > r.descriptor.GetResumptionCount()
}

// hasDivergedState reports whether the state is that of a diverged log, even if a recovery has ended the divergence.
func (r *replica) hasDivergedState() bool {
	generation := r.log.DivergedGeneration
	return generation != 0 && generation/api.GenerationsPerResumption >= r.descriptor.GetResumptionCount()
}

// hasServedAfter reports whether the superseded log may have been continued after the resumption of successor.
func (r *replica) hasServedAfter(successor *api.Descriptor) bool {
	// The operator has accepted the loss of a diverged log, whose clock may be ahead.
	if r.hasDivergedState() {
		return false
	}
	hasLaterCommit := successor.ResumptionClock != 0 && r.state.State.Clock > successor.ResumptionClock
	// A learner is promoted only with the new state, so this disk is old, and no recovery has marked it.
	isUndetectedOldDisk := r.group.IsStarted() && successor.HasVoter(r.worker.nodeID) && r.recovery.newest.GetResumptionCount() < successor.GetResumptionCount()
	// The clocks may be wrong, so a restart that the resumed log has missed counts as a later one. The
	// point at initialIndex is the parent's, which a child that has resumed without state lacks.
	hasUnknownRestart := logpb.LacksPointOf(successor.ResumedHistory, r.state.State.DescribeHistory(), initialIndex)
	return hasLaterCommit || isUndetectedOldDisk || hasUnknownRestart
}

// checkResumption replaces the replica if successor supersedes its log, and it has served since or leads.
func (r *replica) checkResumption(successor *api.Descriptor) {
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
	if r.state == nil || generation/api.GenerationsPerResumption <= r.descriptor.GetResumptionCount() {
		return true
	}
	// Gossip brings the descriptor, and the sender repeats its message.
	newest := r.getNewestDescriptor()
	if newest.Generation < generation {
		return false
	}
	r.checkResumption(newest)
	return !r.isRemoved
}
