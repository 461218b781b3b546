package partition

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// maxFollowerLagBytes is how far a healthy follower may be behind before bulk
// writes are rate-limited for it.
const maxFollowerLagBytes = 4 << 20

func (l *leader) getFollower(nodeID uint64) *follower { return l.replication.getFollower(nodeID) }

// visitFollowers calls visit for each other member of the partition.
func (l *leader) visitFollowers(visit func(*follower)) {
	for _, nodeIDs := range [2][]uint64{l.replica.descriptor.Voters, l.replica.descriptor.Learners} {
		for _, nodeID := range nodeIDs {
			if nodeID != l.worker.nodeID {
				visit(l.getFollower(nodeID))
			}
		}
	}
}

func (l *leader) dropFollower(nodeID uint64) {
	l.replica.outgoing.CloseTransfer(nodeID)
	l.replication.removeFollower(nodeID)
}

func (l *leader) getProgress(nodeID uint64) (progress tracker.Progress) {
	l.replica.raft.WithProgress(func(id uint64, _ raft.ProgressType, found tracker.Progress) {
		if id == nodeID {
			progress = found
		}
	})
	return progress
}

func (l *leader) getLogBounds() logBounds {
	return logBounds{commitIndex: l.replica.log.Commit, lastIndex: l.replica.log.GetLastIndex(), replicatedIndex: l.replica.log.ReplicatedIndex, now: l.worker.loop.Now()}
}

func (l *leader) getSendWindow(nodeID uint64) *sendWindow {
	w := l.worker
	if w.sendWindows[nodeID] == nil {
		w.sendWindows[nodeID] = newSendWindow(w.resources.Settings.BulkBytes/2, w.replicaStore.Settings.PeerWindowBytes/w.replicaStore.LoopCount)
	}
	return w.sendWindows[nodeID]
}

func (l *leader) getSendPolicy(nodeID uint64) sendPolicy {
	switch {
	case !l.worker.view[nodeID].IsReachable:
		return policyUnreachable
	case l.switcher.isWithheldFrom(nodeID):
		return policyWithheld
	case (l.isChangingMembership || l.manager == nil) && !l.replica.descriptor.HasVoter(nodeID):
		// Invariant: a learner receives its promotion only once that is committed.
		// Otherwise it could hold committed entries without knowing that it may campaign.
		return policyWithheld
	}
	return policyOpen
}

func (l *leader) isAwaited(nodeID uint64) bool {
	isCurrent := func(id uint64) bool {
		return l.worker.view[id].IsHealthy() && id != l.excludedID && (id == l.worker.nodeID || l.getFollower(id).isLive(l.replica.log.Commit))
	}
	return l.switcher.isTarget(nodeID) || l.replica.descriptor.HasVoter(nodeID) && !l.replica.descriptor.HasQuorum(isCurrent)
}

func (l *leader) sendAppend(nodeID, previousIndex uint64, entries []*pb.Entry) {
	fields := &struct {
		message                          pb.Message
		kind                             pb.MessageType
		from, to, term                   uint64
		index, previousTerm, commitIndex uint64
	}{
		kind: pb.MsgApp, from: l.worker.nodeID, to: nodeID, term: l.replica.log.Term,
		index: previousIndex, previousTerm: l.replica.log.GetRetainedTerm(previousIndex), commitIndex: l.replica.log.Commit,
	}
	message := &fields.message
	message.Type, message.From, message.To, message.Term = &fields.kind, &fields.from, &fields.to, &fields.term
	message.Index, message.LogTerm, message.Commit, message.Entries = &fields.index, &fields.previousTerm, &fields.commitIndex, entries
	l.replica.sendRaftMessage(message)
}

