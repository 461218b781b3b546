package partition

import (
	"fmt"
	"sync/atomic"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/cluster/directory"
	"github.com/handoffdb/handoffdb/internal/cluster/leaderwatch"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/cluster/wallclock"
	"github.com/handoffdb/handoffdb/internal/disk/logstore"
	"github.com/handoffdb/handoffdb/internal/partition/claims"
	"github.com/handoffdb/handoffdb/internal/partition/digest"
	"github.com/handoffdb/handoffdb/internal/partition/membership"
	"github.com/handoffdb/handoffdb/internal/partition/proposal"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/partition/raftsnapshot"
	"github.com/handoffdb/handoffdb/internal/partition/rejoin"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/protocol/requests"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/lease"
)

// Config describes the node around a ReplicaStore.
type Config struct {
	nodeenv.Environment
	NodeID    uint64
	LoopCount int
	Settings  Settings
	// JoinAddresses are the witnesses of a sole voter.
	JoinAddresses []string
	Directory     *directory.Directory
	Metrics       *metrics.Counters
	Leases        *lease.Table
	// GetClampedTime and ClockPeak are those of service.Environment.
	GetClampedTime func() int64
	ClockPeak      *wallclock.Peak
}

// ReplicaStore is all replicas of a node.
type ReplicaStore struct {
	Config
	workers  []*worker
	batchers proposal.BatcherGroup
	// LeaderChanges reports the leaders of the replicas to clients.
	LeaderChanges *leaderwatch.Publisher

	leaderCount atomic.Int64
	isStopping  atomic.Bool
	// The last checkpoint had logged its own records at rewritePosition, and ended at checkpointPosition.
	rewritePosition, checkpointPosition atomic.Uint64
	isCheckpointing                     atomic.Bool
	// applyBacklogCount is the number of replicas with an applyBacklog.
	applyBacklogCount atomic.Int64
	digestPacer       digest.Pacer
	snapshotSlots     *raftsnapshot.Slots
	logStore          *logstore.Store
	claims            *claims.Table
	receipts          rejoin.Receipts
	intactRanges      *rejoin.IntactRanges
	diskCheck         *rejoin.DiskCheck
	recoveryLock      recoveryLock
	// lossClocks is the last ListIncomplete with a clocks_id and clocks.
	lossClocks    atomic.Pointer[api.ListIncomplete]
	laggingVoters membership.LaggingRegistry
}

