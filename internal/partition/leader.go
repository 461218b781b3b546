package partition

import (
	"cmp"
	"math"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/partition/handoff"
	"github.com/handoffdb/handoffdb/internal/partition/membership"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/partition/replication"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/protocol/requests"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn"
)

const (
	// callTimeout is how long the answer to a call to another partition is awaited.
	callTimeout = 5 * time.Second
	// maxBatchDelay bounds how long proposals wait for the previous batch. It exceeds
	// a replication round on a busy node, and keeps slower rounds pipelined.
	maxBatchDelay = 5 * time.Millisecond
)

// leader is a replica's state during one term of leadership.
type leader struct {
	replica *replica
	worker  *worker
	// manager is nil until the term's first entry is applied, and while importing builds
	// the contexts of a handoff.
	manager, importing *txn.Manager
	// session identifies manager to callbacks, and is 0 once the leader is closed.
	session int
	// consumptionTime is when the term's first entry, or the latest split, was proposed.
	consumptionTime time.Duration
	// termWaiterIDs are the replicas that can follow only a later term.
	termWaiterIDs []uint64
	// takeoverTime, takeoverKind and isFailover are reported as api.Takeover.
	takeoverTime time.Duration
	takeoverKind api.TakeoverKind
	isFailover   bool

	// unsubmitted holds the latest proposals, which reach Raft as one batch.
	unsubmitted []*raftlog.Entry
	// encoded holds their commands. Raft copies them, so it returns to worker.spareBuffers.
	encoded []byte
	// submitTime is when Raft received the previous batch.
	submitTime    time.Duration
	hasBatchTimer bool
	// hasOnlyDeferredOutcomes is set while outcomeDeferral holds back unsubmitted.
	hasOnlyDeferredOutcomes bool
	// proposals holds all unapplied proposals, in log order.
	proposals []proposal

	// confirmations wait for a quorum round, in the order of their rounds.
	confirmations []confirmation
	lastRound     uint64
	needsRound    bool
	callbacks     map[uint64]func(*api.Response, uint64)

	replicator replication.Replicator
	// announcesCommit sends the commit index at once, not with the next entry.
	announcesCommit bool

	switcher handoff.Switcher
	// split is the split in progress, or nil.
	split *pendingSplit
	// splitStandby has imported all applied chunks of the latest handoff, or is nil.
	splitStandby *splitStandby
	// isChangingMembership is set while a configuration entry is unapplied.
	isChangingMembership bool
	links                membership.LinkMonitor
	// excludedID is the voter whose acknowledgements are ignored, or 0.
	//
	// Invariant: each committed entry is on two voters, so one may lose its disk.
	// An entry that leaves only two voters must therefore reach both to commit.
	excludedID uint64
}

type proposal struct {
	// command is nil if it must be decoded from the entry.
	command *logpb.Command
	applied func(storage.Effects)
	time    time.Duration
}

type confirmation struct {
	round     uint64
	confirmed func()
}

func newLeader(r *replica) *leader {
	r.worker.activateReplica(r)
	l := &leader{replica: r, worker: r.worker, session: 1, consumptionTime: r.worker.loop.Now(), callbacks: make(map[uint64]func(*api.Response, uint64)), announcesCommit: true}
	l.replicator = replication.NewReplicator(l, r.log, r.worker.sendWindows, r.markDirty)
	l.switcher = r.worker.switches.NewSwitcher(l, handoff.Replica{
		Log: r.log, LaggingVoters: &r.lagging, Followers: &l.replicator, Wake: r.markDirty, DispatchParked: r.dispatchParked,
	})
	// The followers must exist before the log has the term's first entry.
	l.visitFollowers(func(*replication.Follower) {})
	l.excludedID = membership.FindDepartingVoter(l.replica.descriptor, r.listPendingDescriptors()...)
	return l
}

// takeOver starts serving, after the term's first entry has consumed any handoff.
func (l *leader) takeOver(chunks [][]byte) {
	l.takeoverTime, l.isFailover = l.worker.loop.Now(), chunks == nil && l.replica.election.IsFailoverTerm()
	if l.recordTakeover(chunks != nil); chunks == nil {
		l.replica.closeStandby()
	}
	l.worker.permits.RecordTakeover(l.takeoverKind == api.TakeoverKind_TAKEOVER_KIND_UNPLANNED)
	l.proposeHistoryPoint()
	l.startManager(chunks)
}

func (l *leader) startManager(chunks [][]byte) {
	if l.importing, l.replica.standby = l.replica.standby, nil; l.importing == nil {
		l.importing = txn.NewManager(&l.worker.resources, l.replica.state)
	}
	l.continueImport(l.importing, chunks)
}

