package storage

import "github.com/handoffdb/handoffdb/api"

// A temporary abort has a key of its own, so that one range deletion removes those below the abort fence
// without touching a commit. The fence then refuses their transactions; see txn/temporary_aborts.go.
//
// Invariant: an abort is deleted or omitted only if its ID precedes the abort fence, or is purged.

// PrecedesAbortFence reports whether id may have had an abort that is no longer stored.
func (o *Outcomes) PrecedesAbortFence(id api.TransactionID) bool {
	return id.StartTime() < o.state.AbortFence
}

// addTemporaryAbort is addOutcome for an abort. It first raises the abort fence to abortFence.
func (o *Outcomes) addTemporaryAbort(id api.TransactionID, outcome *api.Outcome, abortFence int64) {
	if abortFence > o.state.AbortFence {
		o.deleteTemporaryAborts(abortFence)
		o.state.AbortFence, o.state.TemporaryAbortCount = abortFence, 0
		o.store.recordAbortFence(abortFence)
	}
	if id.StartTime() < o.state.PurgedBefore || o.PrecedesAbortFence(id) {
		return
	}
	o.state.LatestStartTime = max(o.state.LatestStartTime, id.StartTime())
	o.state.TemporaryAbortCount++
	o.store.outcomeFilter.addOutcome(o.id, id)
	o.store.set(o.makeKey(kindTemporaryAbort, id[:]), api.MustMarshal(outcome))
}

// mayHaveTemporaryAborts spares the reads and range deletions of a partition whose disks were never full.
func (o *Outcomes) mayHaveTemporaryAborts() bool {
	return o.state.AbortFence != 0 || o.state.TemporaryAbortCount != 0
}

func (o *Outcomes) getTemporaryAbort(id api.TransactionID) *api.Outcome {
	if !o.mayHaveTemporaryAborts() {
		return nil
	}
	return o.getSingleOutcome(kindTemporaryAbort, id)
}

// deleteTemporaryAborts begins at time 0, so that the engine merges consecutive range deletions.
func (o *Outcomes) deleteTemporaryAborts(endTime int64) {
	if o.mayHaveTemporaryAborts() {
		o.store.deleteSpan(o.makeOutcomeSpan(kindTemporaryAbort, 0, endTime-1))
	}
}

// GetMaxAbortFence returns the highest abort fence of the store's partitions, or 0. It is safe for concurrent use.
func (s *Store) GetMaxAbortFence() int64 { return s.maxAbortFence.Load() }

func (s *Store) recordAbortFence(abortFence int64) {
	s.maxAbortFence.Store(max(s.maxAbortFence.Load(), abortFence))
}
