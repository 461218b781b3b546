package rejoin

import (
	"cmp"
	"maps"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// AnswerProbe replies for a partition of which the node has no replica.
func (s *Service) AnswerProbe(partitionID, fromNodeID uint64, probe *peerpb.RecoveryProbe) {
	partition, log := s.Directory.GetRoute(partitionID).GetPartition(), cmp.Or(s.emptyLogs[partitionID], &raftlog.Log{})
	flags := s.NewEmptyLog(partition)
	reply := &api.RecoveryReply{
		Nonce: probe.Nonce, RecoveryCount: &probe.RecoveryCount, Partition: partition, Term: log.Term, Progress: log.Progress,
		CheckedRecoveryCount: probe.ExpectedProgress.GetRecoveryCount(), IsRecovering: true, HasDroppedTail: flags.HasDroppedTail,
		HeldIndex: log.Progress.FindEntry(fromNodeID).GetHeldIndex(), Marked: new(flags.HasLostData || log.IsOlderThan(probe.ExpectedProgress)),
	}
	s.sendReply(partitionID, fromNodeID, probe.RelayNodeId, reply)
}

// NewEmptyLog returns the log for an empty replica of partition, with the flags for what the node may have lost of it.
func (s *Service) NewEmptyLog(partition *api.Descriptor) *raftlog.Log {
	isMarking := s.DiskCheck.isMarkingReplicas()
	hasLostData, hasDroppedTail := s.IntactRanges.getInheritedFlags(partition)
	return &raftlog.Log{HasLostData: isMarking || hasLostData || s.HasEmptyLogLostData(partition.GetId()), HasDroppedTail: hasDroppedTail}
}

// HasEmptyLogLostData reports whether KeepEmptyLog has a log of partitionID that has lost data.
func (s *Service) HasEmptyLogLostData(partitionID uint64) bool {
	log := s.emptyLogs[partitionID]
	return log != nil && log.HasLostData
}

// KeepEmptyLog keeps the hard state of an empty replica for the next Machine of partitionID.
func (s *Service) KeepEmptyLog(partitionID uint64, log *raftlog.Log) { s.emptyLogs[partitionID] = log }

// RewriteEmptyLogs writes those hard states to logs again, as part of a checkpoint.
func (s *Service) RewriteEmptyLogs(logs *raftlog.Store) {
	for _, id := range slices.Sorted(maps.Keys(s.emptyLogs)) {
		logs.WriteHardState(id, s.emptyLogs[id])
	}
}

// ApplyDiskEvidence is Machine.ApplyDiskEvidence for those hard states.
func (s *Service) ApplyDiskEvidence(evidence nodeenv.DiskEvidence, logs *raftlog.Store) {
	for _, log := range s.emptyLogs {
		log.HasLostData = log.HasLostData || evidence.IsCopy
	}
	s.RewriteEmptyLogs(logs)
}

// ApplyRollback is Machine.ApplyRollback for those hard states.
func (s *Service) ApplyRollback(logs *raftlog.Store) {
	s.ApplyDiskEvidence(nodeenv.DiskEvidence{IsCopy: true}, logs)
}

// inheritVote gives a new replica the term, the vote and the progress of the empty one before it.
func (m *Machine) inheritVote() {
	if previous := m.service.emptyLogs[m.partitionID]; previous != nil && previous.Term >= m.log.Term {
		m.log.Term, m.log.Vote = previous.Term, previous.Vote
	}
	if previous := m.service.emptyLogs[m.partitionID]; previous != nil {
		m.log.Progress, m.log.RecoveryCount = previous.Progress, previous.RecoveryCount
	}
	delete(m.service.emptyLogs, m.partitionID)
}
