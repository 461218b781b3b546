package partition

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/cluster/directory"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/partition/admission"
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/partition/digest"
	"github.com/handoffdb/handoffdb/internal/partition/handoff"
	"github.com/handoffdb/handoffdb/internal/partition/loadsample"
	"github.com/handoffdb/handoffdb/internal/partition/membership"
	"github.com/handoffdb/handoffdb/internal/partition/prefetch"
	"github.com/handoffdb/handoffdb/internal/partition/proposal"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/partition/raftsnapshot"
	"github.com/handoffdb/handoffdb/internal/partition/rejoin"
	"github.com/handoffdb/handoffdb/internal/partition/replication"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/util/indexset"
	"github.com/handoffdb/handoffdb/internal/util/pacing"
)

const (
	// tickInterval spaces the retries and timeouts of replicas that have work
	// outstanding. An idle replica is not ticked.
	tickInterval = 100 * time.Millisecond
	// maxIdleInterval is the longest that an idle leader goes without checking for
	// background work.
	maxIdleInterval = time.Minute
	// maxPeerMessageCount bounds a loop's queued peer messages to a few seconds of work. That
	// holds an election of each of 30,000 replicas.
	maxPeerMessageCount = 1 << 17
)

// worker runs the replicas of one event loop. During a turn they only queue their
// output; endTurn then writes it with one log append and one flush per connection.
type worker struct {
	nodeID    uint64
	loop      *eventloop.Loop
	runtime   env.Runtime
	metrics   *metrics.Counters
	directory *directory.Directory
	// resources is shared by the transaction managers of the loop.
	resources    txn.Resources
	replicaStore *ReplicaStore
	store        *storage.Store
	view         liveness.View
	// viewHasFullDisk is set if that holds for any node of view.
	viewHasFullDisk bool

	replicasByID map[uint64]*replica
	replicas     indexset.Set[*replica]
	rejoin       *rejoin.Service
	removals     pendingRemovals
	// unsafeRecoveryChecks is indexed by nonce.
	unsafeRecoveryChecks map[uint64]*unsafeRecoveryCheck
	// dirty holds the replicas that may have Raft output, and active those to tick.
	dirty, active []*replica
	hasTickTimer  bool

	logs           *raftlog.Store
	progress       progressMonitor
	outbox         *outbox
	sendWindows    *replication.Windows
	bulk           bulkScheduler
	backlogs       applyBacklogs
	batcher        *proposal.Batcher
	permits        *admission.Window
	switches       *handoff.Scheduler
	drain          *handoff.DrainTracker
	shares         leaderShares
	followerBuffer []membership.FollowerProgress
	commitDecoder  logpb.CommitDecoder
	snapshots      *raftsnapshot.Service
	prefetcher     *prefetch.Prefetcher
	digests        *digest.Service
	loadSampler    loadsample.Sampler

	// pollPacer spaces the repeated polls of followers.
	pollPacer pacing.Pacer
	elections consensus.Scheduler
	// peerMessageCount is the number of queued peer messages.
	peerMessageCount atomic.Int64
	// envelope is that of the Raft message that is being sent.
	envelope        peerpb.RaftMessage
	recordDecoder   consensus.RecordDecoder
	areFramesActive bool

	lastCallID uint64
	// relays holds the calls passed on to a leader, by their new ID.
	relays map[uint64]*call
}

