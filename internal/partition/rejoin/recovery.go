package rejoin

import (
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
)

// recovery is the state of the probes and replies after a restart.
type recovery struct {
	// nonce distinguishes this replica's probes from those of earlier runs.
	nonce uint64
	// replies keeps the voters' answers, whose logs are the floor for votes.
	replies map[uint64]*api.RecoveryReply
	// probedPositions are the voters' replies to the last ProbeVoters, or nil before the first. They are no floor.
	probedPositions map[uint64]*api.LogPosition
	// newest is the newest committed descriptor known.
	newest *api.Descriptor
	// lostVoters is set if the replies may all lack a committed entry. The voters are
	// then asked again and again, since one may catch up or get its disk back.
	lostVoters []uint64
	// isOmissionBlocked is set if that holds only because one of five voters, or one beside a receipt, has not
	// answered. The others are then asked again too, since one may catch up, or get its replica from a split.
	isOmissionBlocked bool
	// isAwaitingVoterChecks is set while awaitDiskChecks asks voters again.
	isAwaitingVoterChecks bool
	// hasOmittedVoter is set once a round has ended without one of five voters.
	hasOmittedVoter bool
	// abandonedIDs are the nodes that an operator has declared permanently lost.
	abandonedIDs []uint64
	// lastIndex bounds the entries that an earlier run could have applied.
	lastIndex uint64
	// hasDroppedReplies is set once dropRefutedReplies has dropped any.
	hasDroppedReplies bool
	// hasCount is set once the recovery's count is written. syncedCount is that count once it is durable.
	hasCount    bool
	syncedCount uint64
	tickCount   int
	// connectingTickCount is the last tickCount at which the only unanswered voter was connecting.
	connectingTickCount int
	// initialState is that of the disk, and startReadID the last read of Receipts that had begun, at the start.
	initialState *api.StoppedReplica
	startReadID  uint64
	usesReceipt  bool
	// probeTime is when the last probe was sent.
	probeTime    time.Duration
	evidenceWait evidenceWait
	// needsHistoryPoint is set from the end of the recovery until the replica has followed
	// a leader, or has committed an logpb.HistoryPoint as the leader.
	needsHistoryPoint bool
}

// Start begins the recovery, which ends with Target.JoinGroup.
func (m *Machine) Start() {
	m.recovery.replies = make(map[uint64]*api.RecoveryReply)
	m.recovery.newest = m.target.GetDescriptor()
	m.recovery.initialState, m.recovery.startReadID = m.describeState(), m.service.Receipts.lastReadID.Load()
	m.SendProbes()
	m.target.RequestTicks()
}

// DescribeLog returns what the replica tells a recovery.
func (m *Machine) DescribeLog() *api.RecoveryReply {
	return &api.RecoveryReply{
		SenderNonce: m.recovery.nonce, Term: m.log.Term, Last: m.log.GetLastPosition(), CommitIndex: min(m.log.Commit, m.log.GetLastIndex()),
		Partition: m.target.GetDescriptor(), Pending: m.group.ListPendingDescriptors(), Marked: new(m.HasLostData()), IsVoter: m.isVoter(),
		LaggingVoters: m.target.ListLaggingVoters(), IsRecovering: !m.group.IsStarted(),
		IsUnconfirmedCopy: m.log.IsUnconfirmedCopy, HasDroppedTail: m.log.HasDroppedTail,
	}
}

// listKnownLogs returns the replies, and the replica's own log.
func (m *Machine) listKnownLogs() map[uint64]*api.RecoveryReply {
	logs := map[uint64]*api.RecoveryReply{m.service.NodeID: m.DescribeLog()}
	maps.Copy(logs, m.recovery.replies)
	return logs
}

// listQueriedNodes returns the possible voters, the witnesses and extraIDs, without
// this node and the abandoned ones.
func (m *Machine) listQueriedNodes(extraIDs ...uint64) []uint64 {
	witnessIDs, _ := m.listWitnesses()
	nodeIDs := slices.Concat(api.ListPossibleVoters(m.recovery.newest, m.listKnownLogs()), witnessIDs, extraIDs)
	slices.Sort(nodeIDs)
	return slices.DeleteFunc(slices.Compact(nodeIDs), func(id uint64) bool {
		return id == m.service.NodeID || slices.Contains(m.recovery.abandonedIDs, id)
	})
}

