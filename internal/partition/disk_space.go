package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn"
)

// GetDiskShortage implements txn.Replica. A write needs space on the leader and on a
// majority, since a full voter that the quorum depends on could not stop replicating.
func (l *leader) GetDiskShortage() (shortage txn.DiskShortage) {
	h := l.host
	ownState := h.Runtime.GetDiskState()
	hasSpace := l.descriptor.HasQuorum(func(id uint64) bool {
		peer := h.view[id]
		if id == h.set.NodeID {
			peer.DiskState = ownState
		}
		switch {
		case !peer.IsReachable || l.isLagging(id):
		case peer.DiskState == api.DiskState_DISK_STATE_NORMAL:
			return true
		case peer.DiskState > shortage.State:
			shortage.State, shortage.NodeID = peer.DiskState, id
		}
		return false
	})
	shortage.IsTemporary = hasSpace
	if shortage.IsTemporary && ownState == api.DiskState_DISK_STATE_NORMAL {
		return txn.DiskShortage{}
	}
	shortage.IsBacklogged = shortage.State != api.DiskState_DISK_STATE_NORMAL && (h.set.Engine.IsBacklogged() || h.set.isCheckpointBehind())
	return shortage
}

// isCheckpointBehind reports whether the next checkpoint is due before the current one has
// truncated the log. The engine reports a backlog only after two memtables, which can exceed
// the reserve of a small disk.
func (s *Set) isCheckpointBehind() bool {
	nextDuePosition := s.checkpointPosition.Load() + 2*s.Settings.CheckpointBytes
	return s.isCheckpointing.Load() && s.Log.GetPosition() >= nextDuePosition
}

// mustSpareDisk reports whether further writes would fill the last space of a voter. It
// then becomes a learner, which may drop them. Without such writes it stays, so that it
// receives the deletes.
func (l *leader) mustSpareDisk(voterID uint64) bool {
	return l.host.view[voterID].IsDiskExhausted() && l.GetDiskShortage().State == api.DiskState_DISK_STATE_NORMAL
}

func (h *host) isDiskFull() bool { return h.Runtime.GetDiskState() != api.DiskState_DISK_STATE_NORMAL }

// isRivalCandidate reports whether this node ranks its campaigns against those of a voter.
// Full or degraded nodes rank themselves among each other, or they would all campaign at once.
func (h *host) isRivalCandidate(voterID uint64) bool {
	peer, self := h.view[voterID], h.view[h.set.NodeID]
	return peer.IsPreferredLeader() || peer.AcceptsLeaders() && self.IsDegraded || peer.IsHealthy() && !peer.IsDraining && self.IsDiskFull()
}