func newWorker(replicaStore *ReplicaStore) *worker {
	loop := replicaStore.Runtime.NewLoop()
	w := &worker{
		nodeID: replicaStore.NodeID, loop: loop, runtime: replicaStore.Runtime, metrics: replicaStore.Metrics, directory: replicaStore.Directory,
		resources: txn.Resources{
			Environment: service.Environment{
				Settings: replicaStore.Settings.Settings, Loop: loop, Runtime: replicaStore.Runtime, Metrics: replicaStore.Metrics,
				GetClampedTime: replicaStore.GetClampedTime, ClockPeak: replicaStore.ClockPeak,
			},
			Leases: replicaStore.Leases,
		},
		replicaStore: replicaStore, store: storage.NewStore(replicaStore.Engine, replicaStore.Settings.WriteBufferBytes),
		replicasByID: make(map[uint64]*replica), outbox: newOutbox(replicaStore.Network),
		lastCallID: replicaStore.Runtime.GetRandom() >> 1, relays: make(map[uint64]*call),
		sendWindows: replication.NewWindows(replicaStore.Settings.BulkBytes/2, replicaStore.Settings.PeerWindowBytes/replicaStore.LoopCount),
	}
	w.unsafeRecoveryChecks = make(map[uint64]*unsafeRecoveryCheck)
	w.switches, w.drain = w.newSwitchScheduler(), handoff.NewDrainTracker()
	w.snapshots = raftsnapshot.NewService(raftsnapshot.Config{
		NodeID: w.nodeID, Loop: loop, Runtime: w.runtime, Engine: replicaStore.Engine, Metrics: w.metrics, Logger: replicaStore.Logger,
		Slots: replicaStore.snapshotSlots, ChunkBytes: replicaStore.Settings.BulkBytes, Send: w.sendToPeer,
	})
	w.digests = digest.NewService(loop, w.runtime, &replicaStore.digestPacer)
	w.prefetcher = prefetch.New(loop, w.runtime, replicaStore.Settings.StepBytes)
	w.permits = admission.NewWindow(w.loop, replicaStore.Metrics, replicaStore.Settings.MinPermitCount, replicaStore.LoopCount)
	w.batcher = replicaStore.batchers.NewBatcher(w.loop, w.permits, replicaStore.Settings.BusyProposalCount)
	w.elections = consensus.Scheduler{Loop: loop, Metrics: w.metrics, GetRandom: w.runtime.GetRandom}
	w.resources.GetRoute = replicaStore.Directory.GetRoute
	w.resources.Feeds.LoopCount = replicaStore.LoopCount
	w.store.SetClock(w.loop.ReadClock)
	w.store.AllowsVolatileHandoffs = func() bool { return w.directory.IsActive(format.VolatileHandoffs) }
	w.loop.SetEndTurn(w.endTurn)
	w.loop.Post(w.wakeLeaders)
	return w
}

func (w *worker) endTurn() {
	for index := 0; index < len(w.dirty); index++ {
		r := w.dirty[index]
		r.isDirty = false
		r.processOutput(true)
	}
	clear(w.dirty)
	w.dirty = w.dirty[:0]
	w.scheduleApplyStep()
	w.logs.SubmitRecords()
	w.permits.GrantPermits()
	if w.outbox.sendOpenFrames(); len(w.outbox.senders) > 0 && !w.loop.DeferOutput() {
		w.outbox.flushSenders()
	}
	w.progress.turnCount.Add(1)
}

func (w *worker) sendToPeer(nodeID uint64, class env.Class, message *peerpb.PeerMessage) {
	if nodeID == w.nodeID {
		w.replicaStore.HandlePeerMessage(nodeID, proto.CloneOf(message))
	} else {
		w.outbox.sendToPeer(nodeID, class, message)
	}
}

// admitPeerMessages counts messages as queued, unless they come from another node and exceed
// maxPeerMessageCount. It is safe for concurrent use.
func (w *worker) admitPeerMessages(fromNodeID uint64, messageCount int64) (isAdmitted bool) {
	if fromNodeID != w.nodeID && w.peerMessageCount.Load() >= maxPeerMessageCount {
		w.metrics.Add(metrics.PeerMessagesDropped, messageCount)
		return false
	}
	w.peerMessageCount.Add(messageCount)
	return true
}

