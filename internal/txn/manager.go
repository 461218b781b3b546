package txn

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/requests"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/cleanup"
	"github.com/handoffdb/handoffdb/internal/txn/cut"
	"github.com/handoffdb/handoffdb/internal/txn/feed"
	"github.com/handoffdb/handoffdb/internal/txn/lease"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
	"github.com/handoffdb/handoffdb/internal/txn/purge"
	"github.com/handoffdb/handoffdb/internal/txn/records"
	"github.com/handoffdb/handoffdb/internal/txn/resolver"
	"github.com/handoffdb/handoffdb/internal/txn/restore"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/txn/snapshot"
	"github.com/handoffdb/handoffdb/internal/util/indexset"
)

// Resources are shared by the Managers of one event loop.
type Resources struct {
	service.Environment
	// PurgeSummary is the node's latest, or nil.
	PurgeSummary *purge.Summary
	// Leases is shared by all loops of the node.
	Leases *lease.Table
	// CutGroups executes the steps of cuts that address the loop.
	CutGroups cut.Groups
	// Feeds lets one read of changes cover all leaders of the loop.
	Feeds feed.Registry

	contendedKeys  contendedKeys
	turnBaseline   turnBaseline
	slowLog        slowLog
	recordBudgets  recordBudgets
	unpins         snapshot.UnpinQueue
	cleaners       cleanup.Registry
	resolverLimits resolver.Limits
	// Large commits have a scheduled callback for each of pendingSteps, and an element
	// of reads for each of pendingLoads.
	pendingSteps ageQueue[func()]
	pendingLoads ageQueue[service.BackgroundRead]
	// nextOutcomeTime is when the next paced outcome may be logged.
	nextOutcomeTime time.Duration
	// busyManagers holds the open Managers that have transactions.
	busyManagers indexset.Set[*Manager]
}

// Manager holds the transactions of one partition's leader.
type Manager struct {
	indexset.Link
	*Resources
	// leader has no Proposer before Start.
	leader    service.Leadership
	partition *storage.Partition
	id        uint64
	locks     *lock.Table[*transaction]

	transactionsByID map[api.TransactionID]*transaction
	transactions     transactionSet
	// This Manager's share of the loop's memory is ownBytes for its transactions, and retainedBytes for their addedRows.
	ownBytes, retainedBytes int
	// lastEpoch starts at a random number, so no two contexts of a transaction
	// have the same epoch, whichever leader or half of a split created them.
	lastEpoch uint64
	// isMarkerPending holds the transactions whose statement marker is proposed and not yet applied.
	isMarkerPending map[api.TransactionID]bool
	ended           endedSet
	// proposedAbortFence is the latest result of planAbortFence.
	proposedAbortFence int64
	// predecessor holds the sealed export of this node's previous term, from NewSuccessor
	// until the first ImportStep.
	predecessor *sealedManager

	// The parts that work on the transactions and their locks. They reach the Manager only through
	// the callbacks and interfaces that they declare.
	rows     rowView
	escrow   pendingAdds
	queues   keyQueues
	wounder  wounder
	reader   reader
	clients  clientMonitor
	disk     diskGate
	phases   phaseRecorder
	readOnly readOnlyCommitLog
	// These two supply the Manager's methods for a handoff.
	exporter
	importer

	// The services, which see the transactions only through a transactionView.
	records   *records.View
	resolver  *resolver.Service
	cuts      *cut.Service
	snapshots *snapshot.Service
	restore   *restore.Service
	cleanup   *cleanup.Service
	feeds     *feed.Service
	// services is in the order of their calls.
	services []service.Service
	handlers [requests.HandlerCount]func(Call)
	peers    service.PartitionCaller
	cluster  service.ClusterView
}

// NewManager returns a Manager for partition that does not serve yet. It can
// import a handoff chunk by chunk, before its replica has become the leader.
func NewManager(resources *Resources, partition *storage.Partition) *Manager {
	m := &Manager{Resources: resources}
	m.initialize(partition, lock.NewTable[*transaction]())
	return m
}

