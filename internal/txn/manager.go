// Package txn runs transactions on the leader of one partition: locking,
// commit, resolution, and the export and import of contexts for a handoff.
//
// A Manager exists for one stretch of leadership and performs no I/O. It starts
// from the applied state of all earlier terms and knows its own proposals, so
// it can decide every request before logging it. It must be used on one event
// loop.
package txn

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/requests"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/transport/inputlag"
	"github.com/handoffdb/handoffdb/internal/txn/cleanup"
	"github.com/handoffdb/handoffdb/internal/txn/cut"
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
	// FoundingTag is the cluster's tag if it has had one since its founding, and otherwise 0.
	FoundingTag api.TransactionTag
	// PurgeSummary is the node's latest, or nil.
	PurgeSummary *purge.Summary
	// InputLag covers all clients of the node. It may be nil.
	InputLag *inputlag.Meter
	// CutGroups executes the steps of cuts that address the loop.
	CutGroups cut.Groups

	contendedKeys  contendedKeys
	slowLog        slowLog
	unpins         snapshot.UnpinQueue
	cleaners       cleanup.Registry
	resolverLimits resolver.Limits
	// Large commits have a scheduled callback for each of pendingSteps, and an element
	// of reads for each of pendingLoads.
	pendingSteps ageQueue[func()]
	pendingLoads ageQueue[service.BackgroundRead]
	// busyManagers holds the open Managers that have contexts.
	busyManagers indexset.Set[*Manager]
}

// Manager holds the transactions of one partition's leader.
type Manager struct {
	indexset.Link
	*Resources
	// Start sets these.
	leader       service.Leadership
	peers        service.PartitionCaller
	cluster      service.ClusterView
	load         LoadView
	waitingReads *service.WaitingReads
	records      *records.View
	resolver     *resolver.Service
	cuts         *cut.Service
	snapshots    *snapshot.Service
	restore      *restore.Service
	cleanup      *cleanup.Service
	// services is in the order of their calls.
	services []service.Service
	handlers [requests.HandlerCount]func(Call)

	partition *storage.Partition
	id        uint64
	locks     *lock.Table[*transaction]
	escrow    escrowState

	transactionsByID map[api.TransactionID]*transaction
	transactions     indexset.Set[*transaction]
	// released holds the committed transactions that gave up their locks early.
	released []*transaction
	// queuesByKey holds the keys for which transactions have recently waited.
	queuesByKey map[string]*keyQueue
	wounds      woundHistory
	// This Manager's share of the loop's memory is ownBytes for its contexts, and retainedBytes for their addedRows.
	ownBytes, retainedBytes int
	// lastEpoch starts at a random number, so no two contexts of a transaction
	// have the same epoch, whichever leader or half of a split created them.
	lastEpoch uint64
	// ended holds two generations of transactions that ended without a log entry,
	// so that a late first statement does not open them again.
	ended [2]map[api.TransactionID]struct{}
	// endedRotationTime is when the newer generation began.
	endedRotationTime time.Duration
	// readOnlyCommits holds the recent ones, oldest first.
	readOnlyCommits []readOnlyCommit
	// isMarkerPending holds the transactions whose statement marker is proposed and not yet applied.
	isMarkerPending map[api.TransactionID]bool

	// startTime is when Start was called.
	startTime time.Duration
	export    handoffExport
	// importedCount is the number of handoff chunks that are imported.
	importedCount int
}

// NewManager returns a Manager for partition that does not serve yet. It can
// import a handoff chunk by chunk, before its replica has become the leader.
func NewManager(resources *Resources, partition *storage.Partition) *Manager {
	return &Manager{
		Resources: resources, partition: partition, id: partition.State.Partition.Id,
		locks: lock.NewTable[*transaction](), transactionsByID: make(map[api.TransactionID]*transaction),
		lastEpoch: resources.Runtime.GetRandom() >> 1,
	}
}

// Start begins serving. handoff holds all chunks of the sealed handoff that the
// term's first entry, or a split, consumed. Those passed to ImportChunk must be
// a prefix of them.
func (m *Manager) Start(replica Replica, handoff [][]byte) {
	m.leader = service.NewLeadership(&m.Environment, m.partition, replica, m.runWoken)
	m.peers, m.cluster, m.load = replica, replica, replica
	m.waitingReads, m.startTime = service.NewWaitingReads(&m.leader), m.Loop.Now()
	m.startServices()
	for _, chunk := range handoff[m.importedCount:] {
		m.ImportChunk(chunk)
	}
	for _, c := range m.transactions.Members() {
		c.activityTime += m.Loop.Now()
		c.creationTime = c.activityTime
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
	if m.answerFromRecord(call) || declared.IsDroppedIfLate && m.dropIfLate(call) {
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

// Tick expires contexts and starts background work. It reports whether it should
// be called again soon.
func (m *Manager) Tick() (isBusy bool) {
	if m.leader.IsFrozen() {
		return false
	}
	isSweepDue := m.leader.StartSweepIfDue()
	if isSweepDue {
		m.sweepTransactions()
		m.sweepQueues()
		m.sweepReadOnlyCommits()
	}
	for _, s := range m.services {
		isBusy = s.Tick(isSweepDue) || isBusy
	}
	return isBusy || m.transactions.Len()+len(m.ended[0])+len(m.ended[1])+len(m.readOnlyCommits)+len(m.queuesByKey) > 0
}

// GetOpenCount returns the number of transactions with a context that is not aborted.
func (m *Manager) GetOpenCount() (openCount int) {
	for _, c := range m.transactions.Members() {
		if c.state != stateAborted {
			openCount++
		}
	}
	return openCount
}
