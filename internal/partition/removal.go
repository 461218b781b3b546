package partition

import "maps"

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
