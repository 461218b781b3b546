package rejoin

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// SendProbe shows the replica's log to nodeID, and asks for that of nodeID.
func (m *Machine) SendProbe(nodeID uint64) {
	m.recovery.probeTime = m.service.Loop.Now()
	probe := &peerpb.RecoveryProbe{
		Nonce: m.recovery.nonce, Last: m.log.GetLastPosition(), AppliedIndex: m.getAppliedIndex(),
		Marked: m.HasLostData(), MarkedVoters: m.recovery.lostVoters,
		RecoveryCount: m.recovery.syncedCount, ExpectedProgress: m.log.Progress.FindEntry(nodeID), LoggedRecoveryCount: &m.log.RecoveryCount,
		History: m.DescribeHistory(),
	}
	if probe.MarkedVoters != nil {
		probe.LossDescription = m.DescribeLoss()
	}
	m.service.SendMessage(nodeID, env.ClassData, &peerpb.PeerMessage{PartitionId: m.partitionID, Body: &peerpb.PeerMessage_RecoveryProbe{RecoveryProbe: probe}})
	m.relayProbe(nodeID, probe)
}

// CheckAcknowledgedIndex reports whether the log reaches index, which the leader
// believes that this replica has acknowledged. A removed replica on this node may
// have done so instead; the probe then makes the leader start a new term.
func (m *Machine) CheckAcknowledgedIndex(leaderID, index uint64) bool {
	if index <= m.log.GetLastIndex() {
		return true
	}
	m.SendProbe(leaderID)
	return false
}

// ObserveProbe takes what another replica's probe shows of both disks. It must precede AnswerProbe.
func (m *Machine) ObserveProbe(fromNodeID uint64, probe *peerpb.RecoveryProbe) (isFloorLowered bool) {
	if !m.group.IsStarted() {
		m.detectOldDisk(fromNodeID, probe.ExpectedProgress)
	}
	if len(probe.MarkedVoters) > 0 {
		m.recordLostVoters(probe.MarkedVoters, probe.LossDescription)
	}
	return m.lowerFloor(fromNodeID, probe)
}

// AnswerProbe replies once the probe's recovery count is durable.
func (m *Machine) AnswerProbe(fromNodeID uint64, probe *peerpb.RecoveryProbe) {
	if m.RaiseProgress(fromNodeID, 0, probe.RecoveryCount); probe.RecoveryCount != 0 && m.log.HasScheduledRecord() {
		m.log.WriteRecord(nil)
	}
	reply := m.DescribeLog()
	reply.Nonce, reply.Partition, reply.HeldIndex = probe.Nonce, m.getNewestDescriptor(), m.log.Progress.FindEntry(fromNodeID).GetHeldIndex()
	reply.Progress, reply.RecoveryCount = m.log.Progress, &probe.RecoveryCount
	reply.CheckedRecoveryCount = max(probe.ExpectedProgress.GetRecoveryCount(), m.log.RecoveryCount)
	m.log.CallAfterSync(func() { m.service.sendReply(m.partitionID, fromNodeID, probe.RelayNodeId, reply) })
	if probe.RecoveryCount != 0 && !probe.Marked {
		m.recordPeerCount(fromNodeID, probe.Nonce)
	}
}

// IsAwaitingReply reports whether reply answers a probe of a recovery that has not ended.
func (m *Machine) IsAwaitingReply(reply *api.RecoveryReply) bool {
	return !m.group.IsStarted() && reply.Nonce == m.recovery.nonce
}

// RecordReply takes an awaited reply, unless it repeats one. isNewer is set if it brings a newer
// descriptor. The caller must act on that, and then call ContinueAfterReply if the replica remains.
func (m *Machine) RecordReply(fromNodeID uint64, reply *api.RecoveryReply) (isRecorded, isNewer bool) {
	if previous := m.recovery.replies[fromNodeID]; previous != nil && !m.isRepeatingProbes() &&
		(m.isCurrentReply(fromNodeID, previous) || !m.isCurrentReply(fromNodeID, reply)) {
		return false, false
	}
	if previous := m.recovery.replies[fromNodeID]; previous == nil || previous.SenderNonce != reply.SenderNonce {
		m.diskCheck.waitStartTime = 0
	}
	m.recovery.replies[fromNodeID] = reply
	m.RaiseProgress(fromNodeID, reply.CommitIndex, 0)
	m.MergeProgress(reply.Progress)
	m.detectOldDisk(fromNodeID, &api.ReplicaProgress{HeldIndex: reply.HeldIndex, RecoveryCount: m.getRecordedCount(reply)})
	m.releaseAwaitedVoters()
	isNewer = reply.Partition.GetGeneration() > m.recovery.newest.Generation
	if isNewer {
		m.recovery.newest = reply.Partition
		m.service.Directory.AddPartition(reply.Partition)
	}
	return true, isNewer
}

// ContinueAfterReply ends the recovery or starts its next round, if a recorded reply allows that.
func (m *Machine) ContinueAfterReply(reply *api.RecoveryReply, isNewer bool) {
	if m.isRepeatingProbes() {
		m.advanceRecovery()
	} else if unanswered := m.listUnansweredVoters(); isNewer || len(reply.Pending) > 0 || len(unanswered) == 0 || m.recovery.usesReceipt || m.hasQuorumWithout(unanswered) {
		m.SendProbes()
	}
}