// observeResponse reports whether Raft needs response too.
func (l *leader) observeResponse(nodeID uint64, response *pb.Message, envelope *peerpb.RaftMessage) (isForRaft bool) {
	// The last acknowledgements of a removed replica must not count for a later,
	// empty one on the same node.
	if !l.replica.descriptor.HasReplica(nodeID) {
		return false
	}
	f := l.getFollower(nodeID)
	if response.GetReject() {
		// Recovery protects only the acknowledgements that Raft has counted. Those of a
		// departing voter are not, so its disk may have lost them unnoticed.
		f.matchIndex = min(f.matchIndex, l.getProgress(nodeID).Match)
	}
	previousMatchIndex := f.matchIndex
	f.isMarked = envelope.Marked
	f.handleResponse(response, envelope.ProgressIndex, l.worker.loop.Now())
	if l.isBackloggedVoter(nodeID) {
		// It applies more than it reports. Without credit it could fall behind the retained log,
		// and a full disk accepts no snapshot.
		f.releaseAcknowledged(f.matchIndex)
	}
	l.replica.markDirty()
	if f.matchIndex > previousMatchIndex && l.replica.outgoing.HandleAcknowledgement(nodeID, f.matchIndex) {
		l.replica.resumeReplication(nodeID)
	}
	if isVoter := l.replica.descriptor.HasVoter(nodeID); isVoter && f.appliedIndex == 0 {
		l.addLaggingVoter(nodeID)
	} else if !isVoter && l.canChangeMembership() {
		// The term may end, or another voter fail, before the next tick.
		l.promoteIfReady(nodeID)
	} else if isVoter && response.GetType() == pb.MsgHeartbeatResp {
		l.handleLivenessReport(f, envelope.Liveness)
	}
	return !response.GetReject()
}

// sendAppends requires that the log holds all of Raft's entries.
func (l *leader) sendAppends() {
	log := l.getLogBounds()
	l.visitFollowers(func(f *follower) { f.sendAppends(log, l.announcesCommit) })
}

func (l *leader) endReplicationTurn() {
	l.recordHeldIndexes()
	l.sendAppends()
	replicatedIndex := l.replica.log.GetLastIndex()
	l.visitFollowers(func(f *follower) { replicatedIndex = min(replicatedIndex, f.matchIndex) })
	l.replica.log.ReplicatedIndex = replicatedIndex
	if l.manager != nil && l.split == nil && !l.switcher.isActive() && !l.isChangingMembership {
		l.announcesCommit = false
	}
}

// requestHeartbeats addresses the voters, for a confirmation round.
func (l *leader) requestHeartbeats() {
	l.visitFollowers(func(f *follower) { f.needsHeartbeat = f.needsHeartbeat || l.replica.descriptor.HasVoter(f.nodeID) })
}

func (l *leader) shouldSendHeartbeat(nodeID uint64) bool {
	return l.replica.descriptor.HasReplica(nodeID) && l.worker.view[nodeID].IsReachable && l.getFollower(nodeID).needsHeartbeat
}

func (l *leader) sendHeartbeats() {
	if l.replica.raft.BasicStatus().RaftState == raft.StateLeader {
		l.replica.raft.Tick()
	}
	l.replica.markDirty()
	l.worker.activateReplica(l.replica)
}

func (l *leader) tickReplication() (isBusy bool) {
	if len(l.confirmations) > 0 {
		l.requestHeartbeats()
	}
	shouldSend, log := false, l.getLogBounds()
	l.visitFollowers(func(f *follower) {
		f.needsHeartbeat = f.needsHeartbeat || l.isBackloggedVoter(f.nodeID)
		isBusy = f.tick(log) || isBusy
		shouldSend = f.needsHeartbeat && f.allowPoll(&l.worker.pollPacer, log.now) || shouldSend
	})
	if shouldSend {
		l.sendHeartbeats()
	}
	return isBusy
}

// handleViewChange contacts returning followers, which is also how a deposed
// leader learns of its successor. Without a quorum it stops answering.
func (l *leader) handleViewChange(previous liveness.View) {
	view := l.worker.view
	l.visitFollowers(func(f *follower) {
		if view[f.nodeID].IsReachable && view[f.nodeID] != previous[f.nodeID] {
			// Its last report may be from before a wipe, so it counts as marked until it answers.
			f.needsHeartbeat, f.isProbeDue, f.isMarked = true, true, true
			f.recordPoll(l.worker.loop.Now())
		}
	})
	l.sendHeartbeats()
	if !view.CanReachMajority(l.replica.descriptor) {
		l.redirectCalls()
	}
	l.switcher.switchIfDraining()
}

func (l *leader) redirectCalls() {
	for _, c := range slices.Clone(l.replica.calls.Members()) {
		l.worker.redirect(c, l.replica.getRoute())
	}
}

func (l *leader) getRetainedBase() uint64 { return l.replica.log.GetRetainedBase() }

func (l *leader) getRetainedTerm(index uint64) uint64 { return l.replica.log.GetRetainedTerm(index) }

func (l *leader) markDirty() { l.replica.markDirty() }

func (l *leader) readEntries(firstIndex uint64, maxBytes int) []*pb.Entry {
	return l.replica.log.ReadEntries(firstIndex, maxBytes)
}
