package txn

import (
	"cmp"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// minListedIdleTime is the idle time from which a lock holder is listed without a waiter.
const minListedIdleTime = time.Second

func (m *Manager) describeTransaction(c *transaction) *api.TransactionInfo {
	t, now := &c.timeline, m.Loop.Now()
	info := &api.TransactionInfo{
		Id: m.listID(c), PartitionId: m.id, State: c.getStateName(), Client: cmp.Or(t.describeClient(), m.Leases.GetClientName(c.leaseKey)),
		LockCount: uint32(c.GetLockCount()), WriteBytes: uint64(c.writes.GetBytes() + c.spilledBytes),
	}
	switch duration := (now - t.phaseStartTime).Microseconds(); t.phase {
	case phaseLockWait:
		info.AwaitedKey, info.WaitUs = t.details.awaitedKey, duration
	case phaseIdle:
		info.IdleUs = duration
	}
	if t.hasBlocked() {
		info.BlockedCount, info.BlockedKey, info.BlockingUs = t.details.blockedCount, t.details.blockedKey, (now - t.details.firstBlockTime).Microseconds()
	}
	for _, blocker := range m.phases.listBlockers(c) {
		info.BlockerIds = append(info.BlockerIds, m.listID(blocker))
	}
	return info
}

// listID returns the ID of c for a listing, and makes a read-only commit record its outcome.
func (m *Manager) listID(c *transaction) []byte {
	if !c.isIDListed && !m.leader.IsFrozen() && c.writes.GetBytes()+c.spilledBytes == 0 {
		c.isIDListed = true
		m.recordChange(c)
	}
	return c.ID[:]
}

func (t *timeline) hasBlocked() bool { return t.details != nil && t.details.blockedCount > 0 }

// rankedTransactions keeps the transactions that entered their phase first, in that order.
type rankedTransactions []managedTransaction

type managedTransaction struct {
	*transaction
	manager *Manager
}

func (r *rankedTransactions) addTransaction(added managedTransaction, limit int) {
	index, _ := slices.BinarySearchFunc(*r, added, func(a, b managedTransaction) int {
		return cmp.Or(cmp.Compare(a.timeline.phaseStartTime, b.timeline.phaseStartTime), -1)
	})
	if index < limit {
		*r = slices.Insert((*r)[:min(len(*r), limit-1)], index, added)
	}
}

// CollectDiagnostics describes the waits and slow transactions of the loop, whose serving
// leaders have managers. It visits each context once.
func (r *Resources) CollectDiagnostics(managers []*Manager, limit int) *api.Diagnostics {
	now := r.Loop.Now()
	// Many idle transactions must not displace the few that others have waited for.
	var waiters, blockingHolders, otherHolders rankedTransactions
	for _, m := range managers {
		m.queues.flushContention()
		for _, c := range m.transactions.Members() {
			switch t := &c.timeline; {
			case t.phase == phaseLockWait:
				waiters.addTransaction(managedTransaction{c, m}, limit)
			case t.phase != phaseIdle || now-t.phaseStartTime < minListedIdleTime || c.GetLockCount()+c.spilledBytes == 0:
			case t.hasBlocked():
				blockingHolders.addTransaction(managedTransaction{c, m}, limit)
			default:
				otherHolders.addTransaction(managedTransaction{c, m}, limit)
			}
		}
	}
	diagnostics := &api.Diagnostics{
		ContendedKeys: r.contendedKeys.listLongestWaits(limit, now), SlowTransactions: r.slowLog.listLatest(limit, now), MemoryFull: r.IsMemoryFull(),
	}
	holders := slices.Concat(blockingHolders, otherHolders)
	holders = holders[:min(limit, len(holders))]
	for _, waiter := range waiters {
		diagnostics.Waiters = append(diagnostics.Waiters, waiter.manager.describeTransaction(waiter.transaction))
		if blockers := waiter.manager.phases.listBlockers(waiter.transaction); len(blockers) > 0 {
			if holder := (managedTransaction{blockers[0], waiter.manager}); !slices.Contains(holders, holder) {
				holders = append(holders, holder)
			}
		}
	}
	for _, holder := range holders {
		diagnostics.Holders = append(diagnostics.Holders, holder.manager.describeTransaction(holder.transaction))
	}
	return diagnostics
}

func (m *Manager) handleListTransactions(call Call, list *api.ListTransactions) {
	transactions := slices.DeleteFunc(slices.Clone(m.transactions.Members()), func(c *transaction) bool { return c.state == stateAborted })
	slices.SortFunc(transactions, func(a, b *transaction) int { return slices.Compare(a.ID[:], b.ID[:]) })
	limit := api.MaxPageRows
	if list.Limit > 0 {
		limit = min(limit, int(list.Limit))
	}
	response := &api.Response{}
	for _, c := range transactions[:min(limit, len(transactions))] {
		response.Transactions = append(response.Transactions, m.describeTransaction(c))
	}
	call.Respond(response)
}
