package partition

import (
	"bytes"
	"maps"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

// A removal is a write to the engine. Until that is durable, a crash brings the replica back,
// and its log must then reach the splits whose children have acknowledged entries.
//
// Invariant: no replica is created, and so none logs, under a partition ID until the engine
// durably holds the removal of the previous one.

// pendingRemovals lists a worker's removals that may not be durable.
type pendingRemovals struct {
	// sequences holds, by partition ID, the value of lastSequence after its removal.
	sequences    map[uint64]uint64
	lastSequence uint64
	isFlushing   bool
}

func (p *pendingRemovals) addRemoval(partitionID uint64) {
	if p.sequences == nil {
		p.sequences = make(map[uint64]uint64)
	}
	p.lastSequence++
	p.sequences[partitionID] = p.lastSequence
}

// ensureDurableRemoval reports whether a replica of partitionID may be created. If not, it
// starts to flush the engine. Few replicas move back, so a removal itself causes no flush.
func (w *worker) ensureDurableRemoval(partitionID uint64) (isDurable bool) {
	removals := &w.removals
	if removals.sequences[partitionID] == 0 {
		return true
	}
	if removals.isFlushing {
		return false
	}
	flushedSequence := removals.lastSequence
	removals.isFlushing = true
	w.runtime.Go(func() {
		w.replicaStore.Engine.Flush()
		w.loop.Post(func() {
			removals.isFlushing = false
			maps.DeleteFunc(removals.sequences, func(_, sequence uint64) bool { return sequence <= flushedSequence })
			w.replicaStore.observeDirectory()
		})
	})
	return false
}

// needsComparison reports whether a replica that successor excludes must first have a probe
// answered by a member. The descriptor may be that of a diverged log, against which the state is the only evidence.
// A leader that seems healthy replaces no probe, since it may have been lost while this process was paused.
func (r *replica) needsComparison(successor *api.Descriptor) bool {
	// A replica that moves back applies its own earlier removal, so successor may precede the split.
	return r.hasSplitOffRows(r.getNewestDescriptor()) || r.state != nil && successor.Generation > r.descriptor.Generation && !r.rejoin.IsSupersededBy(successor)
}

// hasJustBegunComparison reports whether the wait of needsComparison is in its first ticks. An
// ordinary move causes such a wait, which must not make its source unready.
func (r *replica) hasJustBegunComparison() bool {
	return r.rejoin.HasJustStarted() && !r.getNewestDescriptor().HasReplica(r.worker.nodeID)
}

// deleteIfCompared ends the wait of needsComparison. A member with state replies only if it finds no conflict.
// One that lacks applied entries does not count, since this replica may then be the best source of an unsafe recovery.
func (r *replica) deleteIfCompared(peerID uint64, reply *api.RecoveryReply) {
	newest := r.getNewestDescriptor()
	if reply.Partition.GetGeneration() > newest.Generation {
		return
	}
	if !newest.HasReplica(r.worker.nodeID) && newest.HasReplica(peerID) && reply.Last.GetIndex() >= max(r.getAppliedIndex(), 1) && !r.rejoin.HasDiverged() &&
		r.confirmSplitOffRanges(newest) {
		r.deleteReplica(newest)
	}
}

func (r *replica) checkDirectory() {
	if other := r.worker.directory.FindByStart(r.descriptor); other != nil && other.Id != r.id {
		r.removeIfExcluded(other)
	}
	if route := r.worker.directory.GetRoute(r.id); route != nil {
		r.removeIfExcluded(route.Partition)
	}
}

// removeIfExcluded deletes the replica if a newer committed descriptor omits it. A diverged one
// is kept as evidence. r may also be replaced.
func (r *replica) removeIfExcluded(successor *api.Descriptor) {
	w := r.worker
	// finishSnapshot checks the directory again.
	if r.isRemoved || r.incoming.IsInstalling() {
		return
	}
	if successor.Id != r.id || !bytes.Equal(successor.Start, r.descriptor.Start) {
		r.checkConflictingSplit(successor)
		return
	}
	if r.checkUnsafeRecovery(successor); r.isRemoved || r.rejoin.HasDiverged() || successor.Generation < r.descriptor.Generation || successor.HasReplica(w.nodeID) {
		return
	}
	w.directory.AddPartition(successor)
	if !r.needsComparison(successor) {
		r.deleteReplica(successor)
	} else if r.group.IsStarted() {
		r.reopenReplica().startRecovery()
	}
}

// deleteReplica deletes the state, and leaves successor as the tombstone.
func (r *replica) deleteReplica(successor *api.Descriptor) {
	w := r.worker
	r.rejoin.SaveIntactRange(successor)
	r.close()
	w.store.Remove(r.state, successor)
	if r.state != nil {
		w.removals.addRemoval(r.id)
		w.replicaStore.claims.ReleaseClaim(r.id)
	}
	w.replicaStore.claims.RemoveReplica(r.id)
	w.metrics.Increment(metrics.ReplicasRemoved)
}