// continueImport imports what manager lacks of chunks, as bulk work, and then serves.
func (l *leader) continueImport(manager *txn.Manager, chunks [][]byte) {
	if l.importing != manager {
		return
	}
	if !manager.ImportStep(chunks) {
		l.worker.postBulk(func() { l.continueImport(manager, chunks) })
		return
	}
	l.manager, l.importing = manager, nil
	l.switcher.SetTransactions(manager)
	l.manager.Start(l, chunks)
	// The replica may have become idle while its own log was the last to sync.
	l.worker.activateReplica(l.replica)
	l.replica.dispatchParked()
	l.switcher.SwitchIfDraining()
}

// closeManager ends the manager and its callbacks, and parks its calls.
func (l *leader) closeManager() {
	if manager := cmp.Or(l.manager, l.importing); manager != nil {
		manager.Close()
	}
	l.manager, l.importing, l.confirmations = nil, nil, nil
	l.switcher.SetTransactions(nil)
	l.session++
	clear(l.callbacks)
	l.replica.parkAll()
}

func (r *replica) closeLeader() {
	l := r.leader
	if l == nil {
		return
	}
	r.leader = nil
	l.closeManager()
	l.closeSplitStandby()
	l.session = 0
	l.replicator.Close()
	r.worker.permits.DiscardProposals(len(l.proposals))
	l.switcher.EndSwitch()
}

func (l *leader) isFrozen() bool {
	return l.switcher.IsSealed() || l.split != nil && l.split.isProposed
}

func (l *leader) isServing() bool { return l.manager != nil && !l.isFrozen() }

// canExecute reports whether request can execute now. Otherwise it is parked.
func (l *leader) canExecute(request *api.Request) bool {
	switch {
	case !l.isServing() || !l.switcher.AdmitRequest(request):
		return false
	case l.split != nil && l.split.isHoldingPrepares:
		return len(request.GetCommit().GetParticipants()) < 2
	}
	return true
}

func (l *leader) execute(c *call) {
	if err := requests.Validate(c.request, l.replica.descriptor); err != nil {
		response := api.NewErrorResponse(api.ErrorCode_ERROR_CODE_INVALID, "%v", err)
		if l.replica.descriptor.GetUnsafeRecoveryCount() > 0 {
			// The client may have the range of a discarded split, with the same range generation.
			response.Error.Route = l.replica.getRoute()
		}
		c.Respond(response)
		return
	}
	switch body := c.request.Body.(type) {
	case *api.Request_Locate:
		l.handleLocate(c)
	case *api.Request_TransferLeader:
		l.handleTransferLeader(c, body.TransferLeader.NodeId)
	case *api.Request_Split:
		l.handleSplit(c, body.Split)
	case *api.Request_Restore:
		l.handleRestore(c)
	case *api.Request_MoveReplica:
		l.handleMoveReplica(c, body.MoveReplica)
	default:
		l.forwardRollbackToChildren(c.request)
		l.manager.ForwardRenewal(c.request.GetKeepAlive())
		if !l.worker.permits.AdmitRequest(c.request, c.client) {
			l.manager.Refuse(c)
		} else {
			l.manager.Handle(c)
		}
	}
	l.worker.activateReplica(l.replica)
}

func (l *leader) handleLocate(c *call) {
	response := &api.Response{Route: l.replica.getRoute()}
	if c.client == nil {
		response.SilentPartitionIds = l.manager.ListSilentPartitions()
	}
	c.Respond(response)
}

func (l *leader) respondWithRoute(c *call) { c.Respond(&api.Response{Route: l.replica.getRoute()}) }

func refuseCall(c *call, format string, arguments ...any) {
	c.Respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED, format, arguments...))
}

// Propose implements txn.Replica.
func (l *leader) Propose(command *logpb.Command, applied func(storage.Effects)) {
	l.proposeEntry(l.encodeCommand(command), proposal{command: command, applied: applied})
}

func (l *leader) encodeCommand(command *logpb.Command) *raftlog.Entry {
	if l.encoded == nil {
		l.encoded = l.worker.acquireBuffer()
	}
	start := len(l.encoded)
	l.encoded = api.MustAppend(l.encoded, command)
	return &raftlog.Entry{Data: l.encoded[start:]}
}

func (l *leader) proposeEntry(entry *raftlog.Entry, pending proposal) {
	l.unsubmitted = append(l.unsubmitted, entry)
	pending.time = l.worker.loop.Now()
	l.proposals = append(l.proposals, pending)
	l.worker.permits.RecordProposal()
	l.worker.deferral.recordProposal(l, pending.command)
	l.replica.markDirty()
	l.worker.activateReplica(l.replica)
}

func (l *leader) popProposal() proposal {
	first := l.proposals[0]
	l.proposals[0], l.proposals = proposal{}, l.proposals[1:]
	l.worker.permits.RecordApply(first.time)
	return first
}

