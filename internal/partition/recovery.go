package partition

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// A replica cannot tell from its own disk whether that disk is old or was wiped,
// and so whether it has forgotten votes or acknowledged entries. Whatever it
// forgot involved another voter. Before it joins Raft it therefore asks all other
// voters for their term and log. It then casts no vote in a term that they have
// reached, and no vote for a log that is older than one of theirs. That is enough
// unless they have forgotten it too, which their marks show. A second round shows each
// voter what the others know of it, so that an old disk is marked before its answer counts,
// and leaves the recovery's count on their disks.

// recovery is the state of that exchange.
type recovery struct {
	// nonce distinguishes this replica's probes from those of earlier runs.
	nonce uint64
	// replies keeps the voters' answers, whose logs are the floor for votes.
	replies map[uint64]*api.RecoveryReply
	// newest is the newest committed descriptor known.
	newest *api.Descriptor
	// lostVoters is set if the replies may all lack a committed entry. The voters are
	// then asked again and again, since one may catch up or get its disk back.
	lostVoters []uint64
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
	// probeTime is when the last probe was sent.
	probeTime time.Duration
	// evidenceStartTime is when awaitEvidence began to wait, or 0.
	evidenceStartTime time.Duration
	// needsHistoryPoint is set from the end of the recovery until the replica has followed
	// a leader, or has committed an logpb.HistoryPoint as the leader.
	needsHistoryPoint bool
}

func (r *replica) startRecovery() {
	if r.checkDirectory(); r.isRemoved {
		return
	}
	r.recovery.replies = make(map[uint64]*api.RecoveryReply)
	r.recovery.newest = r.descriptor
	r.sendRecoveryProbes()
	r.worker.activateReplica(r)
}

func (r *replica) listPendingDescriptors() (pending []*api.Descriptor) {
	for _, entry := range r.log.ListAfter(r.getAppliedIndex()) {
		if raftlog.IsConfiguration(entry) {
			decoded, _ := decodeEntry(entry)
			pending = append(pending, decoded.Partition)
		}
	}
	return pending
}

// describeLog returns what the replica tells a recovery.
func (r *replica) describeLog() *api.RecoveryReply {
	return &api.RecoveryReply{
		SenderNonce: r.recovery.nonce, Term: r.log.Term, Last: r.log.GetLastPosition(), CommitIndex: min(r.log.Commit, r.log.GetLastIndex()),
		Partition: r.descriptor, Pending: r.listPendingDescriptors(), Marked: new(r.isMarked()), IsVoter: r.isVoter(),
		LaggingVoters: r.lagging.ListIDs(), IsRecovering: !r.group.IsStarted(),
		IsUnconfirmedCopy: r.log.IsUnconfirmedCopy, HasDroppedTail: r.log.HasDroppedTail,
	}
}

// listKnownLogs returns the replies, and the replica's own log.
func (r *replica) listKnownLogs() map[uint64]*api.RecoveryReply {
	logs := map[uint64]*api.RecoveryReply{r.worker.nodeID: r.describeLog()}
	maps.Copy(logs, r.recovery.replies)
	return logs
}

// listQueriedNodes returns the possible voters, the witnesses and extraIDs, without
// this node and the abandoned ones.
func (r *replica) listQueriedNodes(extraIDs ...uint64) []uint64 {
	witnessIDs, _ := r.listWitnesses()
	nodeIDs := slices.Concat(api.ListPossibleVoters(r.recovery.newest, r.listKnownLogs()), witnessIDs, extraIDs)
	slices.Sort(nodeIDs)
	return slices.DeleteFunc(slices.Compact(nodeIDs), func(id uint64) bool {
		return id == r.worker.nodeID || slices.Contains(r.recovery.abandonedIDs, id)
	})
}

// listUnansweredVoters returns the nodes that have not answered the current round.
func (r *replica) listUnansweredVoters() []uint64 {
	return slices.DeleteFunc(r.listQueriedNodes(), func(id uint64) bool {
		reply := r.recovery.replies[id]
		return reply != nil && r.isCurrentReply(id, reply)
	})
}

