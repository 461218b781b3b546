package partition

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// outgoingSnapshot is a transfer at its sender, which may no longer be the leader.
type outgoingSnapshot struct {
	snapshotSender
	toNodeID, toIncarnation, index uint64
}

// findOutgoingSnapshot returns the transfer to nodeID, or nil.
func (r *replica) findOutgoingSnapshot(nodeID uint64) *outgoingSnapshot {
	for _, transfer := range r.outgoing {
		if transfer.toNodeID == nodeID {
			return transfer
		}
	}
	return nil
}

// canReceiveSnapshot excludes a follower that is receiving one, or would ignore the offer.
func (l *leader) canReceiveSnapshot(nodeID uint64) bool {
	return !l.replica.isReceivingSnapshot(nodeID) && !l.worker.view[nodeID].IsDiskFull()
}

// offerSnapshot starts a transfer, unless the follower cannot receive it or it must wait for a slot.
func (l *leader) offerSnapshot(nodeID uint64) (isOffered bool) {
	if !l.canReceiveSnapshot(nodeID) {
		return false
	}
	l.replica.closeOutgoingSnapshot(l.replica.findOutgoingSnapshot(nodeID))
	if !l.worker.replicaStore.snapshotSlots.acquireSlot(slotRequest{l.replica.id, nodeID}) {
		return false
	}
	l.startOutgoingSnapshot(nodeID)
	return true
}

// releaseSnapshotSlot passes a slot of nodeID to the next waiting partition, on its loop.
func (s *ReplicaStore) releaseSnapshotSlot(nodeID uint64) {
	next, isGranted := s.snapshotSlots.releaseSlot(nodeID)
	if !isGranted {
		return
	}
	w := s.getWorker(next.partitionID)
	w.loop.Post(func() {
		if r := w.replicasByID[next.partitionID]; r == nil || r.leader == nil || !r.leader.useSnapshotSlot(next.nodeID) {
			s.releaseSnapshotSlot(next.nodeID)
		}
	})
}

// useSnapshotSlot starts a transfer that has waited for its slot, if the follower still needs it.
func (l *leader) useSnapshotSlot(nodeID uint64) (isUsed bool) {
	if !l.replica.descriptor.HasReplica(nodeID) || l.getSendPolicy(nodeID) != policyOpen || !l.canReceiveSnapshot(nodeID) || l.replica.findOutgoingSnapshot(nodeID) != nil {
		return false
	}
	f := l.getFollower(nodeID)
	if f.nextIndex > l.replica.getRetainedBase() {
		return false
	}
	f.isAwaitingSnapshot = true
	l.startOutgoingSnapshot(nodeID)
	return true
}

// startOutgoingSnapshot requires a slot, which closeOutgoingSnapshot releases.
func (l *leader) startOutgoingSnapshot(nodeID uint64) {
	w, r, window := l.worker, l.replica, l.getSendWindow(nodeID)
	sendChunk := func(chunk []byte) {
		window.bulkLimiter.recordCatchUp(len(chunk))
		r.sendChunk(nodeID, chunk)
	}
	w.store.Flush()
	message := &pb.Message{Type: pb.MsgSnap.Enum(), From: new(w.nodeID), To: new(nodeID), Term: new(l.replica.log.term)}
	message.Snapshot, _ = raftStorage{r}.Snapshot()
	transfer := &outgoingSnapshot{
		toNodeID: nodeID, toIncarnation: w.view[nodeID].Incarnation, index: l.replica.getAppliedIndex(),
		snapshotSender: snapshotSender{
			id: w.runtime.GetRandom(), reader: chunkReader{w.replicaStore.Engine.NewSnapshot(), storage.ListSpans(l.replica.descriptor)}, chunkBytes: w.resources.Settings.BulkBytes,
			jobs: &w.snapshotReads, sendChunk: sendChunk, deadline: w.loop.Now() + offerTimeout,
		},
	}
	l.replica.outgoing = append(l.replica.outgoing, transfer)
	offer := &peerpb.SnapshotOffer{TransferId: transfer.id, Message: api.MustMarshal(message), Partition: l.replica.descriptor}
	// Behind the chunks of other transfers, the offer could exceed offerTimeout.
	l.replica.send(nodeID, env.ClassData, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_SnapshotOffer{SnapshotOffer: offer}})
	w.activateReplica(r)
}

// closeOutgoingSnapshot releases transfer, which may be nil, and tells its receiver.
func (r *replica) closeOutgoingSnapshot(transfer *outgoingSnapshot) {
	if transfer == nil {
		return
	}
	transfer.close()
	r.outgoing = slices.DeleteFunc(r.outgoing, func(other *outgoingSnapshot) bool { return other == transfer })
	r.worker.replicaStore.releaseSnapshotSlot(transfer.toNodeID)
	if transfer.hasSentLast {
		r.worker.metrics.Increment(metrics.SnapshotsSent)
	}
	r.sendTransferEnd(transfer.toNodeID, transfer.id)
}

// endOutgoingSnapshot also lets a leader probe the follower again.
func (r *replica) endOutgoingSnapshot(transfer *outgoingSnapshot) {
	r.closeOutgoingSnapshot(transfer)
	if l := r.leader; l != nil {
		l.getFollower(transfer.toNodeID).restartProbing()
		l.getFollower(transfer.toNodeID).needsHeartbeat = true
		l.sendHeartbeats()
	}
}

func (r *replica) tickOutgoingSnapshots() {
	for _, transfer := range slices.Clone(r.outgoing) {
		if r.worker.loop.Now() >= transfer.deadline || !r.worker.view[transfer.toNodeID].IsProcessConnected(transfer.toIncarnation) {
			r.endOutgoingSnapshot(transfer)
		}
	}
}

func (r *replica) sendChunk(nodeID uint64, chunk []byte) {
	r.send(nodeID, env.ClassBulk, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_SnapshotChunk{SnapshotChunk: chunk}})
}

func (r *replica) sendTransferEnd(nodeID, transferID uint64) {
	r.sendChunk(nodeID, api.MustMarshal(&peerpb.SnapshotChunk{TransferId: transferID}))
}

func (r *replica) handleSnapshotPull(fromNodeID uint64, pull *peerpb.SnapshotPull) {
	if !pull.Ended {
		r.recordSnapshotProgress(fromNodeID)
	}
	switch transfer := r.findOutgoingSnapshot(fromNodeID); {
	case transfer == nil || transfer.id != pull.TransferId:
		if pull.Sequence > 0 {
			r.sendTransferEnd(fromNodeID, pull.TransferId)
		}
	case pull.Ended:
		r.endOutgoingSnapshot(transfer)
	default:
		transfer.handlePull(pull, r.worker.loop.Now())
	}
}
