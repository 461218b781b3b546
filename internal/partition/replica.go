package partition

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/disk/logstore"
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/partition/handoff"
	"github.com/handoffdb/handoffdb/internal/partition/membership"
	"github.com/handoffdb/handoffdb/internal/partition/prefetch"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/partition/raftsnapshot"
	"github.com/handoffdb/handoffdb/internal/partition/rejoin"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn"
	"github.com/handoffdb/handoffdb/internal/util/indexset"
)

// replica is one partition's state on this node. Its Raft ID is the node ID.
type replica struct {
	indexset.Link
	worker *worker
	id     uint64
	// descriptor is that of state or, without state, the newest one known.
	descriptor *api.Descriptor
	// state is nil until the first snapshot is installed.
	state *storage.Partition
	log   *raftlog.Log
	// group is started once recovery has ended.
	group    consensus.Group
	election consensus.Election
	rejoin   rejoin.Machine
	lagging  membership.LaggingVoters
	// recoveryCounts is used only with five replicas.
	recoveryCounts recoveryCountState
	// peerRecoveryIndex is the log's last one at the latest restart of another replica.
	peerRecoveryIndex uint64
	// receiveLag is that of a follower.
	receiveLag receiveLag

	// leader is set while the role in group is consensus.RoleLeader.
	leader *leader
	// isCounted is set while the replica is part of the node's leader count.
	isCounted bool
	// standby holds the contexts of an unconsumed handoff. On its target, it has imported all of
	// the handoff's applied chunks, and on a third voter a prefix of them.
	standby *txn.Manager
	// consumed is a handoff that a later leader may still use, or nil.
	consumed *handoff.Consumed
	// unservedTerms are the recent terms that this replica has led, and has left without serving.
	unservedTerms []uint64
	incoming      raftsnapshot.Receiver
	outgoing      raftsnapshot.Sender
	// rangeCheck is used only while the state has split-off rows.
	rangeCheck rangeCheck
	// recentChildIDs are the partitions that were split off within api.IdleTimeout.
	recentChildIDs []uint64

	// calls holds the unanswered requests, whether parked or executing.
	calls indexset.Set[*call]
	// additionIndex is at or above the last entry that added a replica. A learner's report
	// of a lower applied index may come from an earlier replica on its node.
	additionIndex uint64
	// reportedIndex is the applied index in the replica's last Raft message.
	reportedIndex uint64
	commitCount   uint64
	commitRate    metrics.RateMeter

	isDirty, isActive, isRemoved bool
	// isOutputDeferred holds back Raft's output until the next turn.
	isOutputDeferred bool
	entryLoads       prefetch.EntryLoads
	backlog          applyBacklog
}

func (w *worker) addReplica(descriptor *api.Descriptor, state *storage.Partition, log *raftlog.Log) *replica {
	r := &replica{worker: w, id: descriptor.Id, descriptor: descriptor, state: state, log: log}
	r.incoming, r.outgoing = w.snapshots.NewReceiver(r.id, r), w.snapshots.NewSender(r.id)
	r.lagging = w.replicaStore.laggingVoters.NewList(r.id)
	r.group = consensus.NewGroup(w.nodeID, r.id, log, r.GetAppliedState)
	r.election = consensus.NewElection(&r.group, &w.elections)
	w.logs.OpenLog(r.id, log, raftlog.Consumer{GetAppliedIndex: r.getAppliedIndex, IsLeader: func() bool { return r.leader != nil }, HandleRead: r.markDirty})
	r.rejoin = w.rejoin.NewMachine(r.id, log, &r.group, r)
	r.entryLoads.Wake = r.markDirty
	w.replicasByID[r.id] = r
	w.replicas.Add(r)
	return r
}

