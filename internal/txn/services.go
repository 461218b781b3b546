package txn

import (
	"math"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/requests"
	"github.com/handoffdb/handoffdb/internal/txn/cleanup"
	"github.com/handoffdb/handoffdb/internal/txn/cut"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
	"github.com/handoffdb/handoffdb/internal/txn/purge"
	"github.com/handoffdb/handoffdb/internal/txn/records"
	"github.com/handoffdb/handoffdb/internal/txn/resolver"
	"github.com/handoffdb/handoffdb/internal/txn/restore"
	"github.com/handoffdb/handoffdb/internal/txn/retention"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/txn/snapshot"
)

// startServices creates the services of a leadership. A new one is added to m.services, and to
// m.handlers if it executes requests.
func (m *Manager) startServices(replica Replica) {
	m.leader = service.NewLeadership(&m.Environment, m.partition, replica, m.runWoken)
	m.peers, m.cluster, m.queues.load = replica, replica, replica
	leader, view := &m.leader, transactionView{m}
	waitingReads := service.NewWaitingReads(leader)

	m.records = records.NewView(leader, replica)
	m.resolver = resolver.NewService(leader, replica, replica, view, &m.resolverLimits)
	m.cuts = cut.NewService(leader, replica, replica, view, &m.CutGroups)
	m.restore = restore.NewService(leader, view, func(writes []*api.Mutation) *api.Response { return m.disk.checkDiskSpace(nil, writes) })
	m.cleanup = cleanup.NewService(leader, view, m.cuts.ForgetUnpinned, &m.cleaners)
	m.snapshots = snapshot.NewService(leader, snapshot.Dependencies{
		Peers: replica, Cluster: replica, Prepared: view, Cuts: m.cuts, Cleaner: m.cleanup, RestoreLock: m.restore,
		WaitingReads: waitingReads, Unpins: &m.unpins,
	})

	m.clients = clientMonitor{leader: leader, nodeInputLag: m.InputLag, startTime: m.Loop.Now()}
	m.disk = diskGate{leader: leader, load: replica}
	m.exporter = exporter{leader: leader, transactions: &m.transactions, transactionsByID: m.transactionsByID, clients: &m.clients}
	m.wounder = wounder{leader: leader, locks: m.locks, peers: replica, clients: &m.clients, resolver: m.resolver, cuts: m.cuts, abort: m.abort}
	m.reader = reader{leader: leader, locks: m.locks, calls: m, waitingReads: waitingReads, records: m.records, resolver: m.resolver, restore: m.restore}

	m.handlers = [requests.HandlerCount]func(Call){
		requests.HandlerTransactions: m.handleTransactionCall,
		requests.HandlerReads:        m.reader.handleRead,
		requests.HandlerSnapshots:    m.snapshots.HandleCall,
		requests.HandlerCuts:         m.cuts.HandleCall,
		requests.HandlerRestore:      m.restore.HandleCall,
		requests.HandlerResolver:     m.resolver.HandleCall,
	}
	m.services = []service.Service{
		retention.NewService(leader, view, func() *purge.Summary { return m.PurgeSummary }),
		m.cuts, m.snapshots, m.restore, m.cleanup,
	}
}

// DelaysSwitch reports whether a switch that began at startTime should wait for an earlier cut.
func (m *Manager) DelaysSwitch(startTime time.Duration) bool { return m.cuts.DelaysSwitch(startTime) }

// ListSilentPartitions calls that of resolver.Service.
func (m *Manager) ListSilentPartitions() []uint64 { return m.resolver.ListSilentPartitions() }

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

func (v transactionView) HasPendingPin() bool { return v.manager.snapshots.HasPendingPin() }
func (v transactionView) MayHavePin() bool    { return v.manager.snapshots.MayHavePin() }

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
			m.resolver.ResolvePrepared(&c.record, true)
		}
	}
}

func (v transactionView) IsAbandoned(record *resolver.Record, age time.Duration) bool {
	return v.manager.clients.isAbandoned(record.Owner.(*transaction), age)
}
