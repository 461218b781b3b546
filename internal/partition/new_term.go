package partition

import (
	"slices"
	"time"
)

// maxTermDelay bounds how long a new term waits for the entry that consumes a handoff, in
// case that entry cannot commit without the follower that needs the term.
const maxTermDelay = time.Second

// excludeFollower records that nodeID cannot follow this term, because it has lost entries or
// is in a newer term.
func (l *leader) excludeFollower(nodeID uint64) {
	if !slices.Contains(l.termWaiterIDs, nodeID) {
		l.termWaiterIDs = append(l.termWaiterIDs, nodeID)
	}
}

// CanCommitInTerm reports whether a majority is reachable and needs no new term.
func (l *leader) CanCommitInTerm() bool {
	return l.replica.descriptor.HasQuorum(func(id uint64) bool {
		return l.worker.view[id].IsReachable && id != l.excludedID && !slices.Contains(l.termWaiterIDs, id)
	})
}

// isConsumingHandoff reports whether a new term may lose the open transactions, which
// this leader will soon serve. The log then has the entry that consumes their handoff.
func (l *leader) isConsumingHandoff() bool {
	isUnapplied := l.manager == nil || l.split != nil && l.split.isProposed
	isCommitted := l.manager == nil && l.replica.log.GetTerm(l.replica.log.Commit) == l.term
	return l.importing != nil || isCommitted || isUnapplied && l.worker.loop.Now() < l.consumptionTime+maxTermDelay && l.CanCommitInTerm()
}

// startTermAfter hands the transactions off to this node's own leadership after term, which
// must exceed the current one. It may do nothing yet, so the follower that needs the term
// must repeat its message.
func (l *leader) startTermAfter(term uint64) {
	s, canCommit := &l.switcher, l.CanCommitInTerm()
	switch {
	case l.isConsumingHandoff():
	case canCommit && s.IsTransferring() && s.HasStartedHandoff() && !slices.ContainsFunc(l.termWaiterIDs, s.IsTarget):
		// The switch ends with a new term too.
	case l.manager == nil || s.IsSealed() && s.IsTransferring():
		if l.replica.processReady(); l.session != 0 {
			l.CampaignFromTerm(term)
		}
	default:
		s.SwitchToOwnTerm(term, canCommit)
	}
	l.replica.processReady()
}