// addStoredReplica adds a replica whose state is in the engine, with a log that has only flags.
// It replaces an empty one.
func (w *worker) addStoredReplica(descriptor *api.Descriptor, log *raftlog.Log) *replica {
	if empty := w.replicasByID[descriptor.Id]; empty != nil {
		empty.close()
		w.rejoin.KeepEmptyLog(descriptor.Id, empty.log)
	}
	state := w.store.Load(descriptor.Id, w.loop.Now())
	log.AlignWith(state.State)
	return w.addReplica(descriptor, state, log)
}

// loadReplica restores a replica at startup, and returns the IDs of the children
// that replaying its committed entries created.
func (w *worker) loadReplica(partitionID uint64, log *raftlog.Log, pages []logstore.Page) (childIDs []uint64) {
	state := w.store.Load(partitionID, w.loop.Now())
	r := w.addReplica(state.State.Partition, state, log)
	log.RestoreReplicatedIndex()
	r.alignReplayedLog()
	for _, entry := range log.ListAfter(r.getAppliedIndex())[:log.Commit-r.getAppliedIndex()] {
		decoded, _ := decodeEntry(entry)
		if child := state.Apply(decoded, w.loop.Now()).Child; child != nil {
			childIDs = append(childIDs, child.Id)
		}
	}
	r.descriptor = state.State.Partition
	r.eraseUnsendableEntries()
	log.RestorePages(pages)
	r.log.ReleaseEntries()
	w.replicaStore.claims.UpdateClaims(r.descriptor)
	r.rejoin.JoinDiskCheck()
	w.loop.Post(r.startRecovery)
	return childIDs
}

// alignReplayedLog makes the log continue from the state, and records lost data if committed
// entries are in neither.
func (r *replica) alignReplayedLog() {
	loggedCommit := r.log.Commit
	isDropped := r.log.AlignWith(r.state.State)
	if loggedCommit > r.log.GetLastIndex() {
		r.worker.replicaStore.logLostEntries(r.id, r.log.GetLastIndex(), loggedCommit)
		r.rejoin.RecordLostData()
	}
	if isDropped {
		r.log.WriteReset()
	}
}

func (s *ReplicaStore) logLostEntries(partitionID, lastIndex, commitIndex uint64) {
	s.Logger.Warn("replica has lost committed entries, and counts as an empty disk until it has caught up",
		"partition_id", partitionID, "last_index", lastIndex, "commit_index", commitIndex)
}

// startRaft lets the replica take part in its partition.
func (r *replica) startRaft() {
	r.group.Start()
	r.additionIndex = r.getAppliedIndex()
	r.scheduleElection()
}

// GetAppliedState returns nil for an empty replica.
func (r *replica) GetAppliedState() *logpb.PartitionState {
	if r.state == nil {
		return nil
	}
	return r.state.State
}

func (r *replica) getAppliedIndex() uint64 { return r.GetAppliedState().GetAppliedIndex() }

func (r *replica) isVoter() bool { return r.state != nil && r.descriptor.HasVoter(r.worker.nodeID) }

// hasHealthyLeader excludes a leader that is no longer a voter. It has stepped
// down without a new term, so nothing else tells its followers.
func (r *replica) hasHealthyLeader() bool {
	leaderID := r.group.GetLeaderID()
	return leaderID != 0 && r.worker.view[leaderID].IsHealthy() && r.getNewestDescriptor().HasVoter(leaderID)
}

// getNewestDescriptor returns the newest committed descriptor that the node knows.
func (r *replica) getNewestDescriptor() *api.Descriptor {
	return r.worker.directory.GetNewestDescriptor(r.descriptor)
}

// getRoute names a leader only if this node believes that it can serve.
func (r *replica) getRoute() *api.Route {
	route := &api.Route{Partition: r.getNewestDescriptor(), Term: r.log.Term}
	isSelf := r.group.GetLeaderID() == r.worker.nodeID
	if r.hasHealthyLeader() && (!isSelf || r.canReachQuorum()) {
		route.LeaderId = r.group.GetLeaderID()
	}
	return route
}

