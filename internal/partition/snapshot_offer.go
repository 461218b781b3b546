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
	return !l.isReceivingSnapshot(nodeID) && !l.host.view[nodeID].IsDiskFull()
}

// offerSnapshot starts a transfer, unless the follower cannot receive it or it must wait for a slot.
func (l *leader) offerSnapshot(nodeID uint64) (isOffered bool) {
	if !l.canReceiveSnapshot(nodeID) {
		return false
	}
	l.closeOutgoingSnapshot(l.findOutgoingSnapshot(nodeID))
	if !l.host.set.snapshotSlots.acquireSlot(slotRequest{l.id, nodeID}) {
		return false
	}
	l.startOutgoingSnapshot(nodeID)
	return true
}

// releaseSnapshotSlot passes a slot of nodeID to the next waiting partition, on its loop.
func (s *Set) releaseSnapshotSlot(nodeID uint64) {
	next, isGranted := s.snapshotSlots.releaseSlot(nodeID)
	if !isGranted {
		return
	}
	h := s.getHost(next.partitionID)
	h.Loop.Post(func() {
		if r := h.replicasByID[next.partitionID]; r == nil || r.leader == nil || !r.leader.useSnapshotSlot(next.nodeID) {
			s.releaseSnapshotSlot(next.nodeID)
		}
	})
}

// useSnapshotSlot starts a transfer that has waited for its slot, if the follower still needs it.
func (l *leader) useSnapshotSlot(nodeID uint64) (isUsed bool) {
	if !l.descriptor.HasReplica(nodeID) || l.getSendPolicy(nodeID) != policyOpen || !l.canReceiveSnapshot(nodeID) || l.findOutgoingSnapshot(nodeID) != nil {
		return false
	}
	f := l.getFollower(nodeID)
	if f.nextIndex > l.getRetainedBase() {
		return false
	}
	f.isAwaitingSnapshot = true
	l.startOutgoingSnapshot(nodeID)
	return true
}

// startOutgoingSnapshot requires a slot, which closeOutgoingSnapshot releases.
func (l *leader) startOutgoingSnapshot(nodeID uint64) {
	h, r, window := l.host, l.replica, l.getSendWindow(nodeID)
	sendChunk := func(chunk []byte) {
		window.bulkLimiter.recordCatchUp(len(chunk))
		r.sendChunk(nodeID, chunk)
	}
	h.store.Flush()
	message := &pb.Message{Type: pb.MsgSnap.Enum(), From: new(h.set.NodeID), To: new(nodeID), Term: new(l.log.term)}
	message.Snapshot, _ = raftStorage{r}.Snapshot()
	transfer := &outgoingSnapshot{
		toNodeID: nodeID, toIncarnation: h.view[nodeID].Incarnation, index: l.getAppliedIndex(),
		snapshotSender: snapshotSender{
			id: h.Runtime.GetRandom(), reader: chunkReader{h.set.Engine.NewSnapshot(), storage.ListSpans(l.descriptor)}, chunkBytes: h.Settings.BulkBytes,
			jobs: &h.snapshotReads, sendChunk: sendChunk, deadline: h.Loop.Now() + offerTimeout,
		},
	}
	l.outgoing = append(l.outgoing, transfer)
	offer := &peerpb.SnapshotOffer{TransferId: transfer.id, Message: api.MustMarshal(message), Partition: l.descriptor}
	// Behind the chunks of other transfers, the offer could exceed offerTimeout.
	l.send(nodeID, env.ClassData, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_SnapshotOffer{SnapshotOffer: offer}})
	h.activateReplica(r)
}

// closeOutgoingSnapshot releases transfer, which may be nil, and tells its receiver.
func (r *replica) closeOutgoingSnapshot(transfer *outgoingSnapshot) {
	if transfer == nil {
		return
	}
	transfer.close()
	r.outgoing = slices.DeleteFunc(r.outgoing, func(other *outgoingSnapshot) bool { return other == transfer })
	r.host.set.releaseSnapshotSlot(transfer.toNodeID)
	if transfer.hasSentLast {
		r.host.Metrics.Increment(metrics.SnapshotsSent)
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
		if r.host.Loop.Now() >= transfer.deadline || !r.host.view[transfer.toNodeID].IsProcessConnected(transfer.toIncarnation) {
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
		transfer.handlePull(pull, r.host.Loop.Now())
	}
}
