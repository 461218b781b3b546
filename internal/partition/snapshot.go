package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func (r *replica) handleSnapshotOffer(fromNodeID uint64, offer *peerpb.SnapshotOffer) {
	w := r.worker
	message, err := consensus.DecodeMessage(offer.Message, nil)
	if r.processReady(); r.isPaused() || w.isDiskFull() || err != nil || message.GetTerm() < r.log.Term {
		return
	}
	if !r.checkSenderGeneration(offer.Partition.GetGeneration()) {
		return
	}
	if message.GetSnapshotIndex() <= r.log.Commit {
		r.step(message) // Raft answers with its commit index.
		return
	}
	if r.canReplaceSplitOffRows(offer.Partition) && r.incoming.HandleOffer(fromNodeID, w.view[fromNodeID].Incarnation, offer) {
		w.activateReplica(r)
	}
}

// ClaimSnapshotRange implements raftsnapshot.Target. A snapshot replaces the replica's whole range,
// which a split may have narrowed.
func (r *replica) ClaimSnapshotRange(offered *api.Descriptor) (replaced *api.Descriptor) {
	if r.state == nil {
		if !r.worker.replicaStore.claims.ClaimRange(offered) {
			return nil
		}
		r.descriptor = offered
	}
	return r.descriptor
}

// ReleaseSnapshotRange implements raftsnapshot.Target.
func (r *replica) ReleaseSnapshotRange() {
	if r.state == nil {
		r.worker.replicaStore.claims.ReleaseClaim(r.id)
	}
}

// ListMembers implements raftsnapshot.Target.
func (r *replica) ListMembers() []uint64 { return r.getNewestDescriptor().ListReplicas() }

// SubmitSnapshot implements raftsnapshot.Target. After the sender's term, it
// waits for a leader and names that one as the sender. Every later leader has the
// snapshot's entries, so it could have sent the same, and may count the answer.
func (r *replica) SubmitSnapshot(encoded []byte) (isSubmitted bool) {
	if r.processReady(); !r.incoming.IsActive() {
		return false
	}
	message, _ := consensus.DecodeMessage(encoded, nil) // handleSnapshotOffer has decoded it before.
	if message.GetTerm() < r.log.Term {
		if r.group.GetLeaderID() == 0 {
			return false
		}
		message.SetSender(r.group.GetLeaderID(), r.log.Term)
	}
	r.step(message)
	r.processReady()
	return true
}

// installSnapshot replaces the replica's data atomically. A crash leaves either
// the old state, or the new state with a log that loadReplica then drops.
func (r *replica) installSnapshot(output *consensus.Output) {
	w := r.worker
	partition, commit := r.incoming.StartInstallation()
	// The snapshot's commit index says nothing about the old entries. A checkpoint
	// must not log it with them, or replay would apply entries that never committed.
	r.log.Commit = r.getAppliedIndex()
	w.store.Flush()
	hasSkippedSplit := r.rejoin.SaveIntactRange(partition)
	// Without HasLostData in the log, the new state would count as complete after a crash.
	r.log.CallAfterSync(func() {
		w.runtime.Go(func() {
			if hasSkippedSplit {
				w.replicaStore.Engine.Flush()
			}
			commit()
			w.loop.Post(func() { r.finishSnapshot(output) })
		})
	})
}

func (r *replica) finishSnapshot(output *consensus.Output) {
	w := r.worker
	r.incoming.FinishInstallation()
	r.closeStandby()
	r.state = w.store.Load(r.id, w.loop.Now())
	r.log.ResetToSnapshot(r.state.State.AppliedIndex, r.state.State.AppliedTerm)
	r.log.Commit = r.getAppliedIndex()
	r.log.WriteReset()
	r.log.CallAfterSync(func() { r.deliverResponses(output) })
	// A snapshot may skip the addition of a replica, or an unsafe recovery.
	r.additionIndex = r.getAppliedIndex()
	r.setDescriptor(r.state.State.Partition)
	r.checkDirectory()
}
