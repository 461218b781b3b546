package txn

import (
	"math"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
	"github.com/handoffdb/handoffdb/internal/txn/resolver"
)

// transactionView is all that the services can see of the transactions and their locks, or do to
// them. Each service declares the methods that it needs as its own interface.
type transactionView struct{ manager *Manager }

func (v transactionView) ListProposedPrepares() (records []*logpb.TransactionRecord) {
	for _, c := range v.manager.transactions.Members() {
		if c.state == stateCommitting && len(c.record.Participants) > 1 {
			records = append(records, &logpb.TransactionRecord{Id: c.ID[:], Participants: c.record.Participants})
		}
	}
	return records
}

func (v transactionView) HasOutcome(id api.TransactionID) bool {
	return v.manager.records.GetRecordedOutcome(id) != nil
}

func (v transactionView) GetOldestUnfinishedTime() int64 {
	startTime := int64(math.MaxInt64)
	for _, c := range v.manager.transactions.Members() {
		if c.hasRecord() {
			startTime = min(startTime, c.ID.StartTime())
		}
	}
	return startTime
}

func (v transactionView) AbortOpen()      { v.manager.abortOpenTransactions() }
func (v transactionView) DiscardForeign() { v.manager.discardForeignTransactions() }

func (v transactionView) IsPinPending(id uint64) bool { return v.manager.snapshots.IsPinPending(id) }
func (v transactionView) MayHavePin() bool            { return v.manager.snapshots.MayHavePin() }

func (v transactionView) MayWriteKey(key []byte) bool {
	return v.manager.locks.HasWriter(key, func(holder *lock.Owner[*transaction]) bool { return holder.Value.hasRecord() })
}

func (v transactionView) WaitForOutcome(id api.TransactionID, resume func()) {
	c := v.manager.transactionsByID[id]
	v.manager.expediteOutcome(c)
	c.snapshotWaiters = append(c.snapshotWaiters, resume)
}

func (v transactionView) RefuseIfBlocked(call Call, id api.TransactionID) (isRefused bool) {
	return v.manager.resolver.RefuseIfBlocked(call, &v.manager.transactionsByID[id].record)
}

func (v transactionView) MayBeBlocked() bool { return v.manager.resolver.HasSilentPartition() }

func (v transactionView) ListPrepared() (prepared []*resolver.Record) {
	for _, c := range v.manager.transactions.Members() {
		if c.IsPrepared() {
			prepared = append(prepared, &c.record)
		}
	}
	return prepared
}

func (v transactionView) LogOutcome(record *resolver.Record, outcome *api.Outcome) {
	v.manager.logOutcome(record.Owner.(*transaction), outcome)
}

func (v transactionView) ForceOutcomeOnLoop(id api.TransactionID) {
	for _, m := range v.manager.busyManagers.Members() {
		if c := m.transactionsByID[id]; c != nil && c.IsPrepared() && !m.leader.IsFrozen() {
			m.resolver.RefreshPrepared(&c.record, true)
		}
	}
}

func (v transactionView) HasLostLease(record *resolver.Record) bool {
	return v.manager.clients.hasLostLease(record.Owner.(*transaction))
}

func (v transactionView) FindPrepared(id api.TransactionID) *resolver.Record {
	if c := v.manager.transactionsByID[id]; c != nil && c.IsPrepared() {
		return &c.record
	}
	return nil
}
