package partition

import (
	"github.com/handoffdb/handoffdb/internal/partition/raftsnapshot"
	"github.com/handoffdb/handoffdb/internal/partition/replication"
)

// canReceiveSnapshot excludes a follower that is receiving one, or would ignore the offer.
func (l *leader) canReceiveSnapshot(nodeID uint64) bool {
	return !l.replica.outgoing.IsPeerReceiving(nodeID) && !l.worker.view[nodeID].IsDiskFull()
}

// offerSnapshot starts a transfer, unless the follower cannot receive it or it must wait for a slot.
func (l *leader) OfferSnapshot(nodeID uint64) (isOffered bool) {
	if !l.canReceiveSnapshot(nodeID) {
		return false
	}
	if !l.replica.outgoing.AcquireSlot(nodeID) {
		return false
	}
	l.startOutgoingSnapshot(nodeID)
	return true
}

// grantSnapshotSlot passes a slot for sending to nodeID to a waiting partition, on its loop.
func (s *ReplicaStore) grantSnapshotSlot(partitionID, nodeID uint64) {
	w := s.getWorker(partitionID)
	w.loop.Post(func() {
		if r := w.replicasByID[partitionID]; r == nil || r.leader == nil || !r.leader.useSnapshotSlot(nodeID) {
			s.snapshotSlots.ReleaseSlot(nodeID)
		}
	})
}

// useSnapshotSlot starts a transfer that has waited for its slot, if the follower still needs it.
func (l *leader) useSnapshotSlot(nodeID uint64) (isUsed bool) {
	if !l.replica.descriptor.HasReplica(nodeID) || l.GetSendPolicy(nodeID) != replication.PolicyOpen || !l.canReceiveSnapshot(nodeID) || l.replica.outgoing.HasTransfer(nodeID) {
		return false
	}
	f := l.getFollower(nodeID)
	if f.GetNextIndex() > l.replica.log.GetRetainedBase() {
		return false
	}
	f.RecordSnapshotTransfer()
	l.startOutgoingSnapshot(nodeID)
	return true
}

// startOutgoingSnapshot requires a slot.
func (l *leader) startOutgoingSnapshot(nodeID uint64) {
	w, r, limiter := l.worker, l.replica, l.worker.sendWindows.GetBulkLimiter(nodeID)
	w.store.Flush()
	snapshot := r.group.NewSnapshotMessage(nodeID)
	message, _ := snapshot.Encode()
	r.outgoing.StartTransfer(raftsnapshot.Offer{
		ToNodeID: nodeID, ToIncarnation: w.view[nodeID].Incarnation, Index: r.getAppliedIndex(), Partition: r.descriptor,
		Message: message, RecordChunk: limiter.RecordCatchUp,
	})
	w.activateReplica(r)
}

// resumeReplication lets a leader probe nodeID again, after the end of a snapshot transfer.
func (r *replica) resumeReplication(nodeID uint64) {
	if l := r.leader; l != nil {
		l.getFollower(nodeID).RestartProbing()
		l.getFollower(nodeID).RequestHeartbeat()
		l.SendHeartbeats()
	}
}
