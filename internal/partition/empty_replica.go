package partition

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// An empty replica has no state. It gets one from a snapshot, or from the split of its
// parent's replica on this node. It recovers and votes meanwhile, so a partition that was
// split off during a node's absence regains its third voter as early as the others do.
//
// Invariant: its term, vote, mark and progress outlast a restart, and pass to the replica that replaces it.
// It may be unmarked, so the recovery of a voter with an old disk relies on them.

// handleMessageWithoutReplica answers probes, and creates an empty replica when
// another replica addresses one that the directory expects here.
func (w *worker) handleMessageWithoutReplica(fromNodeID uint64, message *peerpb.PeerMessage) {
	partition := w.directory.GetRoute(message.PartitionId).GetPartition()
	switch body := message.Body.(type) {
	case *peerpb.PeerMessage_RecoveryProbe:
		probe, log := body.RecoveryProbe, cmp.Or(w.emptyLogs[message.PartitionId], &raftlog.Log{})
		reply := &api.RecoveryReply{
			Nonce: probe.Nonce, RecoveryCount: &probe.RecoveryCount, Partition: partition, Term: log.Term, Progress: log.Progress,
			CheckedRecoveryCount: probe.ExpectedProgress.GetRecoveryCount(), IsRecovering: true,
			HeldIndex: log.Progress.FindEntry(fromNodeID).GetHeldIndex(), Marked: new(w.needsMark(partition) || log.IsOlderThan(probe.ExpectedProgress)),
		}
		w.sendRecoveryReply(message.PartitionId, fromNodeID, probe.RelayNodeId, reply)
	case *peerpb.PeerMessage_Partition:
		// No other message would create a voter if all voters have lost their disks.
		if fromNodeID != w.nodeID || !w.replicaStore.isExpectedToVote(partition) {
			return
		}
	case *peerpb.PeerMessage_Raft, *peerpb.PeerMessage_SnapshotOffer:
	default:
		return
	}
	if partition.HasReplica(w.nodeID) && w.ensureDurableRemoval(partition.Id) && w.replicaStore.claims.addEmptyReplica(partition) {
		w.addReplica(partition, nil, &raftlog.Log{HasLostData: w.needsMark(partition)}).startRecovery()
	}
}

// needsMark reports whether the node may have lost entries of partition, of which it has no replica.
func (w *worker) needsMark(partition *api.Descriptor) bool {
	return w.hasMarkedEmptyLog(partition.GetId()) || !w.replicaStore.isIntact(partition)
}

// hasMarkedEmptyLog reports whether the empty replica of partitionID, in this or an earlier run, is marked.
func (w *worker) hasMarkedEmptyLog(partitionID uint64) bool {
	log := w.emptyLogs[partitionID]
	if empty := w.replicasByID[partitionID]; empty != nil {
		log = empty.log
	}
	return log != nil && log.HasLostData
}

func (s *ReplicaStore) isExpectedToVote(partition *api.Descriptor) bool {
	return partition.ExpectsVoteOf(s.NodeID)
}

// ObserveDescriptor shows a committed descriptor to the local replica, which may
// have been removed, have lost its leader or be missing.
func (s *ReplicaStore) ObserveDescriptor(partition *api.Descriptor) {
	s.notifyOverlappingReplicas(partition)
	if s.claims.hasReplica(partition.Id) || s.isExpectedToVote(partition) {
		s.HandlePeerMessage(s.NodeID, &peerpb.PeerMessage{PartitionId: partition.Id, Body: &peerpb.PeerMessage_Partition{Partition: partition}})
	}
}

// observeDirectory creates the missing voters after a start.
func (s *ReplicaStore) observeDirectory() {
	for _, partition := range s.Directory.ListChanges(0, math.MaxInt).Partitions {
		if !s.claims.hasReplica(partition.Id) {
			s.ObserveDescriptor(partition)
		}
	}
}

// keepEmptyLogs takes the replayed logs that have no state, except those of removed replicas.
// The directory need not know their partitions yet.
func (s *ReplicaStore) keepEmptyLogs(logs map[uint64]*raftlog.Log) {
	for _, id := range slices.Sorted(maps.Keys(logs)) {
		w, log := s.getWorker(id), logs[id]
		if w.replicasByID[id] != nil {
			continue
		}
		hasLostState := log.Commit > 0 && !storage.HasTombstone(s.Engine, id)
		if hasLostState {
			s.logLostEntries(id, 0, log.Commit)
		}
		if log.WasEmpty() || hasLostState {
			w.emptyLogs[id] = &raftlog.Log{
				Term: log.Term, Vote: log.Vote, HasLostData: log.HasLostData || hasLostState,
				Progress: log.Progress, RecoveryCount: log.RecoveryCount,
			}
		}
	}
}

// rewriteEmptyLogs is part of a checkpoint.
func (w *worker) rewriteEmptyLogs() {
	for _, id := range slices.Sorted(maps.Keys(w.emptyLogs)) {
		w.logs.WriteHardState(id, w.emptyLogs[id])
	}
}

// inheritVote gives a new replica the term, the vote and the progress of the empty one before it.
func (r *replica) inheritVote() {
	if previous := r.worker.emptyLogs[r.id]; previous != nil && previous.Term >= r.log.Term {
		r.log.Term, r.log.Vote = previous.Term, previous.Vote
	}
	if previous := r.worker.emptyLogs[r.id]; previous != nil {
		r.log.Progress, r.log.RecoveryCount = previous.Progress, previous.RecoveryCount
	}
	delete(r.worker.emptyLogs, r.id)
}

// findBlockingAncestor returns the descriptor of the replica that holds this one's range, or nil.
func (r *replica) findBlockingAncestor() *api.Descriptor {
	if r.state != nil {
		return nil
	}
	return r.worker.replicaStore.claims.findAncestor(r.descriptor)
}

// describeBlockingAncestor returns why an empty replica cannot get its state, or "".
func (r *replica) describeBlockingAncestor() string {
	if ancestor := r.findBlockingAncestor(); ancestor != nil {
		return fmt.Sprintf("waiting for this node's replica of partition %d to catch up with its split", ancestor.Id)
	}
	return ""
}

// continueFrom starts a replica that replaces empty, which has recovered.
func (r *replica) continueFrom(empty *replica) {
	r.recovery = empty.recovery
	r.writeReset()
	r.startRaft()
	r.markDirty()
}