// isCurrentReply reports whether the reply of nodeID is of the current round and, in the second,
// accounts for all its known recoveries. A build without recovery counts has only one round.
func (r *replica) isCurrentReply(nodeID uint64, reply *api.RecoveryReply) bool {
	return reply.RecoveryCount == nil || r.recovery.syncedCount == 0 ||
		*reply.RecoveryCount == r.recovery.syncedCount && reply.CheckedRecoveryCount >= r.log.Progress.FindEntry(nodeID).GetRecoveryCount()
}

func (r *replica) describeRecovery() string {
	if r.recovery.replies == nil {
		return "starting"
	}
	if _, unknownAddresses := r.listWitnesses(); len(unknownAddresses) > 0 {
		return fmt.Sprintf("waiting for nodes that advertise the --join addresses %v to confirm that the disk is current", unknownAddresses)
	}
	unanswered := r.listUnansweredVoters()
	if len(unanswered) == 0 {
		return "confirming that the disk is current"
	}
	return fmt.Sprintf("waiting for nodes %v to confirm that the disk is current%s", unanswered, r.describeRemedy(unanswered))
}

// describeRemedy names the command if one of nodeIDs is dead, or returns "". The command
// also requires the partition's other dead replicas.
func (r *replica) describeRemedy(nodeIDs []uint64) string {
	listDead := func(ids []uint64) []uint64 {
		isAlive := func(id uint64) bool { return !r.worker.view[id].IsDead || r.worker.view[id].IsReachable }
		return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(ids))), isAlive)
	}
	awaitedIDs := listDead(nodeIDs)
	if len(awaitedIDs) == 0 {
		return ""
	}
	subject, deadIDs := "they", listDead(slices.Concat(nodeIDs, r.getNewestDescriptor().ListReplicas()))
	if len(deadIDs) > len(awaitedIDs) {
		subject = fmt.Sprint("nodes ", deadIDs)
	}
	var arguments []string
	for _, id := range deadIDs {
		arguments = append(arguments, strconv.FormatUint(id, 10))
	}
	return fmt.Sprintf(": if %s will never return, run \"handoffdb partition recover --lost-nodes %s\"", subject, strings.Join(arguments, ","))
}

// describeMissingQuorum returns which dead voters the partition needs, or "".
func (r *replica) describeMissingQuorum() string {
	view := r.worker.view
	// A pending demotion commits only on both of the remaining voters.
	partitions := append(r.listPendingDescriptors(), r.getNewestDescriptor())
	// A campaign needs a majority of the applied descriptor, although a later one has committed.
	if r.isVoter() && !r.hasHealthyLeader() {
		partitions = append(partitions, r.descriptor)
	}
	canVote := func(id uint64) bool { return view[id].IsReachable && r.getNewestDescriptor().HasReplica(id) }
	for _, partition := range partitions {
		if remedy := r.describeRemedy(partition.Voters); remedy != "" && !partition.HasQuorum(canVote) {
			unreachable := slices.DeleteFunc(slices.Clone(partition.Voters), func(id uint64) bool { return view[id].IsReachable })
			return fmt.Sprintf("no majority without nodes %v%s", unreachable, remedy)
		}
	}
	return ""
}

// describeCatchUp names the command if the floor may be on dead nodes only.
func (r *replica) describeCatchUp() string {
	if r.incoming.LacksSpace() {
		return "its copy does not fit above the reserve of the disk: add space"
	}
	holderIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(r.recovery.replies)), func(id uint64) bool {
		return !r.log.GetLastPosition().IsOlderThan(r.recovery.replies[id].Last)
	})
	if remedy := r.describeRemedy(holderIDs); remedy != "" && !r.hasHealthyLeader() {
		return fmt.Sprintf("catching up with the log of nodes %v%s", holderIDs, remedy)
	}
	return "catching up with the log"
}

