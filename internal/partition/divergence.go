package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// Voters that restart from old disks serve if no running node has evidence against them. Their
// log then diverges from that of an absent replica, which Raft cannot detect, since both may use
// the same terms. The first leader after a restart therefore logs an logpb.HistoryPoint, and
// messages carry their sender's logpb.History.
//
// Invariant: a replica that knows of a divergence keeps its state and stays out of Raft, also
// across restarts, until an operator resumes the partition. Its probes stop the other replicas.

// termLeader identifies a leader. Diverged logs can have two in one term.
type termLeader struct{ term, nodeID uint64 }

// hasDiverged reports whether the replica is stopped for a divergence that no unsafe recovery has ended.
func (r *replica) hasDiverged() bool { return r.isCurrentDivergence(r.log.DivergedGeneration) }

func (r *replica) isCurrentDivergence(generation uint64) bool {
	return generation != 0 && generation/api.GenerationsPerUnsafeRecovery >= r.getNewestDescriptor().GetUnsafeRecoveryCount()
}

// describeHistory returns nil if the replica has nothing to compare.
func (r *replica) describeHistory() *logpb.History {
	switch {
	case r.hasDiverged():
		return &logpb.History{Generation: r.log.DivergedGeneration, HasDiverged: true}
	case r.state == nil:
		return nil
	}
	return r.state.State.DescribeHistory()
}

// checkHistory reports whether the replica may process a message of peerID with history, which
// may be nil. Otherwise r may have been replaced.
func (r *replica) checkHistory(peerID uint64, history *logpb.History) bool {
	if history == nil || r.hasDiverged() {
		return true
	}
	if !history.HasDiverged && !r.checkSenderGeneration(history.Generation) {
		return false
	}
	hasConflict := history.HasDiverged || r.state != nil && r.state.State.ConflictsWith(history)
	if !hasConflict || !r.isCurrentDivergence(history.Generation) {
		return true
	}
	if !r.incoming.IsInstalling() {
		// No descriptor on this node need list peerID.
		r.stopForDivergence(history.Generation).sendRecoveryProbe(peerID)
	}
	return false
}

// needsHistory is false between voters, which were compared in a recovery or before a promotion.
func (r *replica) needsHistory(message consensus.Message) bool {
	switch message.GetKind() {
	case consensus.KindAppend, consensus.KindHeartbeat:
		if r.leader != nil {
			return !r.descriptor.HasVoter(message.GetTo()) || r.leader.getFollower(message.GetTo()).IsRecovering()
		}
	case consensus.KindAppendResponse, consensus.KindHeartbeatResponse:
		return !r.mark.omitsHistory
	case consensus.KindPreVote, consensus.KindVote:
		return !message.IsTransferVote()
	}
	return false
}

// checkRaftHistory is checkHistory for a Raft message. A leader that omits history may be a voter
// only in a diverged log. A probe makes it send one.
func (r *replica) checkRaftHistory(peerID uint64, message consensus.Message, history *logpb.History) bool {
	// A resumed log starts at the term that equals its generation.
	if !r.checkSenderGeneration(message.GetTerm() - message.GetTerm()%api.GenerationsPerUnsafeRecovery) {
		return false
	}
	if kind := message.GetKind(); (kind == consensus.KindAppend || kind == consensus.KindHeartbeat) && message.GetTerm() >= r.log.Term {
		sender := termLeader{message.GetTerm(), peerID}
		isCompared := r.descriptor.HasVoter(peerID) || sender == r.mark.comparedLeader
		if history == nil && !isCompared {
			r.sendRecoveryProbe(peerID)
			return false
		}
		r.mark.comparedLeader, r.mark.omitsHistory = sender, history == nil
	}
	return r.checkHistory(peerID, history)
}

// stopForDivergence replaces the replica by one whose recovery is blocked. generation is that of the other log.
func (r *replica) stopForDivergence(generation uint64) (stopped *replica) {
	r.worker.replicaStore.Logger.Error("replicas hold different commits, since voters have served from old disks; the partition stops until \"handoffdb partition recover\"",
		"partition_id", r.id, "applied_index", r.getAppliedIndex())
	stopped = r.reopenReplica()
	stopped.log.DivergedGeneration = max(generation, r.getNewestDescriptor().Generation)
	stopped.writeMark(true)
	stopped.startRecovery()
	return stopped
}

// proposeHistoryPoint must precede the other proposals of a term.
func (l *leader) proposeHistoryPoint() {
	if l.replica.recovery.needsHistoryPoint {
		command := &logpb.Command{Body: &logpb.Command_HistoryNonce{HistoryNonce: l.replica.recovery.nonce}}
		l.Propose(command, func(storage.Effects) { l.replica.recovery.needsHistoryPoint = false })
	}
}

// checkNewestDescriptor stops a leader whose log lacks a committed descriptor, which any node may
// have passed on. The confirmation excludes that a later leader has committed it.
func (l *leader) checkNewestDescriptor() {
	generation := l.replica.getNewestDescriptor().Generation
	if generation == l.replica.descriptor.Generation || !l.canChangeMembership() {
		return
	}
	l.ConfirmLeadership(func() {
		// The confirmation runs within processReady.
		l.worker.loop.Post(func() {
			if !l.replica.isPaused() && generation/api.GenerationsPerUnsafeRecovery == l.replica.descriptor.GetUnsafeRecoveryCount() {
				l.replica.stopForDivergence(generation)
			}
		})
	})
}
