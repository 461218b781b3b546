package partition

import (
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// One of five voters can recover without asking the leader or a candidate (package rejoin).
//
// Invariant: no quorum consists of a voter's vote or acknowledgement from before one of its recoveries,
// and of a replica that knew of that recovery. See model/quorum_counts.pml.

// recoveryCountState is a replica's part in that invariant.
type recoveryCountState struct {
	// isRequested is set if the last message of a leader or a candidate had recovery counts.
	isRequested bool
	// abandonedTerm is the last term in which the replica may have counted a forgotten vote.
	abandonedTerm uint64
}

// addRecoveryCounts completes the envelope of message, if its receiver may need the counts.
func (r *replica) addRecoveryCounts(message consensus.Message, envelope *peerpb.RaftMessage) {
	if r.descriptor.NeedsRecoveryCounts() || r.recoveryCounts.isRequested && message.IsResponse() {
		envelope.HasRecoveryCounts, envelope.Progress = true, r.log.Progress
	}
}

// checkRecoveryCounts adopts the counts of envelope, and reports whether the replica may process message.
func (r *replica) checkRecoveryCounts(fromNodeID uint64, message consensus.Message, envelope *peerpb.RaftMessage) bool {
	if !message.IsResponse() {
		r.recoveryCounts.isRequested = envelope.HasRecoveryCounts
	}
	if !envelope.HasRecoveryCounts && !r.descriptor.NeedsRecoveryCounts() {
		return true
	}
	counts := raftlog.ProgressTable(envelope.Progress)
	if counts.FindEntry(r.worker.nodeID).GetRecoveryCount() > r.log.RecoveryCount {
		// Only the omitted voter knew of an interrupted recovery on another disk. The others would ignore this replica.
		r.repeatRecovery()
		return false
	}
	for _, entry := range counts {
		if entry.NodeId != r.worker.nodeID && entry.RecoveryCount > r.getRecoveryCount(entry.NodeId) {
			r.discardVotesAndConfirmations()
			r.discardAcknowledgements(entry.NodeId)
		}
	}
	if r.isPaused() {
		return false
	}
	r.rejoin.MergeProgress(counts)
	isCurrent := envelope.HasRecoveryCounts && counts.FindEntry(fromNodeID).GetRecoveryCount() >= r.getRecoveryCount(fromNodeID)
	return isCurrent || !message.IsResponse()
}

func (r *replica) getRecoveryCount(nodeID uint64) uint64 {
	return r.log.Progress.FindEntry(nodeID).GetRecoveryCount()
}

// discardVotesAndConfirmations discards those of all voters, since Raft cannot take back a single one.
func (r *replica) discardVotesAndConfirmations() {
	r.recoveryCounts.abandonedTerm = r.log.Term
	if r.leader != nil {
		r.leader.confirmations.RestartRounds()
		r.markDirty()
	}
}

// discardAcknowledgements ends the term of a leader that counts nodeID for an uncommitted entry.
// A handoff is impossible, since its commit could rest on that acknowledgement.
func (r *replica) discardAcknowledgements(nodeID uint64) {
	if r.processReady(); r.leader != nil && r.group.GetMatchIndex(nodeID) > r.log.Commit {
		r.leader.CampaignFromTerm(r.log.Term + 1)
		r.processReady()
	}
}
