package partition

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/liveness"
)

const (
	// maxFollowerLagBytes is how far a healthy follower may be behind before bulk
	// writes wait for it.
	maxFollowerLagBytes = 4 << 20
	// commitDelayTicks is how long a follower that has all entries waits for the
	// commit index, which otherwise travels with the next entry.
	commitDelayTicks = 5
)

// follower is what a leader tracks about another replica, beside Raft's progress.
type follower struct {
	nodeID uint64
	// matchIndex, appliedIndex and isMarked are the follower's last reports.
	matchIndex, appliedIndex uint64
	isMarked                 bool
	responseCount            int
	// startOffset is the log offset of the term's first matchIndex.
	startOffset int
	// quietTickCount counts the ticks since the follower's log last advanced.
	quietTickCount int
	// needsHeartbeat is set until the follower answers a heartbeat.
	needsHeartbeat bool
	// isProbing lets this turn's empty appends through, which then test for lost
	// entries instead of only announcing the commit index.
	isProbing bool
}

func (l *leader) getFollower(nodeID uint64) *follower {
	for _, f := range l.followers {
		if f.nodeID == nodeID {
			return f
		}
	}
	f := &follower{nodeID: nodeID}
	l.followers = append(l.followers, f)
	return f
}

// visitFollowers calls visit for each other member of the partition.
func (l *leader) visitFollowers(visit func(*follower)) {
	for _, nodeIDs := range [2][]uint64{l.descriptor.Voters, l.descriptor.Learners} {
		for _, nodeID := range nodeIDs {
			if nodeID != l.host.set.NodeID {
				visit(l.getFollower(nodeID))
			}
		}
	}
}

func (l *leader) dropFollower(nodeID uint64) {
	l.closeOutgoingSnapshot(l.findOutgoingSnapshot(nodeID))
	l.followers = slices.DeleteFunc(l.followers, func(f *follower) bool { return f.nodeID == nodeID })
}

func (l *leader) getProgress(nodeID uint64) (progress tracker.Progress) {
	l.raft.WithProgress(func(id uint64, _ raft.ProgressType, found tracker.Progress) {
		if id == nodeID {
			progress = found
		}
	})
	return progress
}

func (l *leader) observeResponse(nodeID uint64, response *pb.Message, envelope *api.RaftMessage) {
	// The last acknowledgements of a removed replica must not count for a later,
	// empty one on the same node.
	if !l.descriptor.HasReplica(nodeID) {
		return
	}
	f := l.getFollower(nodeID)
	wasMarked := f.isMarked
	f.appliedIndex, f.isMarked = envelope.ProgressIndex, envelope.Marked
	f.responseCount++
	hasAdvanced := wasMarked && !f.isMarked
	switch {
	case response.GetType() == pb.MsgHeartbeatResp:
		f.needsHeartbeat, f.isProbing = false, true
	case response.GetReject():
		f.isProbing = true
	case response.GetIndex() > f.matchIndex:
		if f.matchIndex == 0 {
			f.startOffset = l.getRetainedOffset(response.GetIndex())
		}
		f.matchIndex, f.quietTickCount = response.GetIndex(), 0
		if transfer := l.findOutgoingSnapshot(nodeID); transfer != nil && f.matchIndex >= transfer.index {
			l.endOutgoingSnapshot(transfer)
		}
		hasAdvanced = true
	}
	// The term may end before the next tick.
	if hasAdvanced && !l.descriptor.HasVoter(nodeID) && l.canChangeMembership() {
		l.promoteIfCurrent(nodeID)
	}
}