// listUnansweredVoters returns the nodes that have not answered the current round.
func (m *Machine) listUnansweredVoters() []uint64 {
	return slices.DeleteFunc(m.listQueriedNodes(), func(id uint64) bool {
		reply := m.recovery.replies[id]
		return reply != nil && m.isCurrentReply(id, reply)
	})
}

// isCurrentReply reports whether the reply of nodeID is of the current round and, in the second,
// accounts for all its known recoveries.
func (m *Machine) isCurrentReply(nodeID uint64, reply *api.RecoveryReply) bool {
	if m.recovery.syncedCount != 0 && reply.SenderNonce == 0 && m.mayOmitVoter() {
		// A node without a replica has not stored the count, so it could not pass it on to an omitted voter.
		return false
	}
	return m.recovery.syncedCount == 0 ||
		reply.GetRecoveryCount() == m.recovery.syncedCount && reply.CheckedRecoveryCount >= m.log.Progress.FindEntry(nodeID).GetRecoveryCount()
}

// SendProbes ends the recovery if it can, and otherwise asks for what it lacks.
func (m *Machine) SendProbes() {
	if m.recovery.replies == nil {
		return
	}
	nodeIDs := m.advanceRecovery()
	if m.recovery.lostVoters != nil {
		// The probes also give the other replicas the reason.
		nodeIDs = m.listQueriedNodes(slices.Concat(m.recovery.newest.Learners, m.target.GetDescriptor().Voters)...)
	}
	for _, id := range nodeIDs {
		m.SendProbe(id)
	}
	m.stopSplitOffPartitions()
}

// advanceRecovery ends the recovery if it can, and returns the nodes that have yet to answer.
func (m *Machine) advanceRecovery() (unanswered []uint64) {
	if m.diskCheck.isMarkDeferred {
		return nil
	}
	m.recovery.isOmissionBlocked, m.recovery.isAwaitingVoterChecks = false, false
	if known := m.service.Directory.GetRoute(m.partitionID).GetPartition(); known.GetGeneration() > m.recovery.newest.Generation {
		m.recovery.newest = known
	}
	if m.releaseAwaitedVoters(); m.HasDiverged() {
		m.recovery.lostVoters = m.recovery.newest.Voters
		return nil
	}
	if !m.recovery.newest.HasReplica(m.service.NodeID) {
		m.recovery.lostVoters = nil
		return m.listQueriedNodes()
	}
	unanswered, m.recovery.lostVoters = m.listUnansweredVoters(), nil
	if m.hasQuorumWithout(unanswered) {
		if m.recovery.isOmissionBlocked = m.mayHideCommitWithout(unanswered[0]); m.recovery.isOmissionBlocked {
			return m.listQueriedNodes()
		}
		// Its reply to the first round must not be the floor, which no other voter might reach.
		delete(m.recovery.replies, unanswered[0])
		m.recovery.hasOmittedVoter = m.recovery.hasOmittedVoter || m.recovery.newest.HasVoter(unanswered[0])
		unanswered = nil
	} else if len(unanswered) == 1 && m.endRoundWithReceipt(unanswered[0]) {
		unanswered = nil
	} else if m.recovery.isOmissionBlocked {
		return m.listQueriedNodes()
	}
	if _, unknownAddresses := m.listWitnesses(); len(unanswered) > 0 || len(unknownAddresses) > 0 {
		return unanswered
	}
	if m.recovery.lostVoters = api.FindLostVoters(m.recovery.newest, m.listKnownLogs()); m.recovery.lostVoters != nil {
		// A blocked recovery gets no count, so the node's original disk counts as intact if it is put back.
		return nil
	}
	if !m.recovery.hasCount {
		voterIDs, isChecking := m.awaitDiskChecks()
		m.recovery.isAwaitingVoterChecks = voterIDs != nil
		if learnerIDs, isWaiting := m.awaitEvidence(); isWaiting {
			return slices.Concat(learnerIDs, voterIDs)
		} else if isChecking {
			return voterIDs
		}
		if m.dropRefutedReplies() {
			return m.listUnansweredVoters()
		}
		m.writeRecoveryCount()
	} else if m.recovery.syncedCount != 0 {
		m.finishRecovery()
	}
	return nil
}

