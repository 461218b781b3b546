package partition

import (
	"cmp"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/replication"
)

// A failover can leave all of a node's leaders to one voter, because the others are absent or
// lack entries. The controller needs seconds to notice that, and longer if it has failed over
// too. While calls wait for the loop, such a leader therefore hands off by itself to a voter that
// leads fewer partitions. See journal/second-crash.md.

const (
	// reliefPeriod is how long after the failover, or after a voter's catch-up, such a leader may move.
	// The controller, which weighs leaders by their load, has observed the cluster by then.
	reliefPeriod = 5 * time.Second
	// minSurplusDivisor divides a loop's leader count into the least difference that moves one.
	minSurplusDivisor = 4
)

// leaderShare describes the user partitions of a loop that have a replica on one other node.
type leaderShare struct {
	// ownCount and peerCount are the numbers that this node and the other one lead, or are taking over.
	ownCount, peerCount int
	// isCatchingUp is set if the other node lacks entries of a leader of the loop, or has yet to apply them.
	isCatchingUp bool
}

// leaderShares caches the results of worker.measureLeaderShare for the turn that began at time.
type leaderShares struct {
	sharesByNodeID map[uint64]*leaderShare
	time           time.Duration
}

// relieveLoop runs once per tick.
func (l *leader) relieveLoop() {
	w, now := l.worker, l.worker.loop.Now()
	if !l.isAccidental || w.replicaStore.Settings.DisableRelief || l.replica.id == api.MetadataPartitionID {
		return
	}
	l.visitFollowers(func(f *replication.Follower) {
		if l.isCatchingUp(f) {
			l.catchUpTime = now
		} else if now-max(l.takeoverTime, l.catchUpTime) < reliefPeriod && w.permits.HasAnyBacklog() && l.canRelieveTo(f) {
			l.switchIfSurplus(f.NodeID)
		}
	})
}

// isCatchingUp reports whether f is reachable, and could not take over at once.
func (l *leader) isCatchingUp(f *replication.Follower) bool {
	return l.worker.view[f.NodeID].IsHealthy() && (l.replica.lagging.Contains(f.NodeID) || !f.IsLive(l.replica.log.Commit) || f.HasApplyBacklog())
}

func (l *leader) canRelieveTo(f *replication.Follower) bool {
	self, target := l.worker.view[l.worker.nodeID], l.worker.view[f.NodeID]
	return l.canChangeMembership() && !l.switcher.IsActive() && l.switcher.CanSucceed(f.NodeID) && !f.HasLostData() &&
		target.IsPreferredLeader() && target.LeaderRank == self.LeaderRank
}

// switchIfSurplus waits for all of the loop's catch-ups of nodeID, which its leaders would slow down.
func (l *leader) switchIfSurplus(nodeID uint64) {
	share := l.worker.getLeaderShare(nodeID)
	if !share.isCatchingUp && share.ownCount-share.peerCount >= max(2, share.ownCount/minSurplusDivisor) {
		share.ownCount--
		share.peerCount++
		l.switcher.StartSwitch(nodeID)
	}
}

func (w *worker) getLeaderShare(nodeID uint64) *leaderShare {
	if w.shares.sharesByNodeID == nil || w.shares.time != w.loop.Now() {
		w.shares = leaderShares{map[uint64]*leaderShare{}, w.loop.Now()}
	}
	if w.shares.sharesByNodeID[nodeID] == nil {
		w.shares.sharesByNodeID[nodeID] = w.measureLeaderShare(nodeID)
	}
	return w.shares.sharesByNodeID[nodeID]
}

func (w *worker) measureLeaderShare(nodeID uint64) *leaderShare {
	share := &leaderShare{}
	for _, r := range w.replicas.Members() {
		switch l := r.leader; {
		case r.id == api.MetadataPartitionID || !r.descriptor.HasVoter(nodeID):
		case l != nil && !l.switcher.IsActive():
			share.ownCount++
			share.isCatchingUp = share.isCatchingUp || l.isCatchingUp(l.getFollower(nodeID))
		case l != nil && l.switcher.IsTarget(nodeID), cmp.Or(r.group.GetLeaderID(), r.log.Vote) == nodeID:
			share.peerCount++
		}
	}
	return share
}