// sendRecoveryProbes ends the recovery if it can, and otherwise asks for what it lacks.
func (r *replica) sendRecoveryProbes() {
	if r.recovery.replies == nil {
		return
	}
	nodeIDs := r.advanceRecovery()
	if r.recovery.lostVoters != nil {
		// The probes also give the other replicas the reason.
		nodeIDs = r.listQueriedNodes(slices.Concat(r.recovery.newest.Learners, r.descriptor.Voters)...)
	}
	for _, id := range nodeIDs {
		r.sendRecoveryProbe(id)
	}
	r.stopSplitOffPartitions()
}

// advanceRecovery ends the recovery if it can, and returns the nodes that have yet to answer.
func (r *replica) advanceRecovery() (unanswered []uint64) {
	if known := r.worker.directory.GetRoute(r.id).GetPartition(); known.GetGeneration() > r.recovery.newest.Generation {
		r.recovery.newest = known
	}
	if r.hasDiverged() {
		r.recovery.lostVoters = r.recovery.newest.Voters
		return nil
	}
	if !r.recovery.newest.HasReplica(r.worker.nodeID) {
		r.recovery.lostVoters = nil
		return r.listQueriedNodes()
	}
	unanswered, r.recovery.lostVoters = r.listUnansweredVoters(), nil
	if _, unknownAddresses := r.listWitnesses(); len(unanswered) > 0 || len(unknownAddresses) > 0 {
		return unanswered
	}
	if r.recovery.lostVoters = api.FindLostVoters(r.recovery.newest, r.listKnownLogs()); r.recovery.lostVoters != nil {
		// A blocked recovery gets no count, so the node's original disk is unmarked if it is put back.
		return nil
	}
	if !r.recovery.hasCount {
		if learnerIDs, isWaiting := r.awaitEvidence(); isWaiting {
			return learnerIDs
		}
		if r.dropRefutedReplies() {
			return r.listUnansweredVoters()
		}
		r.writeRecoveryCount()
	} else if r.recovery.syncedCount != 0 {
		r.finishRecovery()
	}
	return nil
}

// dropRefutedReplies makes a marked replica repeat its probes, once, to the recovering voters that
// a later reply shows to be old. Otherwise it would be blocked only after it has taken a count.
func (r *replica) dropRefutedReplies() (hasDropped bool) {
	if !r.isMarked() || r.recovery.hasDroppedReplies {
		return false
	}
	for id, reply := range r.recovery.replies {
		if reply.IsRecovering && !reply.GetMarked() && raftlog.LacksProgress(reply.Last.GetIndex(), &reply.CheckedRecoveryCount, r.log.Progress.FindEntry(id)) {
			delete(r.recovery.replies, id)
			r.recovery.hasDroppedReplies = true
		}
	}
	return r.recovery.hasDroppedReplies
}

func (r *replica) sendRecoveryProbe(nodeID uint64) {
	r.recovery.probeTime = r.worker.loop.Now()
	probe := &peerpb.RecoveryProbe{
		Nonce: r.recovery.nonce, Last: r.log.GetLastPosition(), AppliedIndex: r.getAppliedIndex(),
		Marked: r.isMarked(), MarkedVoters: r.recovery.lostVoters,
		RecoveryCount: r.recovery.syncedCount, ExpectedProgress: r.log.Progress.FindEntry(nodeID), LoggedRecoveryCount: &r.log.RecoveryCount,
		History: r.describeHistory(),
	}
	if probe.MarkedVoters != nil {
		probe.LossDescription = r.describeLoss()
	}
	r.send(nodeID, env.ClassData, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_RecoveryProbe{RecoveryProbe: probe}})
	r.relayRecoveryProbe(nodeID, probe)
}

// checkAcknowledgedIndex reports whether the log reaches index, which the leader
// believes that this replica has acknowledged. A removed replica on this node may
// have done so instead; the probe then makes the leader start a new term.
func (r *replica) checkAcknowledgedIndex(leaderID, index uint64) bool {
	if index <= r.log.GetLastIndex() {
		return true
	}
	r.sendRecoveryProbe(leaderID)
	return false
}