// initialize creates the parts that an import needs. Start completes them, and adds the others.
func (m *Manager) initialize(partition *storage.Partition, locks *lock.Table[*transaction]) {
	m.leader = service.NewLeadership(&m.Environment, partition, nil, nil)
	m.partition, m.id, m.locks = partition, partition.State.Partition.Id, locks
	m.transactionsByID, m.lastEpoch = make(map[api.TransactionID]*transaction), m.Runtime.GetRandom()>>1

	leader := &m.leader
	m.clients = clientMonitor{leader: leader, leases: m.Leases}
	m.transactions.leases = m.Leases
	m.rows = rowView{leader: leader}
	m.escrow = pendingAdds{locks: locks, rows: &m.rows}
	m.queues = keyQueues{leader: leader, locks: locks, contendedKeys: &m.contendedKeys, baseline: &m.turnBaseline, refuseWaiter: m.refuseWaiter}
	m.phases = phaseRecorder{leader: leader, locks: locks, queues: &m.queues, slowLog: &m.slowLog}
	m.readOnly = readOnlyCommitLog{leader: leader}
	m.importer = importer{leader: leader, locks: locks, registry: m, readOnly: &m.readOnly}
}

// Start begins serving. handoff holds all chunks of the sealed handoff that the
// term's first entry, or a split, consumed. Those passed to ImportChunk must be
// a prefix of them.
func (m *Manager) Start(replica Replica, handoff [][]byte) {
	m.startServices(replica)
	m.feeds.RecordForkAtStart()
	for _, chunk := range handoff[m.importedCount:] {
		m.ImportChunk(chunk)
	}
	for _, c := range m.transactions.Members() {
		c.creationTime = c.activityTime + m.Loop.Now()
		c.activityTime += m.clients.getTime()
		m.transactions.recordTimers(c)
	}
	m.Metrics.Add(metrics.ContextsHandedOff, int64(m.transactions.Len()))
	m.restorePrepared()
	m.restoreIntents()
}

// Close ends the Manager. Its unanswered calls return to the replica.
func (m *Manager) Close() {
	m.leader.Freeze()
	m.AddMemoryBytes(-m.ownBytes)
	m.countRetainedRows()
	m.busyManagers.Remove(m)
	for _, c := range m.transactions.Members() {
		c.releaseAddedRows()
	}
	for _, s := range m.services {
		s.Close()
	}
}

// Handle executes a valid request. It must not be called after Freeze.
func (m *Manager) Handle(call Call) {
	declared := requests.Describe(call.GetRequest())
	if m.answerFromRecord(call) || declared.IsDroppedIfLate && m.DropIfLate(call) {
		return
	}
	if handle := m.handlers[declared.Handler]; handle != nil {
		handle(call)
	} else {
		service.RejectUnhandled(call)
	}
	m.runWoken()
}

func (m *Manager) handleTransactionCall(call Call) {
	switch body := call.GetRequest().Body.(type) {
	case *api.Request_Statement:
		m.handleTransactional(call, body.Statement.Header)
	case *api.Request_Commit:
		m.handleTransactional(call, body.Commit.Header)
	case *api.Request_Finish:
		m.handleFinish(call, body.Finish)
	case *api.Request_Release:
		m.handleRelease(call, body.Release)
	case *api.Request_Status:
		m.handleStatus(call, body.Status)
	case *api.Request_KeepAlive:
		m.handleKeepAlive(call, body.KeepAlive)
	case *api.Request_ListTransactions:
		m.handleListTransactions(call, body.ListTransactions)
	default:
		service.RejectUnhandled(call)
	}
}

// Tick expires transactions and starts background work. It reports whether it should
// be called again soon.
func (m *Manager) Tick() (isBusy bool) {
	if m.leader.IsFrozen() {
		return false
	}
	isSweepDue := m.leader.StartSweepIfDue()
	if isSweepDue {
		m.sweepTransactions()
		m.queues.sweepQueues()
		m.readOnly.sweepCommits()
	}
	for _, s := range m.services {
		isBusy = s.Tick(isSweepDue) || isBusy
	}
	return isBusy || m.resolver.HasSubscriptions() || m.transactions.Len()+m.ended.countIDs()+len(m.readOnly.commits)+len(m.queues.queuesByKey) > 0
}

// HandlePeerRecovery precedes the first acknowledgement of another replica after its restart.
func (m *Manager) HandlePeerRecovery() { m.feeds.HandlePeerRecovery() }

// GetOpenCount returns the number of transactions with a context that is not aborted.
func (m *Manager) GetOpenCount() int { return m.transactions.Len() - m.transactions.abortedCount }
