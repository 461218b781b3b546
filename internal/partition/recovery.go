package partition

import (
	"fmt"
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/env"
	"github.com/handoffdb/handoffdb/internal/metrics"
)

// A replica cannot tell from its own disk whether that disk is old or was wiped,
// and so whether it has forgotten votes or acknowledged entries. Whatever it
// forgot involved another voter. Before it joins Raft it therefore asks all other
// voters for their term and log. It then casts no vote in a term that they have
// reached, and no vote for a log that is older than one of theirs.

// recovery is the state of that exchange.
type recovery struct {
	// nonce distinguishes this replica's probes from those of earlier runs.
	nonce uint64
	// replies keeps the voters' answers, whose logs are the floor for votes.
	replies map[uint64]*api.RecoveryReply
	// newest is the newest committed descriptor known, and pending those in
	// unapplied entries, which may be committed too.
	newest  *api.Descriptor
	pending []*api.Descriptor
	// lastIndex bounds the entries that an earlier run could have applied.
	lastIndex uint64
	tickCount int
}

// handleMessageWithoutReplica answers probes, and creates an empty replica when
// another replica addresses one that the directory expects here.
func (h *host) handleMessageWithoutReplica(fromNodeID uint64, message *api.PeerMessage) {
	partition := h.set.Directory.GetRoute(message.PartitionId).GetPartition()
	switch body := message.Body.(type) {
	case *api.PeerMessage_RecoveryProbe:
		reply := &api.RecoveryReply{Nonce: body.RecoveryProbe.Nonce, Partition: partition}
		h.sendToPeer(fromNodeID, env.ClassData, &api.PeerMessage{PartitionId: message.PartitionId, Body: &api.PeerMessage_RecoveryReply{RecoveryReply: reply}})
	case *api.PeerMessage_Raft, *api.PeerMessage_SnapshotOffer:
	default:
		return
	}
	if partition.HasReplica(h.set.NodeID) && h.set.claimRange(partition, false) {
		h.addReplica(partition, nil, &raftLog{}).startRecovery()
	}
}

func (r *replica) startRecovery() {
	if r.checkDirectory(); r.isRemoved {
		return
	}
	r.recovery.replies = make(map[uint64]*api.RecoveryReply)
	r.recovery.newest, r.recovery.pending = r.descriptor, r.listPendingDescriptors()
	if r.host.set.Settings.TrustDisk && r.state != nil {
		r.finishRecovery()
		return
	}
	r.sendRecoveryProbes()
	r.host.activateReplica(r)
}

func (r *replica) listPendingDescriptors() (pending []*api.Descriptor) {
	for _, entry := range r.log.listAfter(r.getAppliedIndex()) {
		if entry.GetType() == pb.EntryConfChangeV2 {
			decoded, _ := decodeEntry(entry)
			pending = append(pending, decoded.Partition)
		}
	}
	return pending
}

func (r *replica) listUnansweredVoters() []uint64 {
	witnessIDs, _ := r.listWitnesses()
	voters := slices.Concat(r.recovery.newest.GetVoters(), witnessIDs)
	for _, pending := range r.recovery.pending {
		if pending.Generation > r.recovery.newest.Generation {
			voters = append(voters, pending.Voters...)
		}
	}
	slices.Sort(voters)
	return slices.DeleteFunc(slices.Compact(voters), func(id uint64) bool {
		return id == r.host.set.NodeID || r.recovery.replies[id] != nil
	})
}

func (r *replica) describeRecovery() string {
	if _, unknownAddresses := r.listWitnesses(); len(unknownAddresses) > 0 {
		return fmt.Sprintf("waiting for nodes that advertise the --join addresses %v to confirm that the disk is current", unknownAddresses)
	}
	return fmt.Sprintf("waiting for nodes %v to confirm that the disk is current", r.listUnansweredVoters())
}

func (r *replica) sendRecoveryProbes() {
	if r.recovery.replies == nil {
		return
	}
	if known := r.host.set.Directory.GetRoute(r.id).GetPartition(); known.GetGeneration() > r.recovery.newest.Generation {
		r.recovery.newest = known
	}
	unanswered := r.listUnansweredVoters()
	if _, unknownAddresses := r.listWitnesses(); len(unanswered) == 0 && len(unknownAddresses) == 0 {
		r.finishRecovery()
	}
	for _, id := range unanswered {
		r.sendRecoveryProbe(id)
	}
}

func (r *replica) sendRecoveryProbe(nodeID uint64) {
	probe := &api.RecoveryProbe{Nonce: r.recovery.nonce, Last: r.log.getLastPosition(), AppliedIndex: r.getAppliedIndex()}
	r.send(nodeID, env.ClassData, &api.PeerMessage{Body: &api.PeerMessage_RecoveryProbe{RecoveryProbe: probe}})
}

// checkAcknowledgedIndex reports whether the log reaches index, which the leader
// believes that this replica has acknowledged. A removed replica on this node may
// have done so instead; the probe then makes the leader start a new term.
func (r *replica) checkAcknowledgedIndex(leaderID, index uint64) bool {
	if index <= r.log.getLastIndex() {
		return true
	}
	r.sendRecoveryProbe(leaderID)
	return false
}