func (r *replica) tickRecovery() (isBusy bool) {
	const quickTickCount, slowTickInterval = 10, 5
	r.recovery.tickCount++
	isDue := r.recovery.tickCount < quickTickCount || r.recovery.tickCount%slowTickInterval == 0
	if isDue && r.worker.recoveryPacer.AllowRetry(r.worker.loop.Now(), r.recovery.probeTime) {
		r.sendRecoveryProbes()
	}
	return !r.group.IsStarted()
}

func (r *replica) handleRecoveryProbe(fromNodeID uint64, probe *peerpb.RecoveryProbe) {
	if r.processReady(); r.isRemoved || r.incoming.IsInstalling() || !r.checkHistory(fromNodeID, probe.History) {
		return
	}
	if !r.group.IsStarted() {
		r.markIfDiskIsOld(fromNodeID, probe.ExpectedProgress)
	}
	r.lowerFloor(fromNodeID, probe)
	if len(probe.MarkedVoters) > 0 {
		r.recordLostVoters(probe.MarkedVoters, probe.LossDescription)
	}
	// A leader sends no probes. The view misses its restart if a delayed append
	// arrives with, or without, the pings of its old process.
	if fromNodeID == r.group.GetLeaderID() {
		r.group.ForgetLeader()
		r.markDirty()
	}
	if r.leader != nil && !r.leader.checkRestartedFollower(fromNodeID, probe) {
		return
	}
	if r.raiseProgress(fromNodeID, 0, probe.RecoveryCount); probe.RecoveryCount != 0 && r.mark.saveTickCount > 0 {
		r.writeRecord(nil)
	}
	reply := r.describeLog()
	reply.Nonce, reply.Partition, reply.HeldIndex = probe.Nonce, r.getNewestDescriptor(), r.log.Progress.FindEntry(fromNodeID).GetHeldIndex()
	reply.Progress, reply.RecoveryCount = r.log.Progress, &probe.RecoveryCount
	reply.CheckedRecoveryCount = max(probe.ExpectedProgress.GetRecoveryCount(), r.log.RecoveryCount)
	r.log.CallAfterSync(func() { r.worker.sendRecoveryReply(r.id, fromNodeID, probe.RelayNodeId, reply) })
}

// lowerFloor follows a voter that has restarted since it answered. It may no longer have
// that log, and no one could then reach the floor. If both replicas have lost data, the
// floor stays, since it is the only trace of what they had.
func (r *replica) lowerFloor(nodeID uint64, probe *peerpb.RecoveryProbe) {
	reply := r.recovery.replies[nodeID]
	if reply == nil || reply.SenderNonce == probe.Nonce || !probe.Last.IsOlderThan(reply.Last) {
		return
	}
	hasLostData := probe.Marked || probe.Last.GetIndex() < max(reply.CommitIndex, 1) ||
		raftlog.LacksProgress(probe.Last.GetIndex(), probe.LoggedRecoveryCount, r.log.Progress.FindEntry(nodeID))
	mayLackFloor := r.log.HasLostData && !reply.GetMarked() || r.log.HasDroppedTail
	if !hasLostData || !mayLackFloor {
		reply.Last = probe.Last
		r.scheduleElection()
	}
}