// canReachQuorum reports whether majorities of the voters and of the replicas are reachable and may take part.
func (r *replica) canReachQuorum() bool {
	return r.worker.view.CanReachCopies(r.descriptor, 0) && r.rejoin.ListLostVoters() == nil
}

// markDirty schedules processReady for the end of the turn.
func (r *replica) markDirty() {
	if !r.isDirty {
		r.isDirty = true
		r.worker.dirty = append(r.worker.dirty, r)
	}
}

func (r *replica) send(nodeID uint64, class env.Class, message *peerpb.PeerMessage) {
	message.PartitionId = r.id
	r.worker.sendToPeer(nodeID, class, message)
}

// tick runs retries and timeouts, and reports whether more are pending.
func (r *replica) tick() (isBusy bool) {
	r.commitRate.Observe(float64(r.commitCount), r.worker.loop.Now())
	isBusy = r.expireParked()
	isBusy = r.lagging.Tick(tickInterval, r.leader != nil) || isBusy
	isBusy = r.log.TickScheduledRecord(!r.incoming.IsInstalling()) || isBusy
	if !r.group.IsStarted() {
		return r.rejoin.Tick() || isBusy
	}
	isBusy = r.incoming.Tick(r.worker.view) || isBusy
	isBusy = r.outgoing.Tick(r.worker.view, r.resumeReplication) || isBusy
	if r.leader != nil && r.leader.tick() {
		isBusy = true
	}
	return isBusy
}

func (r *replica) handleViewChange(previous liveness.View) {
	view, leaderID := r.worker.view, r.group.GetLeaderID()
	if slices.ContainsFunc(r.descriptor.Voters, func(nodeID uint64) bool { return view[nodeID].IsHealthy() != previous[nodeID].IsHealthy() }) {
		r.worker.permits.RecordStall(r.worker.loop.Now())
	}
	switch {
	case !r.group.IsStarted():
		r.rejoin.SendProbes()
		return
	case r.leader != nil:
		r.leader.handleViewChange(previous)
	case previous[leaderID].Incarnation != 0 && previous[leaderID].Incarnation != view[leaderID].Incarnation:
		// The leader has restarted. If it has been elected again since, the campaign
		// that follows makes it send a heartbeat.
		r.group.ForgetLeader()
		r.markDirty()
	}
	r.reportLivenessChange(previous)
	r.updateCounted()
	r.scheduleElection()
	r.answerDeferredPreVote()
	r.dispatchParked()
}

// updateCounted keeps a former leader in the count until its successor is known,
// so that a drain ends only when redirects can name the new leaders.
func (r *replica) updateCounted() {
	awaitsSuccessor := r.isCounted && r.group.GetLeaderID() == 0 && !r.isRemoved && r.worker.view.CanReachMajority(r.descriptor)
	if isCounted := r.leader != nil || awaitsSuccessor; isCounted != r.isCounted {
		if r.isCounted = isCounted; isCounted {
			r.worker.replicaStore.leaderCount.Add(1)
		} else {
			r.worker.replicaStore.leaderCount.Add(-1)
		}
	}
}

// close ends the replica, and leaves its state and its claim.
func (r *replica) close() {
	w := r.worker
	r.isRemoved = true
	r.endApplyBacklog()
	r.group.Close()
	r.rejoin.Close()
	w.directory.SetLeader(r.id, 0, r.log.Term)
	r.closeLeader()
	r.incoming.CancelTransfer()
	r.outgoing.Close()
	r.closeStandby()
	r.setLaggingVoters(nil)
	r.updateCounted()
	r.dispatchParked()
	r.log.Close()
	delete(w.replicasByID, r.id)
	w.replicas.Remove(r)
}

// reopenReplica replaces the replica by one with the same state and log, which has yet to start its recovery.
func (r *replica) reopenReplica() *replica {
	r.close()
	return r.worker.addReplica(r.descriptor, r.state, r.log)
}