// shouldSend drops messages that a follower does not need. Half of Raft's
// messages would otherwise only announce or acknowledge the commit index.
func (l *leader) shouldSend(message *pb.Message) bool {
	f := l.getFollower(message.GetTo())
	switch {
	case message.GetType() == pb.MsgHeartbeat:
		return f.needsHeartbeat
	case l.host.view[f.nodeID].IsDead && !l.host.view[f.nodeID].IsReachable:
		l.raft.ReportUnreachable(f.nodeID)
		return false
	case l.isWithheldFrom(f.nodeID):
		return false
	case (l.isChangingMembership || l.manager == nil) && !l.descriptor.HasVoter(f.nodeID):
		// Invariant: a learner receives its promotion only once that is committed.
		// Otherwise it could hold committed entries without knowing that it may campaign.
		return false
	}
	return len(message.Entries) > 0 || f.isProbing || l.announcesCommit
}

func (l *leader) endReplicationTurn() {
	replicatedIndex := l.log.getLastIndex()
	l.visitFollowers(func(f *follower) {
		f.isProbing = false
		replicatedIndex = min(replicatedIndex, f.matchIndex)
	})
	l.replicatedIndex = replicatedIndex
	if l.manager != nil && l.split == nil && l.change == nil && !l.isChangingMembership {
		l.announcesCommit = false
	}
}

func (l *leader) requestHeartbeats() {
	l.visitFollowers(func(f *follower) { f.needsHeartbeat = true })
}

// sendHeartbeats reaches the followers that need one.
func (l *leader) sendHeartbeats() {
	if l.raft.BasicStatus().RaftState == raft.StateLeader {
		l.raft.Tick()
	}
	l.markDirty()
	l.host.activateReplica(l.replica)
}

// tickReplication repairs lost messages. It reports false once every reachable
// follower has applied the whole log; the partition is then silent.
func (l *leader) tickReplication() (isBusy bool) {
	if len(l.confirmations) > 0 {
		l.requestHeartbeats()
	}
	shouldSend, lastIndex := false, l.log.getLastIndex()
	l.visitFollowers(func(f *follower) {
		if !l.host.view[f.nodeID].IsReachable {
			f.needsHeartbeat = false
			return
		}
		f.quietTickCount++
		if f.isMarked || f.matchIndex < lastIndex && f.quietTickCount > 1 || f.appliedIndex < lastIndex && f.quietTickCount > commitDelayTicks {
			f.needsHeartbeat = true
		}
		shouldSend = shouldSend || f.needsHeartbeat
		isBusy = isBusy || f.needsHeartbeat || f.appliedIndex < lastIndex
	})
	if shouldSend {
		l.sendHeartbeats()
	}
	return isBusy
}

// hasLaggingFollower reports whether a healthy follower is far behind, and can catch up.
func (l *leader) hasLaggingFollower() (isLagging bool) {
	l.visitFollowers(func(f *follower) {
		isReadingArchive := l.getRetainedBase() <= f.matchIndex && f.matchIndex < l.log.baseIndex && f.quietTickCount < int(transferTimeout/tickInterval)
		isBehind := l.isReceivingSnapshot(f.nodeID) || isReadingArchive || l.log.getBytesAfter(f.matchIndex) > maxFollowerLagBytes && f.matchIndex >= l.log.baseIndex
		isLagging = isLagging || isBehind && l.host.view[f.nodeID].IsHealthy() && !l.host.view[f.nodeID].IsDiskExhausted()
	})
	return isLagging
}

// handleViewChange contacts returning followers, which is also how a deposed
// leader learns of its successor. Without a quorum it stops answering.
func (l *leader) handleViewChange(previous liveness.View) {
	view := l.host.view
	l.visitFollowers(func(f *follower) {
		if view[f.nodeID].IsReachable && view[f.nodeID] != previous[f.nodeID] {
			// Its last report may be from before a wipe, so it counts as marked until it answers.
			f.needsHeartbeat, f.isMarked = true, true
		}
	})
	l.sendHeartbeats()
	if !view.CanReachMajority(l.descriptor.Voters) {
		l.redirectCalls()
	}
	l.switchIfDraining()
}

func (l *leader) redirectCalls() {
	for _, c := range slices.Clone(l.calls.Members()) {
		l.host.redirect(c, l.getRoute())
	}
}
