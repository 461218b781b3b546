package partition

import (
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// Propose implements service.Proposer.
func (l *leader) Propose(command *logpb.Command, applied func(storage.Effects)) {
	l.proposals.AddCommand(command, applied)
	l.worker.activateReplica(l.replica)
}

// ExpediteProposals implements service.Proposer.
func (l *leader) ExpediteProposals() { l.proposals.ExpediteBatch() }

// DeferProposal implements service.Proposer.
func (l *leader) DeferProposal() (isDeferred bool) { return l.proposals.DeferProposal() }

// ConfirmLeadership implements service.Proposer.
func (l *leader) ConfirmLeadership(confirmed func()) {
	l.confirmations.AddCallback(confirmed)
	l.replica.markDirty()
}

// submitProposals passes the latest proposals and confirmation round to Raft. If
// Raft has just stepped down it drops them, and its next output closes the leader.
func (l *leader) submitProposals() {
	r := l.replica
	if isUrgent := l.switcher.IsActive() || l.split != nil || l.isChangingMembership; l.proposals.IsBatchDue(isUrgent) {
		if err := l.proposals.SubmitBatch(r.log.GetBytesAfter(r.getAppliedIndex()), r.group.ProposeBatch); err != nil {
			l.forceElection()
		}
	}
	if round, isStarted := l.confirmations.StartRound(); isStarted {
		l.requestHeartbeats()
		r.group.ConfirmLeadership(round)
	}
}
