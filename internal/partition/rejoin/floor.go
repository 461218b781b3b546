package rejoin

import (
	"maps"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// IsBelowFloor reports whether a log that ends at position could lack an entry
// that this replica acknowledged before its restart.
//
// A node whose demotion or removal the replica has applied since then no longer counts. It cannot
// campaign, and whatever committed after that change is in the reply of a remaining voter, unless the
// recovery has omitted one.
func (m *Machine) IsBelowFloor(position *api.LogPosition) bool {
	applied := m.target.GetDescriptor()
	for nodeID, reply := range m.recovery.replies {
		hasLeft := !m.recovery.hasOmittedVoter && applied.GetGeneration() > m.recovery.newest.Generation && !applied.HasVoter(nodeID)
		if !hasLeft && position.IsOlderThan(reply.Last) {
			return true
		}
	}
	return false
}

// ProbeVoters asks the other voters for their logs, for a replica that cannot campaign because it is below its floor.
// The voter with the newer log may have lost its whole replica since. A probe makes it create an empty one,
// whose own probe lowers the floor.
func (m *Machine) ProbeVoters() {
	m.recovery.probedPositions = make(map[uint64]*api.LogPosition)
	for _, id := range m.target.GetDescriptor().Voters {
		if id != m.service.NodeID {
			m.SendProbe(id)
		}
	}
}

// RecordProbedPosition takes a reply to ProbeVoters. It reports whether all healthy voters are below the floor that the only
// unhealthy one has set, and another recovery would omit that one. It may have the only copy of an uncommitted entry.
//
// A recovery cannot end after a second failure, so it must not be repeated while the replica's vote can elect a leader.
func (m *Machine) RecordProbedPosition(fromNodeID uint64, reply *api.RecoveryReply) (shouldRepeatRecovery bool) {
	positions, partition := m.recovery.probedPositions, m.getNewestDescriptor()
	if positions == nil || reply.Nonce != m.recovery.nonce {
		return false
	}
	positions[fromNodeID], positions[m.service.NodeID] = reply.Last, m.log.GetLastPosition()
	absentIDs := slices.DeleteFunc(slices.Clone(partition.Voters), func(id uint64) bool { return m.service.GetView()[id].IsHealthy() })
	if len(absentIDs) != 1 || partition.Generation != m.recovery.newest.GetGeneration() {
		return false
	}
	absentID := absentIDs[0]
	mayReachFloor := func(id uint64) bool {
		position, hasReplied := positions[id]
		return id != absentID && (!hasReplied || !position.IsOlderThan(m.recovery.replies[absentID].GetLast()))
	}
	return !slices.ContainsFunc(partition.Voters, mayReachFloor) && m.canOmitNode(absentID) && !m.mayHideCommitWithout(absentID)
}

// lowerFloor follows a voter that has restarted since it answered. It may no longer have
// that log, and no one could then reach the floor. If both replicas have lost data, the
// floor stays, since it is the only trace of what they had.
func (m *Machine) lowerFloor(nodeID uint64, probe *peerpb.RecoveryProbe) (isLowered bool) {
	reply := m.recovery.replies[nodeID]
	if reply == nil || reply.SenderNonce == probe.Nonce || !probe.Last.IsOlderThan(reply.Last) {
		return false
	}
	hasLostData := probe.Marked || probe.Last.GetIndex() < max(reply.CommitIndex, 1) ||
		raftlog.LacksProgress(probe.Last.GetIndex(), probe.GetLoggedRecoveryCount(), m.log.Progress.FindEntry(nodeID))
	mayLackFloor := m.log.HasLostData && !reply.GetMarked() || m.log.HasDroppedTail
	if !hasLostData || !mayLackFloor {
		reply.Last = probe.Last
		return true
	}
	return false
}

// AbandonNodes makes the current recovery count nodeIDs as having lost their data. Their logs are
// no longer a floor for a replica that has forgotten nothing.
func (m *Machine) AbandonNodes(nodeIDs []uint64) {
	m.recovery.abandonedIDs = nodeIDs
	if !m.log.HasLostData {
		maps.DeleteFunc(m.recovery.replies, func(id uint64, _ *api.RecoveryReply) bool { return slices.Contains(nodeIDs, id) })
	}
}

// ListAbandonedNodes returns the last argument of AbandonNodes.
func (m *Machine) ListAbandonedNodes() []uint64 { return m.recovery.abandonedIDs }
