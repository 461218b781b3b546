package partition

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn"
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
	// maxSpareBufferCount and maxSpareBufferBytes bound the memory kept for encoding
	// proposals. A buffer holds a handoff chunk, or a busy partition's batch.
	maxSpareBufferCount = 32
	maxSpareBufferBytes = 1 << 20
	// maxPeerMessageCount bounds a loop's queued peer messages to a few seconds of work. That
	// holds an election of each of 30,000 replicas.
	maxPeerMessageCount = 1 << 17
)

// host runs the replicas of one event loop. During a turn they only queue their
// output; endTurn then writes it with one log append and one flush per connection.
type host struct {
	txn.Resources
	set   *Set
	store *storage.Store
	view  liveness.View

	replicasByID map[uint64]*replica
	replicas     indexset.Set[*replica]
	// emptyLogs holds the hard states of an earlier run's empty replicas, by partition ID,
	// until those exist again.
	emptyLogs map[uint64]*raftLog
	removals  pendingRemovals
	// dirty holds the replicas that may have Raft output, and active those to tick.
	dirty, active []*replica
	hasTickTimer  bool

	writer        logWriter
	saver         logSaver
	progress      progressMonitor
	senders       []env.Sender
	senderIndex   map[env.Sender]struct{}
	sendWindows   map[uint64]*sendWindow
	bulk          bulkScheduler
	deferral      outcomeDeferral
	permits       permitWindow
	switches      switchScheduler
	drain         drainTracker
	spareBuffers  [][]byte
	commitDecoder logpb.CommitDecoder
	// snapshotReads and snapshotWrites are separate, since each may wait for the disk.
	snapshotReads, snapshotWrites jobQueue
	snapshotBackoffs              snapshotBackoffs
	chunkTimeouts                 map[uint64]*chunkTimeout
	acceptedOfferCount            uint64
	prober                        storage.Prober
	prefetches                    jobQueue

	// The pacers space the repetitions of polls of followers, recovery probes and campaigns.
	pollPacer, recoveryPacer, campaignPacer pacing.Pacer
	// peerMessageCount is the number of queued peer messages.
	peerMessageCount atomic.Int64

	// logBytes is the memory of all replicas' entries.
	logBytes   int
	lastCallID uint64
	// relays holds the calls passed on to a leader, by their new ID.
	relays map[uint64]*call
}

func newHost(set *Set) *host {
	h := &host{
		Resources: txn.Resources{Settings: set.Settings.Settings, Loop: set.Runtime.NewLoop(), Runtime: set.Runtime, Metrics: set.Metrics, FoundingTag: set.FoundingTag, InputLag: set.InputLag},
		set:       set, store: storage.NewStore(set.Engine, set.Settings.WriteBufferBytes),
		replicasByID: make(map[uint64]*replica), emptyLogs: make(map[uint64]*raftLog), senderIndex: make(map[env.Sender]struct{}),
		lastCallID: set.Runtime.GetRandom() >> 1, relays: make(map[uint64]*call), sendWindows: make(map[uint64]*sendWindow),
	}
	h.switches = switchScheduler{nodeID: set.NodeID, loopCount: set.LoopCount, settings: &set.Settings, loop: h.Loop, metrics: set.Metrics}
	h.drain.handoffsByPartitionID = make(map[uint64]trackedHandoff)
	h.snapshotBackoffs, h.chunkTimeouts = snapshotBackoffs{}, make(map[uint64]*chunkTimeout)
	h.snapshotReads = jobQueue{runInBackground: h.Runtime.Go, post: h.postBulk, maxRunningCount: snapshotReadCount}
	h.snapshotWrites = jobQueue{runInBackground: h.Runtime.Go, post: h.postBulk, maxRunningCount: snapshotWriteCount}
	h.prefetches = jobQueue{runInBackground: h.Runtime.Go, post: h.Loop.Post, maxRunningCount: maxPrefetchCount}
	h.permits.loop, h.permits.metrics, h.permits.minSize, h.permits.loopCount = h.Loop, set.Metrics, set.Settings.MinPermitCount, set.LoopCount
	h.store.GetFormatVersion, h.GetRoute = set.Directory.GetFormatVersion, set.Directory.GetRoute
	h.store.SetClock(h.Loop.ReadClock)
	h.Loop.SetEndTurn(h.endTurn)
	h.Loop.Post(h.wakeLeaders)
	return h
}

func (h *host) endTurn() {
	for index := 0; index < len(h.dirty); index++ {
		r := h.dirty[index]
		r.isDirty = false
		r.processOutput(true)
	}
	clear(h.dirty)
	h.dirty = h.dirty[:0]
	h.submitRecords()
	h.permits.grantPermits()
	for _, sender := range h.senders {
		sender.Flush()
	}
	clear(h.senderIndex)
	clear(h.senders)
	h.senders = h.senders[:0]
	h.progress.turnCount.Add(1)
}

// acquireBuffer returns an empty buffer, which may have no capacity yet.
func (h *host) acquireBuffer() (buffer []byte) {
	if last := len(h.spareBuffers) - 1; last >= 0 {
		buffer, h.spareBuffers[last] = h.spareBuffers[last], nil
		h.spareBuffers = h.spareBuffers[:last]
	}
	return buffer[:0]
}

