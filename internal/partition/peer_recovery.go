package partition

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// HandlePeerRecovery implements rejoin.Target.
func (r *replica) HandlePeerRecovery(uint64) {
	r.peerRecoveryIndex = r.log.GetLastIndex()
	if l := r.leader; l != nil && l.manager != nil {
		l.manager.HandlePeerRecovery()
	}
}

// ListRecoveryCounts implements service.RestartView.
func (l *leader) ListRecoveryCounts() (counts []*api.ReplicaProgress) {
	for _, entry := range l.replica.log.Progress {
		if entry.RecoveryCount != 0 {
			counts = append(counts, &api.ReplicaProgress{NodeId: entry.NodeId, RecoveryCount: entry.RecoveryCount})
		}
	}
	return counts
}

// HasQuorumKeptRunning implements service.RestartView.
func (l *leader) HasQuorumKeptRunning(restartedIDs []uint64) bool {
	return l.replica.descriptor.HasQuorum(func(voterID uint64) bool {
		return voterID == l.worker.nodeID || !slices.Contains(restartedIDs, voterID) && l.getFollower(voterID).GetMatchIndex() > l.replica.peerRecoveryIndex
	})
}