// dropRefutedReplies makes a replica with lost data repeat its probes, once, to the recovering voters that
// a later reply shows to be old. Otherwise it would be blocked only after it has taken a count.
func (m *Machine) dropRefutedReplies() (hasDropped bool) {
	if !m.HasLostData() || m.recovery.hasDroppedReplies {
		return false
	}
	for id, reply := range m.recovery.replies {
		if reply.IsRecovering && !reply.GetMarked() && raftlog.LacksProgress(reply.Last.GetIndex(), reply.CheckedRecoveryCount, m.log.Progress.FindEntry(id)) {
			delete(m.recovery.replies, id)
			m.recovery.hasDroppedReplies = true
		}
	}
	return m.recovery.hasDroppedReplies
}

// Tick repeats unanswered probes, and reports whether the recovery continues.
func (m *Machine) Tick() (isBusy bool) {
	const quickTickCount, slowTickInterval = 10, 5
	m.recovery.tickCount++
	isDue := m.recovery.tickCount < quickTickCount || m.recovery.tickCount%slowTickInterval == 0
	if isDue && m.service.pacer.AllowRetry(m.service.Loop.Now(), m.recovery.probeTime) {
		m.SendProbes()
	}
	return !m.group.IsStarted()
}

func (m *Machine) finishRecovery() {
	var highestTerm uint64
	m.recovery.lastIndex = m.log.GetLastIndex()
	for _, reply := range m.recovery.replies {
		highestTerm = max(highestTerm, reply.Term)
		m.recovery.lastIndex = max(m.recovery.lastIndex, reply.Last.GetIndex())
	}
	m.recovery.needsHistoryPoint = m.recovery.lastIndex > initialIndex
	// A learner cannot campaign, so its log must not be the floor. It counted in no
	// quorum: had it received its promotion, its reply would list it as a voter.
	maps.DeleteFunc(m.recovery.replies, func(id uint64, _ *api.RecoveryReply) bool { return !m.recovery.newest.HasVoter(id) })
	// A vote for itself blocks any other vote in that term.
	if highestTerm > m.log.Term || highestTerm == m.log.Term && m.log.Vote == 0 {
		m.log.Term, m.log.Vote = highestTerm, m.service.NodeID
		m.log.WriteRecord(nil)
	}
	if m.service.Metrics.Increment(metrics.Recoveries); m.recovery.usesReceipt {
		m.service.Metrics.Increment(metrics.ReceiptRecoveries)
	}
	m.target.JoinGroup(m.listAnnouncements())
}

// listAnnouncements answers the heartbeat that the replica may have ignored meanwhile, so
// that its promotion does not wait for the leader's next tick. Only a leader reads it.
func (m *Machine) listAnnouncements() (messages []consensus.Message) {
	for _, id := range m.recovery.newest.Voters {
		if m.recovery.replies[id].GetTerm() == m.log.Term && !m.recovery.newest.HasVoter(m.service.NodeID) {
			messages = append(messages, m.group.NewHeartbeatResponse(id))
		}
	}
	return messages
}

// HasJustStarted reports whether the recovery is in its first ticks.
func (m *Machine) HasJustStarted() bool {
	const graceTickCount = 3
	return !m.group.IsStarted() && m.recovery.tickCount < graceTickCount
}

// IsNewEntry reports whether no earlier run of the replica can have applied the entry at index.
func (m *Machine) IsNewEntry(index uint64) bool { return index > m.recovery.lastIndex }

// InheritRecovery takes over the finished recovery of the empty replica that a split replaces.
// After a new split, the child's own splits are new too.
func (m *Machine) InheritRecovery(empty *Machine, isNewSplit bool) {
	if m.recovery = empty.recovery; isNewSplit {
		m.recovery.lastIndex = 0
	}
}
