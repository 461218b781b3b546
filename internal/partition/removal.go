package partition

import (
	"maps"

	"github.com/handoffdb/handoffdb/api"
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
