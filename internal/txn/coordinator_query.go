package txn

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// coordinatorQueryInterval is how long a holder is idle before its coordinator is queried, and
	// the time between such queries. A transaction that makes progress causes none.
	coordinatorQueryInterval = time.Second
	// detachedQueryDelay replaces that idle time for a holder with a detached statement. A paused gateway
	// may send the statement after its caller has seen the abort elsewhere, so that no client releases it.
	detachedQueryDelay = 100 * time.Millisecond
	// maxCoordinatorQueryCount bounds the queries for live holders of one waiter per service.RetryInterval.
	maxCoordinatorQueryCount = 16
)

// queryCoordinators aborts those of holders whose coordinator has ended them. A status query or a
// gateway's rollback aborts without knowing all participants. An open transaction is no part
// of a commit either, so that of a committed transaction is from a late statement.
func (w *wounder) queryCoordinators(waiter *transaction, holders []*transaction) {
	for range min(len(holders), maxCoordinatorQueryCount) {
		w.queryNextCoordinator(waiter, &holders)
	}
}

// queryNextCoordinator removes holders up to the first whose query is due. An answer that
// ends that one starts the next query, which may be for the next key of waiter.
func (w *wounder) queryNextCoordinator(waiter *transaction, holders *[]*transaction) {
	for now := w.leader.Loop.Now(); len(*holders) > 0; {
		c := (*holders)[0]
		*holders = (*holders)[1:]
		isIdle := c.state == stateOpen && w.clients.getTime()-c.activityTime >= c.getCoordinatorQueryDelay()
		if !isIdle || now < c.coordinatorQueryTime || c.ID.HomePartitionID() == w.leader.PartitionID {
			continue
		}
		c.coordinatorQueryTime = now + coordinatorQueryInterval
		// A prepared coordinator needs no round for this query, since it announces the outcome that it finds.
		request := &api.Request{Body: &api.Request_Status{Status: &api.Status{TransactionId: c.ID[:], OwnRecord: true}}}
		w.peers.CallPartition(c.ID.HomePartitionID(), request, func(response *api.Response) {
			hasEnded := response.Outcome.IsFinal() || response.Outcome.GetState() == api.TransactionState_TRANSACTION_STATE_EXPIRED
			if !w.leader.IsFrozen() && c.state == stateOpen && hasEnded {
				w.abort(c, api.AbortCause_ABORT_CAUSE_SETTLED)
				w.queryNextCoordinator(waiter, holders)
				w.leader.RunWoken()
				if len(*holders) == 0 && !w.leader.IsFrozen() && waiter.IsWaiting() && !waiter.GetAwaitedLock().IsRange {
					w.queryCoordinators(waiter, w.listWoundCandidates(waiter))
				}
			}
		})
		return
	}
}

// getCoordinatorQueryDelay returns how long c must be idle before its coordinator is queried.
func (c *transaction) getCoordinatorQueryDelay() time.Duration {
	if c.sequence>>api.StatementNumberShift != 0 {
		return detachedQueryDelay
	}
	return coordinatorQueryInterval
}