// deferBatch reports whether the unsubmitted proposals wait until the previous batch
// is applied, so that a busy loop sends fewer and larger appends, or for outcomeDeferral.
// Switches, splits and membership changes never wait.
func (l *leader) deferBatch() bool {
	if l.switcher.IsActive() || l.split != nil || l.isChangingMembership {
		return false
	}
	if l.hasOnlyDeferredOutcomes {
		return true
	}
	delay := l.submitTime + maxBatchDelay - l.worker.loop.Now()
	isBusy := len(l.proposals) > len(l.unsubmitted) && l.worker.permits.GetProposalCount() >= l.worker.replicaStore.Settings.BusyProposalCount
	if !isBusy || delay <= 0 {
		return false
	}
	if !l.hasBatchTimer {
		l.hasBatchTimer = true
		l.worker.loop.After(delay, func() {
			l.hasBatchTimer = false
			l.replica.markDirty()
		})
	}
	return true
}

// ExpediteProposals implements txn.Replica, by ending the current batch delay.
func (l *leader) ExpediteProposals() {
	l.submitTime, l.hasOnlyDeferredOutcomes = l.worker.loop.Now()-maxBatchDelay, false
	l.replica.markDirty()
}

// submitProposals passes the latest proposals and confirmation round to Raft. If
// Raft has just stepped down it drops them, and its next output closes the leader.
func (l *leader) submitProposals() {
	if len(l.unsubmitted) > 0 && !l.deferBatch() {
		l.hasOnlyDeferredOutcomes = false
		l.submitBatch()
		l.worker.deferral.recordBatch()
	}
	if l.needsRound {
		l.needsRound = false
		l.lastRound++
		l.requestHeartbeats()
		l.replica.group.ConfirmLeadership(l.lastRound)
	}
}

// ConfirmLeadership implements txn.Replica. All callers of a turn share one round.
func (l *leader) ConfirmLeadership(confirmed func()) {
	l.confirmations = append(l.confirmations, confirmation{l.lastRound + 1, confirmed})
	l.needsRound = true
	l.replica.markDirty()
}

func (l *leader) handleConfirmation(round uint64) {
	for len(l.confirmations) > 0 && l.confirmations[0].round <= round {
		confirmed := l.confirmations[0].confirmed
		l.confirmations[0], l.confirmations = confirmation{}, l.confirmations[1:]
		confirmed()
	}
}

// CallPartition implements txn.Replica. Calls are rare, so one goes to all voters
// instead of tracking the other partition's leader.
func (l *leader) CallPartition(partitionID uint64, request *api.Request, answered func(*api.Response)) {
	if answered == nil {
		l.worker.sendToVoters(partitionID, &peerpb.Call{Request: request, CallerPartitionId: l.replica.id})
		return
	}
	l.CallPartitionVia(partitionID, 0, request, func(response *api.Response, _ uint64) { answered(response) })
}

// CallPartitionVia implements txn.Replica.
func (l *leader) CallPartitionVia(partitionID, nodeID uint64, request *api.Request, answered func(*api.Response, uint64)) {
	w := l.worker
	w.lastCallID++
	id := w.lastCallID
	request.Id, l.callbacks[id] = id, answered
	w.loop.After(callTimeout, func() { delete(l.callbacks, id) })
	if call := (&peerpb.Call{Request: request, CallerPartitionId: l.replica.id}); nodeID == 0 {
		w.sendToVoters(partitionID, call)
	} else {
		w.sendToPeer(nodeID, env.ClassData, &peerpb.PeerMessage{PartitionId: partitionID, Body: &peerpb.PeerMessage_Call{Call: call}})
	}
}

// GetBacklog implements txn.Replica.
func (l *leader) GetBacklog() txn.Backlog {
	switch permits := l.worker.permits; {
	case permits.HasLastingOverload():
		return txn.BacklogLasting
	case permits.HasBacklog():
		return txn.BacklogFinite
	}
	return txn.BacklogNone
}

// ListRoutes implements txn.Replica.
func (l *leader) ListRoutes(start, end []byte) []*api.Route {
	return l.worker.directory.ListRoutes(start, end, math.MaxInt)
}

// IsKnownPartition implements txn.Replica.
func (l *leader) IsKnownPartition(partitionID uint64) bool {
	return l.worker.directory.GetRoute(partitionID) != nil
}

func (l *leader) handleResponse(response *api.Response, fromNodeID uint64) {
	if answered := l.callbacks[response.Id]; answered != nil {
		delete(l.callbacks, response.Id)
		answered(response, fromNodeID)
	}
}

// endTurn runs after all of Raft's output has been carried out.
func (l *leader) endTurn() {
	l.endReplicationTurn()
	l.switcher.AdvanceSwitch()
	if l.split != nil {
		l.advanceSplit()
	}
}

func (l *leader) tick() (isBusy bool) {
	if l.isBlockedByCommittedChange() {
		l.forceElection()
		return true
	}
	isBusy = l.tickReplication()
	if l.switcher.IsActive() || l.split != nil {
		l.switcher.Tick()
		l.replica.markDirty()
		isBusy = true
	}
	if l.isServing() {
		l.checkNewestDescriptor()
		isManagerBusy, isMembershipBusy := l.manager.Tick(), l.reconcileMembership()
		isBusy = l.switcher.SwitchIfDraining() || isManagerBusy || isMembershipBusy || isBusy
	}
	return isBusy
}
