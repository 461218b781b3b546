package partition

import (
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
// Invariant: its hard state outlasts a restart, and passes to the replica that replaces it.
// It may count as intact, so the recovery of a voter with an old disk relies on that state.

// handleMessageWithoutReplica answers probes, and creates an empty replica when
// another replica addresses one that the directory expects here.
func (w *worker) handleMessageWithoutReplica(fromNodeID uint64, message *peerpb.PeerMessage) {
	partition := w.directory.GetRoute(message.PartitionId).GetPartition()
	switch body := message.Body.(type) {
	case *peerpb.PeerMessage_RecoveryProbe:
		w.rejoin.AnswerProbe(message.PartitionId, fromNodeID, body.RecoveryProbe)
	case *peerpb.PeerMessage_Partition:
		// No other message would create a voter if all voters have lost their disks.
		if fromNodeID != w.nodeID || !w.replicaStore.isExpectedToVote(partition) {
			return
		}
	case *peerpb.PeerMessage_Raft, *peerpb.PeerMessage_SnapshotOffer:
	default:
		return
	}
	if partition.HasReplica(w.nodeID) && w.ensureDurableRemoval(partition.Id) && w.replicaStore.claims.AddEmptyReplica(partition) {
		w.addReplica(partition, nil, w.rejoin.NewEmptyLog(partition)).startRecovery()
	}
}

// hasEmptyReplicaLostData covers the empty replica of partitionID in this or an earlier run.
func (w *worker) hasEmptyReplicaLostData(partitionID uint64) bool {
	if empty := w.replicasByID[partitionID]; empty != nil {
		return empty.log.HasLostData
	}
	return w.rejoin.HasEmptyLogLostData(partitionID)
}

func (s *ReplicaStore) isExpectedToVote(partition *api.Descriptor) bool {
	return partition.ExpectsVoteOf(s.NodeID)
}

// ObserveDescriptor shows a committed descriptor to the local replica, which may
// have been removed, have lost its leader or be missing.
func (s *ReplicaStore) ObserveDescriptor(partition *api.Descriptor) {
	s.notifyOverlappingReplicas(partition)
	if s.claims.HasReplica(partition.Id) || s.isExpectedToVote(partition) {
		s.HandlePeerMessage(s.NodeID, &peerpb.PeerMessage{PartitionId: partition.Id, Body: &peerpb.PeerMessage_Partition{Partition: partition}})
	}
}

// observeDirectory creates the missing voters after a start.
func (s *ReplicaStore) observeDirectory() {
	for _, partition := range s.Directory.ListChanges(0, math.MaxInt).Partitions {
		if !s.claims.HasReplica(partition.Id) {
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
			w.rejoin.KeepEmptyLog(id, &raftlog.Log{
				Term: log.Term, Vote: log.Vote, HasLostData: log.HasLostData || hasLostState,
				Progress: log.Progress, RecoveryCount: log.RecoveryCount,
			})
		}
	}
}

// findBlockingAncestor returns the descriptor of the replica that holds this one's range, or nil.
func (r *replica) findBlockingAncestor() *api.Descriptor {
	if r.state != nil {
		return nil
	}
	return r.worker.replicaStore.claims.FindAncestor(r.descriptor)
}

// describeBlockingAncestor returns why an empty replica cannot get its state, or "".
func (r *replica) describeBlockingAncestor() string {
	if ancestor := r.findBlockingAncestor(); ancestor != nil {
		return fmt.Sprintf("waiting for this node's replica of partition %d to catch up with its split", ancestor.Id)
	}
	return ""
}

// continueFrom starts a replica that replaces empty, which has recovered.
func (r *replica) continueFrom(empty *replica, isNewSplit bool) {
	r.rejoin.InheritRecovery(&empty.rejoin, isNewSplit)
	r.log.WriteReset()
	r.startRaft()
	r.markDirty()
}