// NewReplicaStore loads the replicas from the engine and the log.
func NewReplicaStore(config Config) (*ReplicaStore, error) {
	s := &ReplicaStore{Config: config, claims: claims.NewTable(func(partition *api.Descriptor) { config.Directory.AddPartition(partition) })}
	s.snapshotSlots = raftsnapshot.NewSlots(s.grantSnapshotSlot)
	s.recoveryLock.version = uint64(config.Runtime.GetWallTime())
	s.Settings.BufferBytes /= config.LoopCount
	s.Settings.NodeLogBytes /= config.LoopCount
	for range config.LoopCount {
		s.workers = append(s.workers, newWorker(s))
	}
	s.LeaderChanges = leaderwatch.NewPublisher(s.workers[0].loop, s.workers[0].lastCallID)
	storage.DeleteAllLogPages(s.Engine)
	logStore, pages, err := logstore.Open(s.Environment, s.Metrics, s.Settings.RetainedLogBytes)
	if s.logStore = logStore; err != nil {
		return nil, err
	}
	s.intactRanges, s.diskCheck = rejoin.LoadIntactRanges(s.Engine, s.claims), rejoin.NewDiskCheck(s.markRecoveringReplicas)
	for _, w := range s.workers {
		w.logs, w.rejoin = newLogStore(w), newRejoinService(w)
	}
	logs, isLogged := make(map[uint64]*raftlog.Log), make(map[uint64]bool)
	getLog := func(partitionID uint64) *raftlog.Log {
		if logs[partitionID] == nil {
			logs[partitionID] = &raftlog.Log{}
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
			getLog(record.PartitionId).ReplayRecord(record)
			isLogged[record.PartitionId] = true
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("replay the log: %w", err)
	}
	s.rewritePosition.Store(s.Log.GetReplayPosition())
	s.checkpointPosition.Store(s.Log.GetReplayPosition())
	s.completeUnsafeRecoveries(getLog)
	// Replaying a split adds its child, whose own records are in the log already.
	for ids := storage.ListPartitionIDs(s.Engine); len(ids) > 0; ids = ids[1:] {
		ids = append(ids, s.getWorker(ids[0]).loadReplica(ids[0], getLog(ids[0]), pages[ids[0]])...)
	}
	s.releaseOrphanedPages(pages)
	s.keepEmptyLogs(logs)
	s.markUnloggedChildren(isLogged)
	s.applyDiskEvidence()
	s.observeDirectory()
	return s, nil
}

func (s *ReplicaStore) getWorker(partitionID uint64) *worker {
	return s.workers[s.getWorkerIndex(partitionID)]
}

func (s *ReplicaStore) getWorkerIndex(partitionID uint64) uint64 {
	return partitionID % uint64(len(s.workers))
}

// HandleRequest queues a client's request to a partition.
func (s *ReplicaStore) HandleRequest(request *api.Request, client env.Sender) {
	w := s.getWorker(request.PartitionId)
	received := &call{worker: w, request: request, client: client}
	if requests.Describe(request).Handler == requests.HandlerAdmission {
		w.loop.Post(func() { w.permits.HandleAcquire(received, client) })
		return
	}
	class := requests.Classify(request)
	if isCountedInWindow(class) {
		w.permits.RecordEnqueue(request)
	}
	run := func() {
		received.arrivalTime = w.loop.Now() - w.loop.GetQueueDelay()
		if !w.prefetchRequest(received, class) {
			w.dequeueCall(received, class)
		}
	}
	if request.GetStatus().GetSettle() && request.Permit != api.Permit_PERMIT_EXEMPT {
		w.permits.QueueStatus(received, run)
	} else {
		w.loop.Schedule(class, run)
	}
}

// HandlePeerMessage queues a message to a replica. Beyond maxPeerMessageCount, one from another
// node is dropped, as the network may do. Not reading it would only move the queue to its sender.
func (s *ReplicaStore) HandlePeerMessage(fromNodeID uint64, message *peerpb.PeerMessage) {
	w := s.getWorker(message.PartitionId)
	if !w.admitPeerMessages(fromNodeID, 1) {
		return
	}
	w.loop.Schedule(classifyPeerMessage(message), func() {
		w.peerMessageCount.Add(-1)
		switch body := message.Body.(type) {
		case *peerpb.PeerMessage_UnsafeRecoveryQuery:
			w.handleUnsafeRecoveryQuery(fromNodeID, body.UnsafeRecoveryQuery)
		case *peerpb.PeerMessage_UnsafeRecoveryReply:
			w.handleUnsafeRecoveryReply(fromNodeID, body.UnsafeRecoveryReply)
		case *peerpb.PeerMessage_RecoveryRelay:
			w.rejoin.ForwardRelay(message)
		default:
			w.handlePeerMessage(fromNodeID, message)
		}
	})
}

// SetView distributes a changed view of the peers.
func (s *ReplicaStore) SetView(view liveness.View) {
	for _, w := range s.workers {
		w.loop.Post(func() { w.setView(view) })
	}
}

// SaveDraining records whether the node is drained, and calls done, on any goroutine,
// once that is durable. It uses the log, since flushing the engine can take seconds.
func (s *ReplicaStore) SaveDraining(isDraining bool, done func()) {
	storage.SaveDraining(s.Engine, isDraining)
	s.Log.Append(api.MustMarshal(&logpb.LogBatch{Draining: &isDraining}), done)
}

// GetLeaderCount returns the number of partitions that this node leads, or has
// led without knowing of a successor yet.
func (s *ReplicaStore) GetLeaderCount() int { return int(s.leaderCount.Load()) }

// ListDescriptors returns the descriptors of the replicas in ID order, and a
// number that changes whenever they do.
func (s *ReplicaStore) ListDescriptors() (partitions []*api.Descriptor, version uint64) {
	return s.claims.ListDescriptors()
}

// ListReplicaNodes returns the nodes that share a partition with this one, and the version of ListDescriptors.
func (s *ReplicaStore) ListReplicaNodes() (nodeIDs []uint64, version uint64) {
	return s.claims.ListReplicaNodes()
}

// GetDescriptorVersion returns the version of ListDescriptors.
func (s *ReplicaStore) GetDescriptorVersion() uint64 { return s.claims.GetDescriptorVersion() }

// EstimateBacklog returns what GetBacklog would if all workers were like that of partitionID. It reads no other worker's memory.
func (s *ReplicaStore) EstimateBacklog(partitionID uint64) int {
	return len(s.workers) * s.getWorker(partitionID).getBacklog()
}

// getBacklog omits the requests that the window lets wait. It is safe for concurrent use.
func (w *worker) getBacklog() int { return max(w.loop.GetBacklog()-w.permits.GetSingleCount(), 0) }

// GetBacklog returns the number of callbacks queued on the workers.
func (s *ReplicaStore) GetBacklog() (backlog int) {
	for _, w := range s.workers {
		backlog += w.getBacklog()
	}
	return backlog
}

// runOnWorkers runs task on every worker, and done after each has called finished.
func (s *ReplicaStore) runOnWorkers(task func(index int, w *worker, finished func()), done func()) {
	var pendingCount atomic.Int32
	pendingCount.Store(int32(len(s.workers)))
	finished := func() {
		if pendingCount.Add(-1) == 0 {
			done()
		}
	}
	for index, w := range s.workers {
		w.loop.Post(func() { task(index, w, finished) })
	}
}
