package partition

import (
	"slices"

	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// peerRecoveries are the latest restarts of other replicas, whose disks may be old copies.
type peerRecoveries struct {
	service.PeerRecovery
	// nodeIDs have recovered since the applied clock has been clock.
	nodeIDs []uint64
	clock   int64
}

// HandlePeerRecovery implements rejoin.Target. A leader that was cut off or paused keeps its term if the others
// lose all that they have done meanwhile. A quorum of voters that have kept running excludes that.
func (r *replica) HandlePeerRecovery(nodeID uint64) {
	recoveries, clock := &r.peerRecoveries, r.GetAppliedState().GetClock()
	if recoveries.clock != clock {
		*recoveries = peerRecoveries{clock: clock}
	}
	if recoveries.Time = r.worker.loop.Now(); !slices.Contains(recoveries.nodeIDs, nodeID) {
		recoveries.nodeIDs = append(recoveries.nodeIDs, nodeID)
	}
	// The clock of any other replica may be far behind, as before the replay of its log.
	if l := r.leader; l != nil && l.manager != nil {
		if recoveries.LeaderClock = clock; !r.descriptor.HasQuorum(l.hasKeptRunning) {
			l.manager.RecordClockGap()
		}
	}
}

func (l *leader) hasKeptRunning(voterID uint64) bool {
	return voterID == l.worker.nodeID ||
		l.worker.view[voterID].IsReachable && !l.getFollower(voterID).IsRecovering() && !slices.Contains(l.replica.peerRecoveries.nodeIDs, voterID)
}

// GetPeerRecovery implements txn.Replica. It discards the clock of a leader that another has replaced.
func (l *leader) GetPeerRecovery() service.PeerRecovery {
	r := l.replica
	if r.election.GetPreviousLeaderID() != l.worker.nodeID {
		r.peerRecoveries.LeaderClock = 0
	}
	recovery := r.peerRecoveries.PeerRecovery
	recovery.CommittedClock, l.takeover.committedClock = l.takeover.committedClock, 0
	return recovery
}
