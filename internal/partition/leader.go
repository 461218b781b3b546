package partition

import (
	"cmp"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/handoff"
	"github.com/handoffdb/handoffdb/internal/partition/membership"
	"github.com/handoffdb/handoffdb/internal/partition/proposal"
	"github.com/handoffdb/handoffdb/internal/partition/replication"
	"github.com/handoffdb/handoffdb/internal/protocol/requests"
	"github.com/handoffdb/handoffdb/internal/txn"
)

// leader is a replica's state during one term of leadership.
type leader struct {
	replica  *replica
	worker   *worker
	term     uint64
	takeover takeover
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

	proposals     proposal.Queue
	confirmations proposal.Confirmations
	caller        partitionCaller
	gate          copyGate

	replicator replication.Replicator
	// catchUpStartTime is promotionLead after the latest return of a dead follower.
	catchUpStartTime time.Duration
	// sampledIndex is the log's last one at the previous sampleCommitDelay.
	sampledIndex uint64
	// announcesCommit sends the commit index at once, not with the next entry.
	announcesCommit bool

	switcher handoff.Switcher
	// isAccidental is set if the term has begun with a failover, until a TransferLeader confirms its leader.
	isAccidental bool
	// catchUpTime is when relieveLoop last saw a follower catch up.
	catchUpTime time.Duration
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

// managerReplica is the txn.Replica of a leader's transaction manager.
type managerReplica struct {
	*leader
	*partitionCaller
	clusterView
}

func newLeader(r *replica) *leader {
	r.worker.activateReplica(r)
	l := &leader{replica: r, worker: r.worker, term: r.log.Term, session: 1, consumptionTime: r.worker.loop.Now(), announcesCommit: true}
	l.takeover.unservedTerms = slices.Clone(r.unservedTerms)
	l.proposals, l.caller = r.worker.batcher.NewQueue(r.markDirty), newPartitionCaller(r.worker, r.id, l.sendAfterCopies)
	l.proposals.SetVoters(r.descriptor.Voters)
	l.replicator = replication.NewReplicator(l, r.log, r.worker.sendWindows, r.markDirty)
	l.switcher = r.worker.switches.NewSwitcher(l, handoff.Replica{
		Log: r.log, LaggingVoters: &r.lagging, Followers: &l.replicator, Wake: r.markDirty, DispatchParked: r.dispatchParked,
	})
	// The followers must exist before the log has the term's first entry.
	l.visitFollowers(func(*replication.Follower) {})
	l.excludedID = membership.FindDepartingVoter(l.replica.descriptor, r.group.ListPendingDescriptors()...)
	return l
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
	l.takeover, l.replica.consumed = takeover{hasServed: true}, nil
	l.switcher.SetTransactions(manager)
	l.manager.Start(&managerReplica{l, &l.caller, clusterView{l.worker.directory}}, chunks)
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
	l.manager, l.importing = nil, nil
	l.confirmations.DiscardCallbacks()
	l.switcher.SetTransactions(nil)
	l.session++
	l.caller.discardCallbacks()
	l.gate.discardHeldOutput()
	l.replica.parkAll()
}

func (r *replica) closeLeader() {
	l := r.leader
	if l == nil {
		return
	}
	if r.leader = nil; !l.takeover.hasServed {
		r.recordUnservedTerm(l.term)
	}
	l.closeManager()
	l.closeSplitStandby()
	l.session = 0
	l.replicator.Close()
	l.proposals.Close()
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
	case *api.Request_LogCheck:
		l.handleLogCheck(c, body.LogCheck)
	case *api.Request_MoveReplica:
		l.handleMoveReplica(c, body.MoveReplica)
	default:
		l.forwardRollbackToChildren(c.request)
		l.manager.ForwardRenewal(c.request.GetKeepAlive())
		if !l.worker.permits.AdmitRequest(c.request, c.client) {
			l.manager.Refuse(c)
		} else {
			l.sampleRequest(c.request)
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

// endTurn runs after all of Raft's output has been carried out.
func (l *leader) endTurn() {
	if l.takeover.isPending {
		l.takeOver()
	}
	l.endReplicationTurn()
	l.releaseHeldOutput()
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
	l.sampleCommitDelay()
	isBusy = l.tickReplication()
	if l.takeover.isPending {
		l.takeover.tickCount++
		l.replica.markDirty()
	}
	if l.switcher.IsActive() || l.split != nil {
		l.switcher.Tick()
		l.replica.markDirty()
		isBusy = true
	}
	l.relieveLoop()
	if l.isServing() {
		l.checkNewestDescriptor()
		isManagerBusy, isMembershipBusy := l.manager.Tick(), l.reconcileMembership()
		isBusy = l.switcher.SwitchIfDraining() || isManagerBusy || isMembershipBusy || isBusy
	}
	return isBusy
}
