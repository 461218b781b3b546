package partition

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/partition/replication"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// promotionLead is how long the backlog of a returned node waits, so that the recoveries and promotions
// of its other replicas do not queue behind it. Until those end, their partitions tolerate no failure.
const promotionLead = 100 * time.Millisecond

func (l *leader) getFollower(nodeID uint64) *replication.Follower {
	return l.replicator.GetFollower(nodeID)
}

// visitFollowers calls visit for each other member of the partition.
func (l *leader) visitFollowers(visit func(*replication.Follower)) {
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
	l.replicator.RemoveFollower(nodeID)
	l.links.ForgetReplica(nodeID)
}

func (l *leader) GetLogBounds() replication.LogBounds {
	return replication.LogBounds{CommitIndex: l.replica.log.Commit, LastIndex: l.replica.log.GetLastIndex(), ReplicatedIndex: l.replica.log.ReplicatedIndex, Now: l.worker.loop.Now()}
}

func (l *leader) GetSendPolicy(nodeID uint64) replication.SendPolicy {
	switch peer := l.worker.view[nodeID]; {
	case !peer.IsReachable:
		return replication.PolicyUnreachable
	case l.switcher.IsWithheldFrom(nodeID), peer.IsCongested && !l.needsFollower(nodeID):
		return replication.PolicyWithheld
	case l.replica.lagging.Contains(nodeID) && l.worker.loop.Now() < l.catchUpStartTime && !l.needsFollower(nodeID):
		return replication.PolicyWithheld
	case (l.isChangingMembership || l.manager == nil) && !l.replica.descriptor.HasVoter(nodeID):
		// Invariant: a learner receives its promotion only once that is committed.
		// Otherwise it could hold committed entries without knowing that it may campaign.
		return replication.PolicyWithheld
	}
	return replication.PolicyOpen
}

// isCurrent reports whether nodeID can acknowledge the next entry at once.
func (l *leader) isCurrent(nodeID uint64) bool {
	return l.worker.view[nodeID].IsHealthy() && nodeID != l.excludedID && (nodeID == l.worker.nodeID || l.getFollower(nodeID).IsLive(l.replica.log.Commit))
}

// needsFollower reports whether a commit, a switch or a change of members may wait for nodeID.
func (l *leader) needsFollower(nodeID uint64) bool {
	canReplace := func(id uint64) bool { return id != nodeID && l.isCurrent(id) && !l.worker.view[id].IsDegraded }
	return !l.isServing() || l.switcher.IsActive() || l.isChangingMembership || !l.replica.descriptor.CanAcknowledge(canReplace)
}

// isNeededForQuorum reports whether no commit is acknowledged without nodeID.
func (l *leader) isNeededForQuorum(nodeID uint64) bool {
	return !l.replica.descriptor.CanAcknowledge(func(id uint64) bool { return id != nodeID && l.isCurrent(id) })
}

func (l *leader) IsAwaited(nodeID uint64) bool {
	return l.switcher.IsTarget(nodeID) || l.replica.descriptor.ExpectsVoteOf(nodeID) && !l.replica.descriptor.CanAcknowledge(l.isCurrent)
}

func (l *leader) SendAppend(nodeID, previousIndex uint64, entries []raftlog.Entry) {
	l.replica.sendRaftMessage(l.replica.group.NewAppend(nodeID, previousIndex, entries))
}