func (r *replica) tickRecovery() (isBusy bool) {
	const quickTickCount, slowTickInterval = 10, 5
	if r.recovery.tickCount++; r.recovery.tickCount < quickTickCount || r.recovery.tickCount%slowTickInterval == 0 {
		r.sendRecoveryProbes()
	}
	return r.raft == nil
}

func (r *replica) handleRecoveryProbe(fromNodeID uint64, probe *api.RecoveryProbe) {
	if r.processReady(); r.isRemoved || r.incoming != nil && r.incoming.isInstalling {
		return
	}
	// A voter that has restarted since it answered may no longer have that log,
	// and no one could then reach the floor.
	if reply := r.recovery.replies[fromNodeID]; reply != nil && reply.SenderNonce != probe.Nonce && isOlder(probe.Last, reply.Last) {
		reply.Last = probe.Last
		r.scheduleElection()
	}
	// A leader sends no probes. The view misses its restart if a delayed append
	// arrives with, or without, the pings of its old process.
	if fromNodeID == r.leaderID {
		_ = r.raft.ForgetLeader()
		r.markDirty()
	}
	if r.leader != nil && !r.leader.checkRestartedFollower(fromNodeID, probe) {
		return
	}
	reply := &api.RecoveryReply{
		Nonce: probe.Nonce, SenderNonce: r.recovery.nonce, Term: r.log.term, Last: r.log.getLastPosition(),
		Partition: r.getRoute().Partition, Pending: r.listPendingDescriptors(),
	}
	r.callAfterSync(func() {
		r.send(fromNodeID, env.ClassData, &api.PeerMessage{Body: &api.PeerMessage_RecoveryReply{RecoveryReply: reply}})
	})
}

func (r *replica) handleRecoveryReply(fromNodeID uint64, reply *api.RecoveryReply) {
	if r.raft != nil || reply.Nonce != r.recovery.nonce || r.recovery.replies[fromNodeID] != nil {
		return
	}
	r.recovery.replies[fromNodeID] = reply
	r.recovery.pending = append(r.recovery.pending, reply.Pending...)
	isNewer := reply.Partition.GetGeneration() > r.recovery.newest.Generation
	if isNewer {
		r.recovery.newest = reply.Partition
		r.host.set.Directory.AddPartition(reply.Partition)
		if r.removeIfExcluded(reply.Partition); r.isRemoved {
			return
		}
	}
	if isNewer || len(reply.Pending) > 0 || len(r.listUnansweredVoters()) == 0 {
		r.sendRecoveryProbes()
	}
}

func (r *replica) finishRecovery() {
	var highestTerm uint64
	r.recovery.lastIndex = r.log.getLastIndex()
	for _, reply := range r.recovery.replies {
		highestTerm = max(highestTerm, reply.Term)
		r.recovery.lastIndex = max(r.recovery.lastIndex, reply.Last.GetIndex())
	}
	// A learner cannot campaign, so its log must not be the floor. It counted in no
	// quorum: had it received its promotion, its reply would list it as a voter.
	maps.DeleteFunc(r.recovery.replies, func(id uint64, _ *api.RecoveryReply) bool { return !r.recovery.newest.HasVoter(id) })
	// A vote for itself blocks any other vote in that term.
	if highestTerm > r.log.term || highestTerm == r.log.term && r.log.vote == 0 {
		r.log.term, r.log.vote = highestTerm, r.host.set.NodeID
		r.writeRecord(r.log.makeRecord(r.id, nil))
	}
	r.recovery.pending = nil
	r.host.Metrics.Increment(metrics.Recoveries)
	r.startRaft()
}

func isOlder(a, b *api.LogPosition) bool {
	return a.GetTerm() < b.GetTerm() || a.GetTerm() == b.GetTerm() && a.GetIndex() < b.GetIndex()
}

// isBelowFloor reports whether a log that ends at position could lack an entry
// that this replica acknowledged before its restart.
func (r *replica) isBelowFloor(position *api.LogPosition) bool {
	for _, reply := range r.recovery.replies {
		if isOlder(position, reply.Last) {
			return true
		}
	}
	return false
}

// checkRestartedFollower reports whether the follower still has all entries that
// it acknowledged in this term. Raft cannot take an acknowledgement back, so
// otherwise the leader starts a new term, keeping its transactions.
func (l *leader) checkRestartedFollower(nodeID uint64, probe *api.RecoveryProbe) (isConsistent bool) {
	f := l.getFollower(nodeID)
	f.appliedIndex, f.needsHeartbeat = probe.AppliedIndex, true
	l.host.activateReplica(l.replica)
	match := l.getProgress(nodeID).Match
	if match <= probe.AppliedIndex || probe.Last.GetTerm() == l.log.term && probe.Last.GetIndex() >= match {
		return true
	}
	l.host.Metrics.Increment(metrics.DiskRollbacksDetected)
	l.startNewTerm()
	return false
}