func (r *replica) handleRecoveryReply(fromNodeID uint64, reply *api.RecoveryReply) {
	if r.group.IsStarted() || reply.Nonce != r.recovery.nonce {
		return
	}
	if r.deleteIfCompared(fromNodeID, reply); r.isRemoved {
		return
	}
	if previous := r.recovery.replies[fromNodeID]; previous != nil && r.recovery.lostVoters == nil &&
		(r.isCurrentReply(fromNodeID, previous) || !r.isCurrentReply(fromNodeID, reply)) {
		return
	}
	if reply.Marked == nil {
		// In format version 1, a wiped replica is empty or has the state of its founding.
		reply.Marked, reply.IsVoter = new(reply.Last.GetIndex() <= 1), true
	}
	r.recovery.replies[fromNodeID] = reply
	r.raiseProgress(fromNodeID, reply.CommitIndex, 0)
	r.mergeProgress(reply.Progress)
	if len(reply.LaggingVoters) > 0 {
		r.setLaggingVoters(reply.LaggingVoters)
	}
	r.markIfDiskIsOld(fromNodeID, &api.ReplicaProgress{HeldIndex: reply.HeldIndex, RecoveryCount: r.getRecordedCount(reply)})
	isNewer := reply.Partition.GetGeneration() > r.recovery.newest.Generation
	if isNewer {
		r.recovery.newest = reply.Partition
		r.worker.directory.AddPartition(reply.Partition)
		if r.removeIfExcluded(reply.Partition); r.isRemoved {
			return
		}
	}
	if r.recovery.lostVoters != nil {
		r.advanceRecovery()
	} else if isNewer || len(reply.Pending) > 0 || len(r.listUnansweredVoters()) == 0 {
		r.sendRecoveryProbes()
	}
}

func (r *replica) finishRecovery() {
	var highestTerm uint64
	r.recovery.lastIndex = r.log.GetLastIndex()
	for _, reply := range r.recovery.replies {
		highestTerm = max(highestTerm, reply.Term)
		r.recovery.lastIndex = max(r.recovery.lastIndex, reply.Last.GetIndex())
	}
	r.recovery.needsHistoryPoint = r.recovery.lastIndex > initialIndex
	// A learner cannot campaign, so its log must not be the floor. It counted in no
	// quorum: had it received its promotion, its reply would list it as a voter.
	maps.DeleteFunc(r.recovery.replies, func(id uint64, _ *api.RecoveryReply) bool { return !r.recovery.newest.HasVoter(id) })
	// A vote for itself blocks any other vote in that term.
	if highestTerm > r.log.Term || highestTerm == r.log.Term && r.log.Vote == 0 {
		r.log.Term, r.log.Vote = highestTerm, r.worker.nodeID
		r.writeRecord(nil)
	}
	r.worker.metrics.Increment(metrics.Recoveries)
	r.startRaft()
	r.announceRecovery()
}

// announceRecovery answers the heartbeat that the replica may have ignored meanwhile, so
// that its promotion does not wait for the leader's next tick. Only a leader reads it.
func (r *replica) announceRecovery() {
	for _, id := range r.recovery.newest.Voters {
		if r.recovery.replies[id].GetTerm() == r.log.Term && !r.recovery.newest.HasVoter(r.worker.nodeID) {
			r.sendRaftMessage(r.group.NewHeartbeatResponse(id))
		}
	}
}

// isBelowFloor reports whether a log that ends at position could lack an entry
// that this replica acknowledged before its restart.
func (r *replica) isBelowFloor(position *api.LogPosition) bool {
	for _, reply := range r.recovery.replies {
		if position.IsOlderThan(reply.Last) {
			return true
		}
	}
	return false
}

// checkRestartedFollower reports whether the follower still has all entries that
// it acknowledged in this term. Raft cannot take an acknowledgement back, so
// otherwise the leader starts a new term, keeping its transactions.
func (l *leader) checkRestartedFollower(nodeID uint64, probe *peerpb.RecoveryProbe) (isConsistent bool) {
	f := l.getFollower(nodeID)
	f.RecordRestart(probe.AppliedIndex)
	l.worker.activateReplica(l.replica)
	// Raft does not see the acknowledgements of a voter whose demotion is pending.
	match := max(l.replica.group.GetMatchIndex(nodeID), f.GetMatchIndex())
	l.replica.raiseProgress(nodeID, min(match, l.replica.log.Commit), 0)
	if match <= probe.AppliedIndex || probe.Last.GetTerm() == l.replica.log.Term && probe.Last.GetIndex() >= match {
		return true
	}
	l.worker.metrics.Increment(metrics.DiskRollbacksDetected)
	l.excludeFollower(nodeID)
	l.startTermAfter(l.replica.log.Term + 1)
	return false
}