// observeResponse reports whether Raft needs response too.
func (l *leader) observeResponse(nodeID uint64, response consensus.Message, envelope *peerpb.RaftMessage) (isForRaft bool) {
	// The last acknowledgements of a removed replica must not count for a later,
	// empty one on the same node.
	if !l.replica.descriptor.HasReplica(nodeID) {
		return false
	}
	f := l.getFollower(nodeID)
	if response.IsRejection() {
		// Recovery protects only the acknowledgements that Raft has counted. Those of a
		// departing voter are not, so its disk may have lost them unnoticed.
		f.LimitMatchIndex(l.replica.group.GetMatchIndex(nodeID))
	}
	previousMatchIndex := f.GetMatchIndex()
	hintIndex, hintTerm := response.GetRejectionHint()
	f.HandleResponse(replication.Response{
		IsHeartbeat: response.GetKind() == consensus.KindHeartbeatResponse, IsRejected: response.IsRejection(), Index: response.GetAnsweredIndex(),
		HintIndex: hintIndex, HintTerm: hintTerm, AppliedIndex: envelope.ProgressIndex, HasLostData: envelope.Marked,
	}, l.worker.loop.Now())
	if l.isBackloggedVoter(nodeID) {
		// It applies more than it reports. Without credit it could fall behind the retained log,
		// and a full disk accepts no snapshot.
		f.ReleaseAcknowledged()
	} else if f.IsCreditAwaitingApply() && l.isNeededForQuorum(nodeID) {
		f.PostponeApply()
	}
	l.replica.markDirty()
	if f.GetMatchIndex() > previousMatchIndex && l.replica.outgoing.HandleAcknowledgement(nodeID, f.GetMatchIndex()) {
		l.replica.resumeReplication(nodeID)
	}
	if isVoter := l.replica.descriptor.HasVoter(nodeID); isVoter && f.GetAppliedIndex() == 0 {
		l.addLaggingVoter(nodeID)
	} else if !isVoter {
		// The term may end, or another voter fail, before the next tick.
		l.executePlan(l.planMembership(nodeID, nil))
	} else if response.GetKind() == consensus.KindHeartbeatResponse {
		l.handleLivenessReport(nodeID, envelope.Liveness)
	}
	return !response.IsRejection()
}

// sendAppends requires that the log holds all of Raft's entries.
func (l *leader) sendAppends() {
	log := l.GetLogBounds()
	l.visitFollowers(func(f *replication.Follower) { f.SendAppends(log, l.announcesCommit) })
}

func (l *leader) endReplicationTurn() {
	l.recordHeldIndexes()
	l.sendAppends()
	replicatedIndex := l.replica.log.GetLastIndex()
	l.visitFollowers(func(f *replication.Follower) { replicatedIndex = min(replicatedIndex, f.GetMatchIndex()) })
	l.replica.log.ReplicatedIndex = replicatedIndex
	if l.manager != nil && l.split == nil && !l.switcher.IsActive() && !l.isChangingMembership {
		l.announcesCommit = false
	}
}

// requestHeartbeats addresses the voters, for a confirmation round.
func (l *leader) requestHeartbeats() {
	l.visitFollowers(func(f *replication.Follower) {
		if l.replica.descriptor.HasVoter(f.NodeID) {
			f.RequestHeartbeat()
		}
	})
}

func (l *leader) shouldSendHeartbeat(nodeID uint64) bool {
	return l.replica.descriptor.HasReplica(nodeID) && l.worker.view[nodeID].IsReachable && l.getFollower(nodeID).NeedsHeartbeat()
}

func (l *leader) SendHeartbeats() {
	l.replica.group.SendHeartbeats()
	l.replica.markDirty()
	l.worker.activateReplica(l.replica)
}

func (l *leader) tickReplication() (isBusy bool) {
	if l.confirmations.HasCallbacks() {
		l.requestHeartbeats()
	}
	shouldSend, log := false, l.GetLogBounds()
	l.visitFollowers(func(f *replication.Follower) {
		if l.isBackloggedVoter(f.NodeID) {
			f.RequestHeartbeat()
		}
		isBusy = f.Tick(log) || isBusy
		shouldSend = f.NeedsHeartbeat() && f.AllowPoll(&l.worker.pollPacer, log.Now) || shouldSend
	})
	if shouldSend {
		l.SendHeartbeats()
	}
	return isBusy
}

// handleViewChange contacts returning followers, which is also how a deposed
// leader learns of its successor. Without a quorum it stops answering.
func (l *leader) handleViewChange(previous liveness.View) {
	view := l.worker.view
	l.visitFollowers(func(f *replication.Follower) {
		if view[f.NodeID].IsReachable && view[f.NodeID] != previous[f.NodeID] {
			if f.RecordReturn(l.worker.loop.Now()); previous[f.NodeID].IsDead {
				l.catchUpStartTime = l.worker.loop.Now() + promotionLead
			}
			if previous[f.NodeID].IsDead && f.NodeID == l.findStoppedVoter() && !f.HasCaughtUp(l.replica.log) {
				l.addLaggingVoter(f.NodeID)
			}
		}
	})
	l.SendHeartbeats()
	if !view.CanReachCopies(l.replica.descriptor, 0) {
		l.redirectCalls()
	}
	l.switcher.SwitchIfDraining()
}

func (l *leader) redirectCalls() {
	for _, c := range slices.Clone(l.replica.calls.Members()) {
		l.worker.redirect(c, l.replica.getRoute())
	}
}
