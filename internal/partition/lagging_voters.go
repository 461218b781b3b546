package partition

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/partition/replication"
)

// A returned replica is promoted before it has caught up, so that the partition survives
// the crash of another voter meanwhile. It is a lagging voter until it has. Raft treats it
// like any voter, and whatever would make the partition depend on it must wait.
//
// The leader keeps the list, and sends it with every append and heartbeat, so that its
// successor has it too. No commit depends on it. See journal/early-promotion.md.

// laggingLeaseTicks is how long a follower keeps the list without a message from a
// leader. It spans an election.
const laggingLeaseTicks = int(2 * time.Second / tickInterval)

// laggingVoters is a replica's copy of the list.
type laggingVoters struct {
	// nodeIDs is immutable, since messages and other loops share it.
	nodeIDs []uint64
	// ageTickCount counts the ticks since the list was set.
	ageTickCount int
}

func (r *replica) isLagging(nodeID uint64) bool { return slices.Contains(r.lagging.nodeIDs, nodeID) }

// isCatchingUp reports whether this replica is a lagging voter, or a learner that is to stay.
func (r *replica) isCatchingUp() bool {
	self, partition := r.worker.nodeID, r.getNewestDescriptor()
	return r.leader == nil && (r.isLagging(self) || !partition.HasVoter(self) && partition.Leaving != self)
}

func (r *replica) setLaggingVoters(nodeIDs []uint64) {
	if r.lagging.ageTickCount = 0; slices.Equal(r.lagging.nodeIDs, nodeIDs) {
		return
	}
	r.lagging.nodeIDs = nodeIDs
	if len(nodeIDs) == 0 {
		r.worker.replicaStore.laggingVoters.Delete(r.id)
	} else {
		r.worker.replicaStore.laggingVoters.Store(r.id, nodeIDs)
		r.worker.activateReplica(r)
	}
}

// IsLagging reports whether nodeID votes in a partition with which it has not caught up.
func (s *ReplicaStore) IsLagging(partitionID, nodeID uint64) bool {
	nodeIDs, found := s.laggingVoters.Load(partitionID)
	return found && slices.Contains(nodeIDs.([]uint64), nodeID)
}

// tickLaggingVoters ends the lease of a follower, which may have missed the empty list.
func (r *replica) tickLaggingVoters() (isBusy bool) {
	if r.lagging.ageTickCount++; r.leader == nil && r.lagging.ageTickCount > laggingLeaseTicks {
		r.setLaggingVoters(nil)
	}
	return len(r.lagging.nodeIDs) > 0
}

// updateLaggingVoters drops the nodes that have caught up or no longer vote, and renews
// the followers' leases. No change of members may be in progress.
func (l *leader) updateLaggingVoters() {
	if len(l.replica.lagging.nodeIDs) == 0 {
		return
	}
	nodeIDs := slices.DeleteFunc(slices.Clone(l.replica.lagging.nodeIDs), func(id uint64) bool {
		return id == l.worker.nodeID || !l.replica.descriptor.HasVoter(id) || l.hasCaughtUp(id)
	})
	now, ageTickCount := l.worker.loop.Now(), l.replica.lagging.ageTickCount
	if len(nodeIDs) < len(l.replica.lagging.nodeIDs) || ageTickCount >= laggingLeaseTicks/2 || l.worker.pollPacer.AllowRetry(now, now-time.Duration(ageTickCount)*tickInterval) {
		l.announceLaggingVoters(nodeIDs)
	}
}

func (l *leader) addLaggingVoter(nodeID uint64) {
	if !l.replica.isLagging(nodeID) {
		l.announceLaggingVoters(append(slices.Clone(l.replica.lagging.nodeIDs), nodeID))
	}
}

func (l *leader) announceLaggingVoters(nodeIDs []uint64) {
	l.replica.setLaggingVoters(nodeIDs)
	l.visitFollowers(func(f *replication.Follower) { f.RequestHeartbeat() })
	l.SendHeartbeats()
}

// hasCaughtUp reports whether a follower keeps up with the log.
func (l *leader) hasCaughtUp(nodeID uint64) bool {
	f := l.getFollower(nodeID)
	return !l.isFarBehind(nodeID) && f.GetQuietTickCount() <= 1 || f.GetMatchIndex() == l.replica.log.GetLastIndex()
}

// canPromoteEarly reports whether a learner may vote before it has caught up. The two
// voters remain a majority. A second or a fourth voter would make the quorum larger.
func (l *leader) canPromoteEarly(learnerID uint64) bool {
	f := l.getFollower(learnerID)
	return len(l.replica.descriptor.Voters) == 2 && f.GetResponseCount() > 0 && (f.GetAppliedIndex() > 0 || l.replica.descriptor.HasDemoted(learnerID))
}
