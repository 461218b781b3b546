package txn

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/requests"
	"github.com/handoffdb/handoffdb/internal/txn/cleanup"
	"github.com/handoffdb/handoffdb/internal/txn/cut"
	"github.com/handoffdb/handoffdb/internal/txn/feed"
	"github.com/handoffdb/handoffdb/internal/txn/purge"
	"github.com/handoffdb/handoffdb/internal/txn/records"
	"github.com/handoffdb/handoffdb/internal/txn/resolver"
	"github.com/handoffdb/handoffdb/internal/txn/restore"
	"github.com/handoffdb/handoffdb/internal/txn/retention"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/txn/snapshot"
	"github.com/handoffdb/handoffdb/internal/txn/snapshotcatalog"
)

// startServices creates the services of a leadership. A new one is added to m.services, and to
// m.handlers if it executes requests.
func (m *Manager) startServices(replica Replica) {
	m.leader = service.NewLeadership(&m.Environment, m.partition, replica, m.runWoken)
	m.peers, m.cluster, m.queues.load = replica, replica, replica
	leader, view := &m.leader, transactionView{m}
	waitingReads := service.NewWaitingReads(leader)

	m.records = records.NewView(leader)
	m.resolver = resolver.NewService(leader, replica, replica, view, &m.resolverLimits)
	m.cuts = cut.NewService(leader, replica, replica, view, &m.CutGroups)
	m.restore = restore.NewService(leader, view, func(writes []*api.Mutation) *api.Response { return m.disk.checkDiskSpace(nil, writes) })
	m.cleanup = cleanup.NewService(leader, view, m.cuts.ForgetUnpinned, &m.cleaners)
	m.snapshots = snapshot.NewService(leader, snapshot.Dependencies{
		Peers: replica, Cluster: replica, Prepared: view, Cuts: m.cuts, Cleaner: m.cleanup, RestoreLock: m.restore,
		WaitingReads: waitingReads, Unpins: &m.unpins, IsDiskFull: m.disk.hasLastingShortage,
	})

	m.disk = diskGate{leader: leader, load: replica}
	m.exporter = exporter{leader: leader, transactions: &m.transactions, transactionsByID: m.transactionsByID, clients: &m.clients}
	m.wounder = wounder{leader: leader, locks: m.locks, peers: replica, clients: &m.clients, resolver: m.resolver, cuts: m.cuts, abort: m.abort, refuseWaiter: m.refuseWaiter}
	m.reader = reader{leader: leader, locks: m.locks, calls: m, waitingReads: waitingReads, records: m.records, resolver: m.resolver, restore: m.restore}

	m.feeds = feed.NewService(leader, feed.Dependencies{
		Restarts: replica, Cluster: replica, Registry: &m.Feeds, LimitTimestamp: m.snapshots.LimitTimestamp, IsDiskFull: m.disk.hasLastingShortage,
	})

	m.handlers = [requests.HandlerCount]func(Call){
		requests.HandlerTransactions:    m.handleTransactionCall,
		requests.HandlerReads:           m.reader.handleRead,
		requests.HandlerSnapshots:       m.snapshots.HandleCall,
		requests.HandlerSnapshotCatalog: snapshotcatalog.NewService(leader, replica).HandleCall,
		requests.HandlerCuts:            m.cuts.HandleCall,
		requests.HandlerFeeds:           m.feeds.HandleCall,
		requests.HandlerRestore:         m.restore.HandleCall,
		requests.HandlerResolver:        m.resolver.HandleCall,
	}
	m.services = []service.Service{
		retention.NewService(leader, view, func() *purge.Summary { return m.PurgeSummary }),
		m.cuts, m.snapshots, m.restore, m.cleanup, m.feeds,
	}
}

// DelaysSwitch reports whether a switch that began at startTime should wait for an earlier cut.
func (m *Manager) DelaysSwitch(startTime time.Duration) bool { return m.cuts.DelaysSwitch(startTime) }

// ListSilentPartitions calls that of resolver.Service.
func (m *Manager) ListSilentPartitions() []uint64 { return m.resolver.ListSilentPartitions() }
