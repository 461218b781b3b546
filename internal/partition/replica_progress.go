package partition

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/partition/replication"
)

// Each replica keeps the highest known api.ReplicaProgress of every member of its partition,
// in each record of its log. Leaders and recovery replies pass it on. A replica whose disk
// has less than a peer's entry for it has an old disk.
//
// Invariant: a value leaves its node only once it is durable there, so no crash marks a replica.
//
// Invariant: a recovery ends only once all voters have synced its count, so each of them
// detects a copy of the disk from before that recovery.

const (
	// initialIndex is the applied index of a new partition. A child of a split may
	// acknowledge it before the split's commit index is durable.
	initialIndex = 1
	// progressSaveTicks is how long changed progress waits for another record to carry it.
	progressSaveTicks = 2
	// recoveriesPerGeneration exceeds a replica's recoveries under one descriptor. The counts of
	// a replica that is added again thus exceed those of its predecessor, which a peer may still have.
	recoveriesPerGeneration = 1 << 16
)

// raiseProgress raises the entry of nodeID to at least heldIndex and recoveryCount.
func (r *replica) raiseProgress(nodeID, heldIndex, recoveryCount uint64) {
	entry := r.log.Progress.FindEntry(nodeID)
	if heldIndex <= max(entry.GetHeldIndex(), initialIndex) && recoveryCount <= entry.GetRecoveryCount() {
		return
	}
	if entry == nil {
		entry = &api.ReplicaProgress{NodeId: nodeID}
		r.log.Progress = append(r.log.Progress, entry)
	}
	isNewRecovery := recoveryCount > entry.RecoveryCount && nodeID != r.worker.nodeID
	if entry.RecoveryCount = max(entry.RecoveryCount, recoveryCount); heldIndex > initialIndex {
		entry.HeldIndex = max(entry.HeldIndex, heldIndex)
	}
	if r.mark.saveTickCount == 0 {
		r.mark.saveTickCount = progressSaveTicks
		r.worker.activateReplica(r)
	}
	if isNewRecovery && !r.group.IsStarted() && r.recovery.syncedCount != 0 {
		r.sendRecoveryProbe(nodeID)
	}
}

// mergeProgress adopts a peer's entries for the other nodes.
func (r *replica) mergeProgress(entries raftlog.ProgressTable) {
	for _, entry := range entries {
		if entry.NodeId != r.worker.nodeID {
			r.raiseProgress(entry.NodeId, entry.HeldIndex, entry.RecoveryCount)
		}
	}
}

// pruneProgress drops the entries of removed replicas.
func (r *replica) pruneProgress() {
	newest := r.getNewestDescriptor()
	r.log.Progress = slices.DeleteFunc(slices.Clone(r.log.Progress), func(entry *api.ReplicaProgress) bool {
		return !r.descriptor.HasReplica(entry.NodeId) && !newest.HasReplica(entry.NodeId)
	})
}

// tickProgress saves the progress of a partition that has become idle.
func (r *replica) tickProgress() (isBusy bool) {
	if r.mark.saveTickCount > 1 {
		r.mark.saveTickCount--
	} else if r.mark.saveTickCount == 1 && !r.incoming.IsInstalling() {
		r.writeRecord(nil)
	}
	return r.mark.saveTickCount > 0
}

// recordHeldIndexes uses the leader's applied index, since the followers can commit an
// entry before the leader has synced it.
func (l *leader) recordHeldIndexes() {
	l.replica.raiseProgress(l.worker.nodeID, l.replica.getAppliedIndex(), 0)
	l.visitFollowers(func(f *replication.Follower) {
		l.replica.raiseProgress(f.NodeID, min(f.GetMatchIndex(), l.replica.log.Commit), 0)
	})
}

// initializeRecoveryCount lets the sole voter of an unsafe recovery, whose log is new, continue above
// every earlier count.
func (r *replica) initializeRecoveryCount() {
	if r.state != nil && r.isSoleVoterOf(r.descriptor) {
		r.log.RecoveryCount = max(r.log.RecoveryCount, r.descriptor.GetUnsafeRecoveryCount()*api.GenerationsPerUnsafeRecovery*recoveriesPerGeneration)
	}
}

// markIfDiskIsOld compares a recovering replica with what peerID knows of it.
func (r *replica) markIfDiskIsOld(peerID uint64, expected *api.ReplicaProgress) {
	if r.log.HasLostData && !r.log.IsUnconfirmedCopy || !r.log.IsOlderThan(expected) {
		return
	}
	r.worker.replicaStore.Logger.Warn("replica is older than a peer has seen it, and counts as an empty disk until it has caught up",
		"partition_id", r.id, "peer", peerID, "last_index", r.log.GetLastIndex(), "expected_index", expected.HeldIndex,
		"recovery_count", r.log.RecoveryCount, "expected_recovery_count", expected.RecoveryCount)
	r.writeMark(true)
}

// getRecordedCount returns this replica's recovery count at the sender of reply.
func (r *replica) getRecordedCount(reply *api.RecoveryReply) uint64 {
	return raftlog.ProgressTable(reply.Progress).FindEntry(r.worker.nodeID).GetRecoveryCount()
}

// writeRecoveryCount gives the recovery a count above all that the voters know, and
// announces it once it is durable.
func (r *replica) writeRecoveryCount() {
	count := max(r.log.RecoveryCount, r.recovery.newest.Generation*recoveriesPerGeneration) + 1
	for _, reply := range r.recovery.replies {
		count = max(count, r.getRecordedCount(reply)+1)
	}
	r.log.RecoveryCount, r.recovery.hasCount = count, true
	r.writeRecord(nil)
	r.log.CallAfterSync(func() {
		if !r.isRemoved {
			r.recovery.syncedCount = count
			r.raiseProgress(r.worker.nodeID, 0, count)
			r.sendRecoveryProbes()
		}
	})
}
