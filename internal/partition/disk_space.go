package partition

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn"
)

// minorityBacklogTimeout is how long deletes wait for a backlogged voter that the quorum does not
// need. It exceeds the time for which the engine lets a flush wait for compactions without progress.
const minorityBacklogTimeout = time.Minute

// catchUpStallTimeout is how long deletes wait for the next acknowledgement of a voter that puts await.
const catchUpStallTimeout = 2 * time.Second

// GetDiskShortage implements txn.Replica. A write needs space on the leader and on a
// majority, since a full voter that the quorum depends on could not stop replicating.
func (l *leader) GetDiskShortage() (shortage txn.DiskShortage) {
	w := l.worker
	ownState := w.runtime.GetDiskState()
	if ownState == api.DiskState_DISK_STATE_NORMAL && !w.viewHasFullDisk {
		return shortage
	}
	hasSpace := l.replica.descriptor.CanAcknowledge(func(id uint64) bool {
		peer := w.view[id]
		if id == w.nodeID {
			peer.DiskState = ownState
		}
		switch {
		case !l.isReplicating(id):
		case peer.DiskState == api.DiskState_DISK_STATE_NORMAL:
			return !l.delaysDiskDemotion(id)
		case peer.DiskState > shortage.State:
			shortage.State, shortage.NodeID = peer.DiskState, id
		}
		return false
	})
	shortage.IsTemporary = hasSpace
	if shortage.IsTemporary && ownState == api.DiskState_DISK_STATE_NORMAL {
		shortage = txn.DiskShortage{}
	}
	isShort := shortage.State != api.DiskState_DISK_STATE_NORMAL
	shortage.IsBacklogged = isShort && (w.replicaStore.isBacklogged() || !hasSpace && l.awaitsCatchUp()) || l.awaitsBackloggedVoter()
	return shortage
}

// isReplicating reports whether the voter nodeID can acknowledge new entries.
func (l *leader) isReplicating(nodeID uint64) bool {
	needsSnapshot := nodeID != l.worker.nodeID && l.getFollower(nodeID).GetNextIndex() <= l.replica.log.GetRetainedBase()
	return l.worker.view[nodeID].IsReachable && !l.replica.lagging.Contains(nodeID) && !needsSnapshot
}

// delaysDiskDemotion reports whether an exhausted voter stays a voter until nodeID has caught up.
// Writes would take its last space meanwhile. A match index of 0 is not known yet.
func (l *leader) delaysDiskDemotion(nodeID uint64) bool {
	isExhausted := func(id uint64) bool { return l.worker.view[id].IsDiskExhausted() }
	return nodeID != l.worker.nodeID && slices.ContainsFunc(l.replica.descriptor.Voters, isExhausted) &&
		l.getFollower(nodeID).GetMatchIndex() > 0 && l.getFollower(nodeID).IsFarBehind(l.replica.log)
}

// awaitsCatchUp reports whether a majority has space once the voters that are advancing have caught up.
// Deletes wait for them, since they could otherwise keep them behind, and the puts refused, for good.
func (l *leader) awaitsCatchUp() bool {
	return l.replica.descriptor.CanAcknowledge(func(id uint64) bool {
		if id == l.worker.nodeID {
			return l.isReplicating(id) && !l.worker.isDiskFull()
		}
		return l.isReplicating(id) && !l.worker.view[id].IsDiskFull() &&
			(!l.delaysDiskDemotion(id) || l.getFollower(id).GetStalledTickCount() < int(catchUpStallTimeout/tickInterval))
	})
}

// updateReportedIndex returns the applied index for a Raft message. It stops advancing while a
// voter is backlogged on a full disk, so that the leader delays deletes, which the log would have to keep.
// It is 0 only for a replica without state.
func (r *replica) updateReportedIndex() uint64 {
	isFrozen := r.reportedIndex != 0 && r.worker.isDiskFull() && r.worker.replicaStore.isBacklogged() && r.isVoter()
	if index := r.getAppliedIndex(); !isFrozen || index < r.reportedIndex {
		r.reportedIndex = index
	}
	return r.reportedIndex
}

// isBackloggedVoter reports whether nodeID is a follower with a full disk whose reported index is behind.
func (l *leader) isBackloggedVoter(nodeID uint64) bool {
	if !l.worker.viewHasFullDisk {
		return false
	}
	peer := l.worker.view[nodeID]
	return peer.IsDiskFull() && peer.IsReachable && nodeID != l.worker.nodeID && l.replica.descriptor.HasVoter(nodeID) && l.getFollower(nodeID).IsApplyOverdue()
}

func (l *leader) awaitsBackloggedVoter() bool {
	if !slices.ContainsFunc(l.replica.descriptor.Voters, l.isBackloggedVoter) {
		return false
	}
	isWithinTimeout := func(id uint64) bool {
		return l.isBackloggedVoter(id) && l.worker.loop.Now()-l.getFollower(id).GetOverdueTime() < minorityBacklogTimeout
	}
	return slices.ContainsFunc(l.replica.descriptor.Voters, isWithinTimeout) ||
		!l.replica.descriptor.CanAcknowledge(func(id uint64) bool { return l.isReplicating(id) && !l.isBackloggedVoter(id) })
}

func (s *ReplicaStore) isBacklogged() bool { return s.Engine.IsBacklogged() || s.isCheckpointBehind() }

// isCheckpointBehind reports whether the next checkpoint is due before the current one has
// truncated the log. The engine reports a backlog only after two memtables, which can exceed
// the reserve of a small disk.
func (s *ReplicaStore) isCheckpointBehind() bool {
	base, interval := s.getCheckpointSchedule()
	return s.isCheckpointing.Load() && s.Log.GetPosition() >= base+2*interval
}

func (w *worker) isDiskFull() bool {
	return w.runtime.GetDiskState() != api.DiskState_DISK_STATE_NORMAL
}
