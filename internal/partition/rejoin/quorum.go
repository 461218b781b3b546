package rejoin

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// A recovery prefers the replies of all voters, which can reveal a second old disk.
const (
	// omitUnhealthyTickCount is the age from which it omits an absent node. Until then, the view may lack that node.
	omitUnhealthyTickCount = 3
	// omitHealthyTickCount is the time for which it waits for a healthy voter, once that has connected.
	omitHealthyTickCount = 20
)

// isAbsent reports whether the recovery may do without the evidence of nodeID. A peer that is still connecting is not absent.
func (m *Machine) isAbsent(nodeID uint64) bool {
	return m.recovery.tickCount >= omitUnhealthyTickCount && !m.service.GetView()[nodeID].MayBeHealthy()
}

func (m *Machine) allowsOmission() bool {
	return m.service.Directory.GetPolicy().AllowsOmission(m.partitionID)
}

// mayOmitVoter reports whether the recovery may end without the reply of some voter.
func (m *Machine) mayOmitVoter() bool {
	return m.allowsOmission() && api.MayHaveFiveVoters(m.recovery.newest, m.listKnownLogs())
}

// canOmitNode reports whether nodeID is a dispensable one of five replicas: a voter only beside four
// others, or a learner that is the witness of two voters. The witnesses of a sole voter are all needed.
func (m *Machine) canOmitNode(nodeID uint64) bool {
	newest := m.recovery.newest
	return m.allowsOmission() && newest.NeedsRecoveryCounts() && len(newest.Voters) > 1 &&
		!slices.Contains(api.ListRequiredVoters(newest, m.listKnownLogs()), nodeID) && !slices.ContainsFunc(m.recovery.abandonedIDs, newest.HasReplica)
}

// hasQuorumWithout reports whether the current round has a quorum although unansweredIDs are missing.
func (m *Machine) hasQuorumWithout(unansweredIDs []uint64) bool {
	if len(unansweredIDs) != 1 || !m.canOmitNode(unansweredIDs[0]) {
		return false
	}
	if m.service.GetView()[unansweredIDs[0]].IsConnecting {
		m.recovery.connectingTickCount = m.recovery.tickCount
	}
	return m.isAbsent(unansweredIDs[0]) || m.recovery.tickCount >= m.recovery.connectingTickCount+omitHealthyTickCount
}

// mayHideCommitWithout reports whether a committed entry may be on omittedID and on voters with lost data only.
func (m *Machine) mayHideCommitWithout(omittedID uint64) bool {
	logs := m.listKnownLogs()
	delete(logs, omittedID)
	return api.FindLostVoters(m.recovery.newest, logs) != nil
}

// isRepeatingProbes reports whether the replies block the recovery, so that later ones replace them.
// For the recovery, that is the same as if the earlier probes had been lost.
func (m *Machine) isRepeatingProbes() bool {
	return m.recovery.lostVoters != nil || m.recovery.isOmissionBlocked || m.recovery.isAwaitingVoterChecks
}
