package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// checkHistory reports whether the replica may process a message of peerID with history, which
// may be nil. Otherwise r may have been replaced.
func (r *replica) checkHistory(peerID uint64, history *logpb.History) bool {
	if history == nil || r.rejoin.HasDiverged() {
		return true
	}
	if !history.HasDiverged && !r.checkSenderGeneration(history.Generation) {
		return false
	}
	if !r.rejoin.HasConflictWith(history) {
		return true
	}
	if !r.incoming.IsInstalling() {
		// No descriptor on this node need list peerID.
		r.stopForDivergence(history.Generation).rejoin.SendProbe(peerID)
	}
	return false
}

// needsHistory is false between voters, which were compared in a recovery or before a promotion. A recovery
// may have omitted one of five voters, so a leader of those compares each until its first acknowledgement.
func (r *replica) needsHistory(message consensus.Message) bool {
	switch message.GetKind() {
	case consensus.KindAppend, consensus.KindHeartbeat:
		if r.leader != nil {
			return !r.descriptor.HasVoter(message.GetTo()) || r.leader.getFollower(message.GetTo()).IsRecovering() ||
				r.descriptor.NeedsRecoveryCounts() && r.group.GetMatchIndex(message.GetTo()) == 0
		}
	case consensus.KindAppendResponse, consensus.KindHeartbeatResponse:
		return r.rejoin.MustAnswerWithHistory()
	case consensus.KindPreVote, consensus.KindVote:
		return !message.IsTransferVote()
	}
	return false
}

// checkRaftHistory is checkHistory for a Raft message.
func (r *replica) checkRaftHistory(peerID uint64, message consensus.Message, history *logpb.History) bool {
	// A resumed log starts at the term that equals its generation.
	if !r.checkSenderGeneration(message.GetTerm() - message.GetTerm()%api.GenerationsPerUnsafeRecovery) {
		return false
	}
	if !r.rejoin.CheckLeader(peerID, message, history) || !r.checkHistory(peerID, history) {
		return false
	}
	if r.group.ContradictsCommittedEntry(message) {
		r.stopForDivergence(r.descriptor.Generation).rejoin.SendProbe(peerID)
		return false
	}
	return true
}

// stopForDivergence replaces the replica by one whose recovery is blocked. generation is that of the other log.
func (r *replica) stopForDivergence(generation uint64) (stopped *replica) {
	r.worker.replicaStore.Logger.Error("replicas hold different commits, since voters have served from old disks; the partition stops until \"handoffdb partition recover\"",
		"partition_id", r.id, "applied_index", r.getAppliedIndex())
	stopped = r.reopenReplica()
	stopped.rejoin.RecordDivergence(generation)
	stopped.startRecovery()
	return stopped
}

// proposeHistoryPoint must precede the other proposals of a term.
func (l *leader) proposeHistoryPoint() {
	if l.replica.rejoin.NeedsHistoryPoint() || l.replica.rejoin.MayRepeatTerm() {
		l.Propose(l.replica.rejoin.NewHistoryPoint(), func(storage.Effects) { l.replica.rejoin.RecordHistoryPoint() })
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
