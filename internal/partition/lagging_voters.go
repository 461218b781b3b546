package partition

import (
	"slices"

	"github.com/handoffdb/handoffdb/internal/partition/replication"
)

// isCatchingUp reports whether this replica is a lagging voter, or a learner that is to stay.
func (r *replica) isCatchingUp() bool {
	self, partition := r.worker.nodeID, r.getNewestDescriptor()
	return r.leader == nil && (r.lagging.Contains(self) || !partition.HasVoter(self) && !partition.IsLeaving(self))
}

func (r *replica) setLaggingVoters(nodeIDs []uint64) {
	if r.lagging.SetIDs(nodeIDs) {
		r.worker.activateReplica(r)
	}
}

// IsLagging reports whether nodeID votes in a partition with which it has not caught up.
func (s *ReplicaStore) IsLagging(partitionID, nodeID uint64) bool {
	return s.laggingVoters.IsLagging(partitionID, nodeID)
}

// updateLaggingVoters drops the nodes that have caught up or no longer vote, and renews
// the followers' leases. No change of members may be in progress.
func (l *leader) updateLaggingVoters() {
	w, r := l.worker, l.replica
	isObsolete := func(id uint64) bool {
		return id == w.nodeID || !r.descriptor.HasVoter(id) || l.getFollower(id).HasCaughtUp(r.log)
	}
	if nodeIDs, isDue := r.lagging.PlanAnnouncement(isObsolete, &w.pollPacer, w.loop.Now()); isDue {
		l.announceLaggingVoters(nodeIDs)
	}
}

func (l *leader) addLaggingVoter(nodeID uint64) {
	if lagging := &l.replica.lagging; !lagging.Contains(nodeID) {
		l.announceLaggingVoters(append(slices.Clone(lagging.ListIDs()), nodeID))
	}
}

func (l *leader) announceLaggingVoters(nodeIDs []uint64) {
	l.replica.setLaggingVoters(nodeIDs)
	l.visitFollowers((*replication.Follower).RequestHeartbeat)
	l.SendHeartbeats()
}
