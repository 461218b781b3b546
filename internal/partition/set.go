// Package partition runs the replicas of one node: Raft, recovery after a
// restart, elections, planned switches, membership changes and snapshots.
//
// The replicas are divided among hosts, one for each event loop. They are
// deterministic state machines whose clock, randomness, network and disk come
// from an nodeenv.Environment. The methods of Set are safe for concurrent use.
package partition

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/cluster/directory"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/disk/logstore"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// Config describes the node around a Set.
type Config struct {
	nodeenv.Environment
	NodeID    uint64
	LoopCount int
	Settings  Settings
	// JoinAddresses are the witnesses of a sole voter.
	JoinAddresses []string
	Directory     *directory.Directory
	Metrics       *metrics.Counters
	// FoundingTag is txn.Resources.FoundingTag.
	FoundingTag api.TransactionTag
}

// Set is all replicas of a node.
type Set struct {
	Config
	hosts []*host

	leaderCount atomic.Int64
	isStopping  atomic.Bool
	// checkpointPosition is the log position of the last checkpoint.
	checkpointPosition atomic.Uint64
	isCheckpointing    atomic.Bool
	// incomingCount is the number of snapshots that are being received.
	incomingCount   atomic.Int32
	snapshotSlots   snapshotSlots
	logStore        *logstore.Store
	claims          *claimTable
	intactRanges    intactRanges
	recoveryLock    recoveryLock
	resumptionCheck atomic.Pointer[resumptionCheck]
	// laggingVoters holds the non-empty lists of node IDs, by partition ID.
	laggingVoters sync.Map
}

