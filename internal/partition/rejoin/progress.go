package rejoin

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
)

// Each replica keeps the highest known api.ReplicaProgress of every member of its partition,
// in each record of its log. Leaders and recovery replies pass it on. A replica whose disk
// has less than a peer's entry for it has an old disk.
//
// Invariant: a value leaves its node only once it is durable there, so no crash looks like lost data.
//
// Invariant: a recovery ends only once all voters, or all but one of five, have synced its count, so
// each of those detects a copy of the disk from before that recovery.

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

// RaiseProgress raises the entry of nodeID to at least heldIndex and recoveryCount.
func (m *Machine) RaiseProgress(nodeID, heldIndex, recoveryCount uint64) {
	entry := m.log.Progress.FindEntry(nodeID)
	if heldIndex <= max(entry.GetHeldIndex(), initialIndex) && recoveryCount <= entry.GetRecoveryCount() {
		return
	}
	if entry == nil {
		entry = &api.ReplicaProgress{NodeId: nodeID}
		m.log.Progress = append(m.log.Progress, entry)
	}
	isNewRecovery := recoveryCount > entry.RecoveryCount
	m.comparison.hasNewRecovery = m.comparison.hasNewRecovery || isNewRecovery
	if entry.RecoveryCount = max(entry.RecoveryCount, recoveryCount); heldIndex > initialIndex {
		entry.HeldIndex = max(entry.HeldIndex, heldIndex)
	}
	if !m.log.HasScheduledRecord() {
		m.log.ScheduleRecord(progressSaveTicks)
		m.target.RequestTicks()
	}
	if isNewRecovery && nodeID != m.service.NodeID {
		m.target.HandlePeerRecovery(nodeID)
	}
	if isNewRecovery && nodeID != m.service.NodeID && !m.group.IsStarted() && m.recovery.syncedCount != 0 {
		m.SendProbe(nodeID)
	}
}

// MergeProgress adopts a peer's entries for the other nodes.
func (m *Machine) MergeProgress(entries raftlog.ProgressTable) {
	for _, entry := range entries {
		if entry.NodeId != m.service.NodeID {
			m.RaiseProgress(entry.NodeId, entry.HeldIndex, entry.RecoveryCount)
		}
	}
}

// PruneProgress drops the entries of removed replicas.
func (m *Machine) PruneProgress() {
	newest := m.getNewestDescriptor()
	m.log.Progress = slices.DeleteFunc(slices.Clone(m.log.Progress), func(entry *api.ReplicaProgress) bool {
		return !m.target.GetDescriptor().HasReplica(entry.NodeId) && !newest.HasReplica(entry.NodeId)
	})
}

// initializeRecoveryCount lets the sole voter of an unsafe recovery, whose log is new, continue above
// every earlier count. The peers would otherwise discard its messages as those of an earlier run. The
// count follows from the durable descriptor, so it may leave the node at once.
func (m *Machine) initializeRecoveryCount() {
	count := m.target.GetDescriptor().GetUnsafeRecoveryCount() * api.GenerationsPerUnsafeRecovery * recoveriesPerGeneration
	if m.hasState() && m.isSoleVoterOf(m.target.GetDescriptor()) {
		m.log.RecoveryCount = max(m.log.RecoveryCount, count)
		m.RaiseProgress(m.service.NodeID, 0, count)
	}
}

// detectOldDisk compares a recovering replica with what peerID knows of it.
func (m *Machine) detectOldDisk(peerID uint64, expected *api.ReplicaProgress) {
	if m.log.HasLostData && !m.log.IsUnconfirmedCopy || m.diskCheck.isMarkDeferred || !m.log.IsOlderThan(expected) {
		return
	}
	m.service.Logger.Warn("replica is older than a peer has seen it, and counts as an empty disk until it has caught up",
		"partition_id", m.partitionID, "peer", peerID, "last_index", m.log.GetLastIndex(), "expected_index", expected.HeldIndex,
		"recovery_count", m.log.RecoveryCount, "expected_recovery_count", expected.RecoveryCount)
	if !m.provesRollback(expected) || !m.markAllReplicas() {
		m.RecordLostData()
	}
}

// getRecordedCount returns this replica's recovery count at the sender of reply.
func (m *Machine) getRecordedCount(reply *api.RecoveryReply) uint64 {
	return raftlog.ProgressTable(reply.Progress).FindEntry(m.service.NodeID).GetRecoveryCount()
}

// writeRecoveryCount gives the recovery a count above all that the voters know, and
// announces it once it is durable.
func (m *Machine) writeRecoveryCount() {
	count := max(m.log.RecoveryCount, m.recovery.newest.Generation*recoveriesPerGeneration) + 1
	for _, reply := range m.recovery.replies {
		count = max(count, m.getRecordedCount(reply)+1)
	}
	m.log.RecoveryCount, m.recovery.hasCount = count, true
	m.releaseAwaitedVoters()
	m.log.WriteRecord(nil)
	m.log.CallAfterSync(func() {
		if !m.isClosed {
			m.recovery.syncedCount = count
			m.RaiseProgress(m.service.NodeID, 0, count)
			m.SendProbes()
		}
	})
}
