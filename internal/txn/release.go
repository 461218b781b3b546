package txn

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

const (
	// coordinatorQueryInterval is how long a holder is idle before its home is queried, and
	// the time between such queries. A transaction that makes progress causes none.
	coordinatorQueryInterval = time.Second
	// maxCoordinatorQueryCount bounds the queries for live holders of one waiter per service.RetryInterval.
	maxCoordinatorQueryCount = 16
)

// releaseTransaction ends the context, if any, of a transaction that is reported as aborted.
func (m *Manager) releaseTransaction(id api.TransactionID, reported *api.Outcome) {
	switch c := m.transactionsByID[id]; {
	case c == nil:
		m.markEnded(id)
	case c.state == statePrepared, c.state == stateCommitting:
		m.resolver.RecordAbortReport(&c.record, reported)
	case c.state == stateOpen || c.state == stateAborted:
		if c.state == stateOpen {
			m.abort(c, api.AbortCause_ABORT_CAUSE_ROLLBACK)
		}
		if c.state == stateAborted {
			m.discardTransaction(c)
		}
	}
}

// handleRelease answers once no later leader can have one of the contexts. Only a handoff
// that this Manager seals could restore an open one, and that includes its removal. A
// deposed leader lacks the contexts of its successor, so it must not answer.
func (m *Manager) handleRelease(call Call, release *api.Release) {
	if m.leader.RejectIfSplit(call) {
		return
	}
	outcome, hasProposal := api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_ROLLBACK), false
	for index, encodedID := range slices.Concat(release.TransactionIds, release.FencedIds) {
		id := api.TransactionID(encodedID)
		reported := api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_ROLLBACK)
		if index < len(release.AbortReceipts) {
			reported.AbortReceipt = release.AbortReceipts[index]
		}
		m.releaseTransaction(id, reported)
		if index >= len(release.TransactionIds) {
			m.refuseLateStatements(id, outcome)
		}
		hasProposal = hasProposal || m.transactionsByID[id] != nil
	}
	acknowledge := func() { call.Respond(&api.Response{}) }
	if hasProposal {
		// An empty entry is applied after the outcomes.
		m.leader.Propose(&logpb.Command{}, func(storage.Effects) { acknowledge() })
	} else {
		m.leader.ConfirmLeadership(acknowledge)
	}
}

// refuseLateStatements logs outcome for a transaction without a context or record.
// Unlike Manager.ended, that lasts for the retention and reaches later leaders.
func (m *Manager) refuseLateStatements(id api.TransactionID, outcome *api.Outcome) {
	if m.transactionsByID[id] != nil {
		return
	}
	if id.StartTime() >= m.partition.State.ExpiryTimestamp && m.partition.Outcomes.Get(id) == nil {
		c := m.addTransaction(id, 0)
		// The abort of an actual context is already counted.
		c.setState(stateAborted)
		m.logOutcome(c, outcome)
	}
}

// queryCoordinators aborts those of holders whose home partition has ended them. A status query or a
// gateway's rollback aborts without knowing all participants. An open context is no part
// of a commit either, so that of a committed transaction is from a late statement.
func (m *Manager) queryCoordinators(waiter *transaction, holders []*transaction) {
	for range min(len(holders), maxCoordinatorQueryCount) {
		m.queryNextCoordinator(waiter, &holders)
	}
}

// queryNextCoordinator removes holders up to the first whose query is due. An answer that
// ends that one starts the next query, which may be for the next key of waiter.
func (m *Manager) queryNextCoordinator(waiter *transaction, holders *[]*transaction) {
	for now := m.Loop.Now(); len(*holders) > 0; {
		c := (*holders)[0]
		*holders = (*holders)[1:]
		isIdle := c.state == stateOpen && now-c.activityTime >= coordinatorQueryInterval
		if !isIdle || now < c.coordinatorQueryTime || c.ID.HomePartitionID() == m.id {
			continue
		}
		c.coordinatorQueryTime = now + coordinatorQueryInterval
		request := &api.Request{Body: &api.Request_Status{Status: &api.Status{TransactionId: c.ID[:]}}}
		m.peers.CallPartition(c.ID.HomePartitionID(), request, func(response *api.Response) {
			hasEnded := response.Outcome.IsFinal() || response.Outcome.GetState() == api.TransactionState_TRANSACTION_STATE_EXPIRED
			if !m.leader.IsFrozen() && c.state == stateOpen && hasEnded {
				m.abort(c, api.AbortCause_ABORT_CAUSE_SETTLED)
				m.queryNextCoordinator(waiter, holders)
				m.runWoken()
				if len(*holders) == 0 && !m.leader.IsFrozen() && waiter.IsWaiting() && !waiter.GetAwaitedLock().IsRange {
					m.queryCoordinators(waiter, m.listWoundCandidates(waiter))
				}
			}
		})
		return
	}
}
