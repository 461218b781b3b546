package partition

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// An unsafe recovery reaches the engine in several batches, of which a crash can leave any prefix.
//
// Invariant: a replica never runs with only some of them. It would have applied entries that
// may never commit, and have skipped splits and membership changes.

// writeResumedState replaces the state of r, which may be nil or have none, by those of partitions.
func (w *worker) writeResumedState(r *replica, partitions []*api.Descriptor, lostBefore, minClock int64) {
	if r == nil || r.state == nil {
		w.store.Resume(nil, partitions, lostBefore, minClock, w.loop.Now())
		return
	}
	request := &api.ResumePartition{
		Partition: partitions[0], Children: partitions[1:], LostBefore: lostBefore, MinClock: minClock, SourcePartitionId: r.id,
		Last: &api.LogPosition{Term: r.log.Term, Index: r.log.GetLastIndex()},
	}
	// The log may lack applied entries after a crash, so they precede the record.
	w.store.Flush()
	storage.SavePendingUnsafeRecovery(w.replicaStore.Engine, request)
	w.applyUnsafeRecovery(request, r.state, r.log)
}

// applyUnsafeRecovery omits the log of an ancestor, whose partition may have replaced its unapplied entries.
func (w *worker) applyUnsafeRecovery(request *api.ResumePartition, state *storage.Partition, log *raftlog.Log) {
	if !request.HasAncestorSource() {
		w.applyRemainingEntries(request, state, log)
	}
	w.store.Resume(state, append([]*api.Descriptor{request.Partition}, request.Children...), request.LostBefore, request.MinClock, w.loop.Now())
}

// applyRemainingEntries also applies the entries that are not known to be committed, since a follower
// learns that late. The resumed descriptors replace their membership changes and splits.
func (w *worker) applyRemainingEntries(request *api.ResumePartition, state *storage.Partition, log *raftlog.Log) {
	for _, entry := range log.ListAfter(state.State.AppliedIndex) {
		decoded, _ := decodeEntry(entry)
		if decoded.Partition = nil; decoded.Command.GetSplit() != nil {
			decoded.Command = nil
		}
		// A later leader may have replaced this abort with the transaction's commit.
		if finish := decoded.Command.GetFinish(); request.LostBefore != 0 && decoded.Index > log.Commit && finish != nil && !finish.Outcome.IsCommitted() {
			finish.Outcome = api.NewLostOutcome(nil)
			if prepared := state.Prepared.Get(api.TransactionID(finish.TransactionId)); prepared != nil {
				finish.Outcome.Participants = prepared.Record.Participants
			}
		}
		state.Apply(decoded, w.loop.Now())
	}
}

// completeUnsafeRecoveries writes the remaining batches of the unsafe recoveries that a crash has interrupted.
func (s *ReplicaStore) completeUnsafeRecoveries(getLog func(partitionID uint64) *raftlog.Log) {
	for _, request := range storage.LoadPendingUnsafeRecoveries(s.Engine) {
		// An earlier release ignores the record, and may have continued or removed the replica.
		id := request.GetSourceID()
		if w, log := s.getWorker(id), *getLog(id); slices.Contains(storage.ListPartitionIDs(s.Engine), id) {
			state := w.store.Load(id, w.loop.Now())
			if log.AlignWith(state.State); log.Term <= request.Last.Term && log.GetLastIndex() <= request.Last.Index {
				w.applyUnsafeRecovery(request, state, &log)
			}
		}
		storage.DeletePendingUnsafeRecovery(s.Engine, id)
		s.Engine.Flush()
	}
}
