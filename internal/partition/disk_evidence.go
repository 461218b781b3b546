package partition

import (
	"slices"
)

// applyDiskEvidence must precede the replicas' first messages. See journal/file-identity.md and
// journal/log-tail.md.
//
// Invariant: the evidence is cleared only once the replicas' flags are durable.
func (s *ReplicaStore) applyDiskEvidence() {
	evidence := s.DiskEvidence
	if !evidence.IsPending() {
		return
	}
	if evidence.IsCopy {
		// The original may have had replicas in those ranges.
		s.intactRanges.DeleteAncestors()
	}
	for _, w := range s.workers {
		for _, r := range w.replicas.Members() {
			r.rejoin.ApplyDiskEvidence(evidence)
		}
		w.rejoin.ApplyDiskEvidence(evidence, w.logs)
	}
	s.runOnWorkers(func(_ int, w *worker, finished func()) { w.logs.CallAfterSync(finished) }, func() {
		s.Runtime.Go(func() {
			s.Engine.Flush()
			s.ClearDiskEvidence()
		})
	})
}

// markRecoveringReplicas applies one replica's evidence of a rollback to the others. See rejoin.NewDiskCheck.
func (s *ReplicaStore) markRecoveringReplicas(done func()) {
	s.intactRanges.DeleteAncestors()
	s.runOnWorkers(func(_ int, w *worker, finished func()) {
		for _, r := range w.replicas.Members() {
			r.rejoin.ApplyRollback()
		}
		w.rejoin.ApplyRollback(w.logs)
		w.logs.CallAfterSync(finished)
	}, done)
}

// markUnloggedChildren passes HasLostData and HasDroppedTail on to the replicas that the engine has
// and the log does not. A crash leaves a child in that state, and its parent precedes it.
func (s *ReplicaStore) markUnloggedChildren(isLogged map[uint64]bool) {
	var previous *replica
	for _, partition := range s.claims.ListClaims() {
		r := s.getWorker(partition.Id).replicasByID[partition.Id]
		if !isLogged[r.id] && previous != nil && slices.Equal(previous.descriptor.End, partition.Start) {
			r.rejoin.InheritFlags(previous.log)
		}
		previous = r
	}
}