func (w *worker) handlePeerMessage(fromNodeID uint64, message *peerpb.PeerMessage) {
	r := w.replicasByID[message.PartitionId]
	if r == nil {
		w.handleMessageWithoutReplica(fromNodeID, message)
		return
	}
	switch body := message.Body.(type) {
	case *peerpb.PeerMessage_Raft:
		w.sendWindows.RecordQueueDelay(fromNodeID, w.loop.GetQueueDelay())
		r.handleRaftMessage(fromNodeID, body.Raft)
	case *peerpb.PeerMessage_TakeOver:
		r.endApplyBacklog()
		r.election.RequestTakeOver(body.TakeOver)
		r.markDirty()
	case *peerpb.PeerMessage_RecoveryProbe:
		r.handleRecoveryProbe(fromNodeID, body.RecoveryProbe)
	case *peerpb.PeerMessage_RecoveryReply:
		r.handleRecoveryReply(fromNodeID, body.RecoveryReply)
	case *peerpb.PeerMessage_RangeQuery:
		r.handleRangeQuery(fromNodeID, body.RangeQuery)
	case *peerpb.PeerMessage_RangeReply:
		r.rangeCheck.addReply(body.RangeReply)
	case *peerpb.PeerMessage_Divergence:
		r.checkHistory(fromNodeID, body.Divergence)
	case *peerpb.PeerMessage_Partition:
		r.removeIfExcluded(body.Partition)
		w.activateReplica(r)
		r.scheduleElection()
	case *peerpb.PeerMessage_SnapshotOffer:
		r.handleSnapshotOffer(fromNodeID, body.SnapshotOffer)
	case *peerpb.PeerMessage_SnapshotPull:
		if r.outgoing.HandlePull(fromNodeID, body.SnapshotPull) {
			r.resumeReplication(fromNodeID)
		}
	case *peerpb.PeerMessage_SnapshotChunk:
		r.incoming.HandleChunk(body.SnapshotChunk)
	case *peerpb.PeerMessage_Call:
		if body.Call.Request != nil {
			r.handleCall(&call{worker: w, request: body.Call.Request, callerNodeID: fromNodeID, callerPartitionID: body.Call.CallerPartitionId})
		}
	case *peerpb.PeerMessage_Response:
		if relayed := w.relays[body.Response.GetId()]; relayed != nil {
			relayed.Respond(body.Response)
		} else if r.leader != nil {
			r.leader.caller.handleResponse(body.Response, fromNodeID)
		}
	}
}

// setView wakes the replicas that share a partition with a peer whose state changed.
func (w *worker) setView(view liveness.View) {
	previous := w.view
	w.view, w.viewHasFullDisk = view, slices.ContainsFunc(slices.Collect(maps.Values(view)), liveness.Peer.IsDiskFull)
	w.switches.SetView(view)
	for _, nodeID := range slices.Sorted(maps.Keys(view)) {
		if previous[nodeID].IsHealthy() && !view[nodeID].IsHealthy() {
			w.resources.CutGroups.InterruptCuts(nodeID)
		}
	}
	for _, r := range w.replicas.Members() {
		isChanged := func(nodeID uint64) bool { return view[nodeID] != previous[nodeID] }
		if slices.ContainsFunc(r.descriptor.Voters, isChanged) || slices.ContainsFunc(r.descriptor.Learners, isChanged) {
			r.handleViewChange(previous)
		}
	}
}

// activateReplica ticks r until it reports that it is idle.
func (w *worker) activateReplica(r *replica) {
	if !r.isActive {
		r.isActive = true
		w.active = append(w.active, r)
	}
	if !w.hasTickTimer {
		w.hasTickTimer = true
		w.loop.After(tickInterval, w.tick)
	}
}

// tick takes at most one in tickShareDivisor of the loop's time. A turn handles a bounded number of
// messages, so ticks that were due in every turn would starve the answers for which they wait.
func (w *worker) tick() {
	// maxTickInterval applies if the process was paused during a tick.
	const tickShareDivisor, maxTickInterval = 5, time.Second
	w.batcher.Tick()
	active, startTime := w.active, w.loop.ReadClock()
	w.active = nil
	for _, r := range active {
		if r.isActive = false; !r.isRemoved && r.tick() {
			w.activateReplica(r)
		}
	}
	if w.hasTickTimer = len(w.active) > 0; w.hasTickTimer {
		w.loop.After(min(max(tickInterval, tickShareDivisor*(w.loop.ReadClock()-startTime)), maxTickInterval), w.tick)
	}
}

func (w *worker) wakeLeaders() {
	for _, r := range w.replicas.Members() {
		if r.leader != nil {
			w.activateReplica(r)
		}
	}
	w.loop.After(min(maxIdleInterval, max(tickInterval, w.resources.Settings.GetRetentionTickInterval())), w.wakeLeaders)
}