func (h *host) releaseBuffer(buffer []byte) {
	if len(h.spareBuffers) < maxSpareBufferCount && cap(buffer) > 0 && cap(buffer) <= maxSpareBufferBytes {
		h.spareBuffers = append(h.spareBuffers, buffer)
	}
}

// send queues message on sender until the end of the turn.
func (h *host) send(sender env.Sender, message proto.Message) {
	sender.Send(message)
	if _, isQueued := h.senderIndex[sender]; !isQueued {
		h.senderIndex[sender] = struct{}{}
		h.senders = append(h.senders, sender)
	}
}

func (h *host) sendToPeer(nodeID uint64, class env.Class, message *peerpb.PeerMessage) {
	if nodeID == h.set.NodeID {
		h.set.HandlePeerMessage(nodeID, proto.CloneOf(message))
	} else {
		h.send(h.set.Network.GetSender(nodeID, class), message)
	}
}

func (h *host) handlePeerMessage(fromNodeID uint64, message *peerpb.PeerMessage) {
	r := h.replicasByID[message.PartitionId]
	if r == nil {
		h.handleMessageWithoutReplica(fromNodeID, message)
		return
	}
	switch body := message.Body.(type) {
	case *peerpb.PeerMessage_Raft:
		if window := h.sendWindows[fromNodeID]; window != nil {
			window.senderDelay = h.Loop.GetQueueDelay()
		}
		r.handleRaftMessage(fromNodeID, body.Raft)
	case *peerpb.PeerMessage_TakeOver:
		r.takeOver = body.TakeOver
		r.markDirty()
	case *peerpb.PeerMessage_RecoveryProbe:
		r.handleRecoveryProbe(fromNodeID, body.RecoveryProbe)
	case *peerpb.PeerMessage_RecoveryReply:
		r.handleRecoveryReply(fromNodeID, body.RecoveryReply)
	case *peerpb.PeerMessage_Divergence:
		r.checkHistory(fromNodeID, body.Divergence)
	case *peerpb.PeerMessage_Partition:
		r.removeIfExcluded(body.Partition)
		h.activateReplica(r)
		r.scheduleElection()
	case *peerpb.PeerMessage_SnapshotOffer:
		r.handleSnapshotOffer(fromNodeID, body.SnapshotOffer)
	case *peerpb.PeerMessage_SnapshotPull:
		r.handleSnapshotPull(fromNodeID, body.SnapshotPull)
	case *peerpb.PeerMessage_SnapshotChunk:
		r.handleSnapshotChunk(body.SnapshotChunk)
	case *peerpb.PeerMessage_Call:
		if body.Call.Request != nil {
			r.handleCall(&call{host: h, request: body.Call.Request, callerNodeID: fromNodeID, callerPartitionID: body.Call.CallerPartitionId})
		}
	case *peerpb.PeerMessage_Response:
		if relayed := h.relays[body.Response.GetId()]; relayed != nil {
			relayed.Respond(body.Response)
		} else if r.leader != nil {
			r.leader.handleResponse(body.Response, fromNodeID)
		}
	}
}

// setView wakes the replicas that share a partition with a peer whose state changed.
func (h *host) setView(view liveness.View) {
	previous := h.view
	h.view = view
	for _, nodeID := range slices.Sorted(maps.Keys(view)) {
		if previous[nodeID].IsHealthy() && !view[nodeID].IsHealthy() {
			h.InterruptCuts(nodeID)
		}
	}
	for _, r := range h.replicas.Members() {
		isChanged := func(nodeID uint64) bool { return view[nodeID] != previous[nodeID] }
		if slices.ContainsFunc(r.descriptor.Voters, isChanged) || slices.ContainsFunc(r.descriptor.Learners, isChanged) {
			r.handleViewChange(previous)
		}
	}
}

// activateReplica ticks r until it reports that it is idle.
func (h *host) activateReplica(r *replica) {
	if !r.isActive {
		r.isActive = true
		h.active = append(h.active, r)
	}
	if !h.hasTickTimer {
		h.hasTickTimer = true
		h.Loop.After(tickInterval, h.tick)
	}
}

// tick takes at most one in tickShareDivisor of the loop's time. A turn handles a bounded number of
// messages, so ticks that were due in every turn would starve the answers for which they wait.
func (h *host) tick() {
	// maxTickInterval applies if the process was paused during a tick.
	const tickShareDivisor, maxTickInterval = 5, time.Second
	h.deferral.tick()
	active, startTime := h.active, h.Loop.ReadClock()
	h.active = nil
	for _, r := range active {
		if r.isActive = false; !r.isRemoved && r.tick() {
			h.activateReplica(r)
		}
	}
	if h.hasTickTimer = len(h.active) > 0; h.hasTickTimer {
		h.Loop.After(min(max(tickInterval, tickShareDivisor*(h.Loop.ReadClock()-startTime)), maxTickInterval), h.tick)
	}
}

func (h *host) wakeLeaders() {
	for _, r := range h.replicas.Members() {
		if r.leader != nil {
			h.activateReplica(r)
		}
	}
	h.Loop.After(min(maxIdleInterval, max(tickInterval, h.Settings.Retention/txn.RetentionTickCount)), h.wakeLeaders)
}