// NewSet loads the replicas from the engine and the log.
func NewSet(config Config) (*Set, error) {
	s := &Set{Config: config, claims: newClaimTable()}
	s.snapshotSlots.isQueued = make(map[slotRequest]bool)
	s.recoveryLock.version = uint64(config.Runtime.GetWallTime())
	s.Settings.BufferBytes /= config.LoopCount
	s.Settings.NodeLogBytes /= config.LoopCount
	for range config.LoopCount {
		s.hosts = append(s.hosts, newHost(s))
	}
	storage.DeleteAllLogPages(s.Engine)
	logStore, pages, err := logstore.Open(s.Environment, s.Metrics, s.Settings.RetainedLogBytes)
	if s.logStore = logStore; err != nil {
		return nil, err
	}
	s.intactRanges.unmarkedIDs, s.intactRanges.ancestors = make(map[uint64]bool), storage.LoadIntactRanges(s.Engine)
	logs, isLogged := make(map[uint64]*raftLog), make(map[uint64]bool)
	getLog := func(partitionID uint64) *raftLog {
		if logs[partitionID] == nil {
			logs[partitionID] = &raftLog{}
		}
		return logs[partitionID]
	}
	savedCounts := storage.LoadRecoveryCounts(s.Engine)
	err = s.Log.Replay(func(encoded []byte) error {
		batch := &logpb.LogBatch{}
		if err := api.Unmarshal(encoded, batch); err != nil {
			return fmt.Errorf("decode a record of %d bytes: %w", len(encoded), err)
		}
		if batch.Draining != nil {
			storage.SaveDraining(s.Engine, *batch.Draining)
		}
		for _, record := range batch.Records {
			if record.RecoveryCount == nil {
				record.RecoveryCount = new(savedCounts[record.PartitionId])
			}
			getLog(record.PartitionId).replay(record)
			isLogged[record.PartitionId] = true
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("replay the log: %w", err)
	}
	s.checkpointPosition.Store(s.Log.GetReplayPosition())
	s.completeResumptions(getLog)
	// Replaying a split adds its child, whose own records are in the log already.
	for ids := storage.ListPartitionIDs(s.Engine); len(ids) > 0; ids = ids[1:] {
		ids = append(ids, s.getHost(ids[0]).loadReplica(ids[0], getLog(ids[0]), pages[ids[0]])...)
	}
	s.releaseOrphanedPages(pages)
	s.keepEmptyLogs(logs)
	s.markUnloggedChildren(isLogged)
	s.observeDirectory()
	return s, nil
}

func (s *Set) getHost(partitionID uint64) *host { return s.hosts[partitionID%uint64(len(s.hosts))] }

// HandleRequest queues a client's request to a partition.
func (s *Set) HandleRequest(request *api.Request, client env.Sender) {
	h := s.getHost(request.PartitionId)
	received := &call{host: h, request: request, client: client}
	if request.GetAcquirePermits() != nil {
		h.Loop.Post(func() { h.permits.handleAcquire(received) })
		return
	}
	class := classifyRequest(request)
	if isCountedInWindow(class) {
		h.permits.queuedCount.Add(1)
	}
	h.Loop.Schedule(class, func() {
		received.arrivalTime = h.Loop.Now() - h.Loop.GetQueueDelay()
		if !h.prefetchRequest(received, class) {
			h.dequeueCall(received, class)
		}
	})
}

// HandlePeerMessage queues a message to a replica. Beyond maxPeerMessageCount, one from another
// node is dropped, as the network may do. Not reading it would only move the queue to its sender.
func (s *Set) HandlePeerMessage(fromNodeID uint64, message *peerpb.PeerMessage) {
	h := s.getHost(message.PartitionId)
	if fromNodeID != s.NodeID && h.peerMessageCount.Load() >= maxPeerMessageCount {
		s.Metrics.Increment(metrics.PeerMessagesDropped)
		return
	}
	h.peerMessageCount.Add(1)
	h.Loop.Schedule(classifyPeerMessage(message), func() {
		h.peerMessageCount.Add(-1)
		switch body := message.Body.(type) {
		case *peerpb.PeerMessage_ResumptionQuery:
			h.handleResumptionQuery(fromNodeID, body.ResumptionQuery)
		case *peerpb.PeerMessage_ResumptionReply:
			h.handleResumptionReply(fromNodeID, body.ResumptionReply)
		case *peerpb.PeerMessage_RecoveryRelay:
			h.forwardRecoveryRelay(message)
		default:
			h.handlePeerMessage(fromNodeID, message)
		}
	})
}

// SetView distributes a changed view of the peers.
func (s *Set) SetView(view liveness.View) {
	for _, h := range s.hosts {
		h.Loop.Post(func() { h.setView(view) })
	}
}

// SaveDraining records whether the node is drained, and calls done, on any goroutine,
// once that is durable. It uses the log, since flushing the engine can take seconds.
func (s *Set) SaveDraining(isDraining bool, done func()) {
	storage.SaveDraining(s.Engine, isDraining)
	s.Log.Append(api.MustMarshal(&logpb.LogBatch{Draining: &isDraining}), done)
}

// GetLeaderCount returns the number of partitions that this node leads, or has
// led without knowing of a successor yet.
func (s *Set) GetLeaderCount() int { return int(s.leaderCount.Load()) }

// GetBacklog returns the number of callbacks queued on the hosts.
func (s *Set) GetBacklog() (backlog int) {
	for _, h := range s.hosts {
		backlog += h.Loop.GetBacklog()
	}
	return backlog
}

// runOnHosts runs task on every host, and done after each has called finished.
func (s *Set) runOnHosts(task func(index int, h *host, finished func()), done func()) {
	var pendingCount atomic.Int32
	pendingCount.Store(int32(len(s.hosts)))
	finished := func() {
		if pendingCount.Add(-1) == 0 {
			done()
		}
	}
	for index, h := range s.hosts {
		h.Loop.Post(func() { task(index, h, finished) })
	}
}

// checkpointIfDue truncates the node's log. Every replica first logs its hard
// state and unapplied entries again, so an idle one pins no old segment, and saves
// the applied ones that another replica lacks.
func (s *Set) checkpointIfDue() {
	position := s.Log.GetPosition()
	if position-s.checkpointPosition.Load() < s.Settings.CheckpointBytes || !s.isCheckpointing.CompareAndSwap(false, true) {
		return
	}
	s.runOnHosts(func(_ int, h *host, finished func()) {
		h.store.Flush()
		for _, r := range h.replicas.Members() {
			r.writeRecord(r.log.makeRecord(r.id, r.log.listAfter(r.getAppliedIndex())))
		}
		h.rewriteEmptyLogs()
		h.callAfterSync(func() { h.saveLogs(finished) })
	}, func() {
		s.Runtime.Go(func() {
			s.Engine.Flush()
			s.Log.Truncate(position)
			s.Metrics.Increment(metrics.Checkpoints)
			s.checkpointPosition.Store(s.Log.GetPosition())
			s.isCheckpointing.Store(false)
		})
	})
}
