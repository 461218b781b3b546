package rejoin

import (
	"math"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Invariant: a replica that knows of a divergence keeps its state and stays out of Raft, also
// across restarts, until an operator resumes the partition. Its probes stop the other replicas.

// termLeader identifies a leader. Diverged logs can have two in one term.
type termLeader struct{ term, nodeID uint64 }

// comparison is the state of the comparisons of histories.
type comparison struct {
	// leader is the last one that passed CheckLeader. omitsHistory is set if its last message had none.
	leader       termLeader
	omitsHistory bool
	// hasNewRecovery is set from any member's recovery until this replica commits a history point.
	hasNewRecovery bool
}

// HasDiverged reports whether the replica is stopped for a divergence that no unsafe recovery has ended.
func (m *Machine) HasDiverged() bool { return m.isCurrentDivergence(m.log.DivergedGeneration) }

func (m *Machine) isCurrentDivergence(generation uint64) bool {
	return generation != 0 && generation/api.GenerationsPerUnsafeRecovery >= m.getNewestDescriptor().GetUnsafeRecoveryCount()
}

// DescribeHistory returns nil if the replica has nothing to compare.
func (m *Machine) DescribeHistory() *logpb.History {
	switch {
	case m.HasDiverged():
		return &logpb.History{Generation: m.log.DivergedGeneration, HasDiverged: true}
	case !m.hasState():
		return nil
	}
	return m.target.GetAppliedState().DescribeHistory()
}

// HasConflictWith reports whether a peer's history shows a current divergence.
func (m *Machine) HasConflictWith(history *logpb.History) bool {
	hasConflict := history.HasDiverged || m.hasState() && m.target.GetAppliedState().ConflictsWith(history)
	return hasConflict && m.isCurrentDivergence(history.Generation)
}

// RecordDivergence blocks the recovery of a replica that has not started it. generation is that of the other log.
func (m *Machine) RecordDivergence(generation uint64) {
	m.log.DivergedGeneration = max(generation, m.getNewestDescriptor().Generation)
	m.RecordLostData()
}

// CheckLeader reports whether the replica may process message, which comes with history. A leader
// that omits history may be a voter only in a diverged log. A probe makes it send one.
func (m *Machine) CheckLeader(peerID uint64, message consensus.Message, history *logpb.History) bool {
	if !message.IsFromLeader() || message.GetTerm() < m.log.Term {
		return true
	}
	sender := termLeader{message.GetTerm(), peerID}
	if history == nil && sender != m.comparison.leader && !m.target.GetDescriptor().HasVoter(peerID) {
		m.SendProbe(peerID)
		return false
	}
	m.comparison.leader, m.comparison.omitsHistory = sender, history == nil
	return true
}

// MustAnswerWithHistory reports whether the leader's last message had a history.
func (m *Machine) MustAnswerWithHistory() bool { return !m.comparison.omitsHistory }

// NeedsHistoryPoint reports whether the replica, as the first leader since its restart, must
// commit NewHistoryPoint before any other proposal, and before it sends to a learner.
func (m *Machine) NeedsHistoryPoint() bool { return m.recovery.needsHistoryPoint }

// MayRepeatTerm reports whether a new leader must commit NewHistoryPoint even without a restart. Two
// old disks of five can elect it in a term that a voter has led which their recoveries have omitted.
func (m *Machine) MayRepeatTerm() bool {
	return m.comparison.hasNewRecovery && m.target.GetDescriptor().NeedsRecoveryCounts()
}

// NewHistoryPoint returns the command that distinguishes this run's log from any other.
func (m *Machine) NewHistoryPoint() *logpb.Command {
	return &logpb.Command{Body: &logpb.Command_HistoryNonce{HistoryNonce: m.recovery.nonce}}
}

// RecordHistoryPoint follows the commit of that command.
func (m *Machine) RecordHistoryPoint() {
	m.recovery.needsHistoryPoint, m.comparison.hasNewRecovery = false, false
}

// RecordOtherLeader follows the election of another leader.
func (m *Machine) RecordOtherLeader() { m.recovery.needsHistoryPoint = false }

// stopSplitOffPartitions passes a divergence on to the partitions that start in the range of the state.
func (m *Machine) stopSplitOffPartitions() {
	if !m.hasState() || m.partitionID == api.MetadataPartitionID || !m.HasDiverged() {
		return
	}
	body := &peerpb.PeerMessage_Divergence{Divergence: m.DescribeHistory()}
	for _, route := range m.service.Directory.ListRoutes(m.target.GetDescriptor().Start, m.target.GetDescriptor().End, math.MaxInt) {
		if other := route.Partition; other.Id != m.partitionID && m.target.GetDescriptor().ContainsKey(other.Start) {
			for _, nodeID := range other.ListReplicas() {
				m.service.SendMessage(nodeID, env.ClassData, &peerpb.PeerMessage{PartitionId: other.Id, Body: body})
			}
		}
	}
}

// IsSupersededBy reports whether the state precedes an unsafe recovery that partition follows.
func (m *Machine) IsSupersededBy(partition *api.Descriptor) bool {
	return m.hasState() && partition.GetUnsafeRecoveryCount() > m.target.GetDescriptor().GetUnsafeRecoveryCount()
}

// HasDivergedState reports whether the state is that of a diverged log, even if a recovery has ended the divergence.
func (m *Machine) HasDivergedState() bool {
	generation := m.log.DivergedGeneration
	return generation != 0 && generation/api.GenerationsPerUnsafeRecovery >= m.target.GetDescriptor().GetUnsafeRecoveryCount()
}

// HasServedAfter reports whether the superseded log may have been continued after the unsafe recovery of successor.
func (m *Machine) HasServedAfter(successor *api.Descriptor) bool {
	// The operator has accepted the loss of a diverged log, whose clock may be ahead.
	if m.HasDivergedState() {
		return false
	}
	hasLaterCommit := successor.UnsafeRecoveryClock != 0 && m.target.GetAppliedState().Clock > successor.UnsafeRecoveryClock
	// A learner is promoted only with the new state, so this disk is old, and no recovery has detected that.
	isUndetectedOldDisk := m.group.IsStarted() && successor.HasVoter(m.service.NodeID) && m.recovery.newest.GetUnsafeRecoveryCount() < successor.GetUnsafeRecoveryCount()
	// The clocks may be wrong, so a restart that the resumed log has missed counts as a later one. The
	// point at initialIndex is the parent's, which a child that has resumed without state lacks.
	hasUnknownRestart := logpb.LacksPointOf(successor.ResumedHistory, m.target.GetAppliedState().DescribeHistory(), initialIndex)
	return hasLaterCommit || isUndetectedOldDisk || hasUnknownRestart
}
