package partition

import (
	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// A start turns the node's nodeenv.DiskEvidence into flags of each replica's log, which last
// until that replica has caught up. A copy marks the replica. A dropped tail counts only in
// api.FindLostVoters. See journal/file-identity.md and journal/log-tail.md.
//
// Invariant: the evidence is cleared only once the flags are durable.
//
// Invariant: an operator's confirmation clears only a mark whose sole cause is the copy.

// applyDiskEvidence must precede the replicas' first messages.
func (s *ReplicaStore) applyDiskEvidence() {
	evidence := s.DiskEvidence
	if evidence == (nodeenv.DiskEvidence{}) {
		return
	}
	if evidence.IsCopy {
		// The original may have had replicas in those ranges.
		s.intactRanges.ancestors = nil
		storage.DeleteIntactRanges(s.Engine)
	}
	for _, w := range s.workers {
		w.applyDiskEvidence(evidence)
	}
	s.runOnWorkers(func(_ int, w *worker, finished func()) { w.logs.CallAfterSync(finished) }, func() {
		s.Runtime.Go(func() {
			s.Engine.Flush()
			s.ClearDiskEvidence()
		})
	})
}

func (w *worker) applyDiskEvidence(evidence nodeenv.DiskEvidence) {
	for _, r := range w.replicas.Members() {
		r.log.HasDroppedTail = r.log.HasDroppedTail || evidence.HasDroppedTail
		switch {
		case evidence.IsCopy && !r.log.HasLostData:
			r.setMark(true)
			r.log.IsUnconfirmedCopy = true
		case evidence.IsConfirmed && r.log.IsUnconfirmedCopy:
			r.setMark(false)
		}
		r.writeRecord(nil)
	}
	for _, log := range w.emptyLogs {
		log.HasLostData = log.HasLostData || evidence.IsCopy
	}
	w.rewriteEmptyLogs()
}
