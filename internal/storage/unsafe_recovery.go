package storage

import (
	"bytes"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// entriesPerGeneration spaces the first indexes of resumed partitions. With generations
// that are 2^32 apart, it leaves 2^40 entries between two unsafe recoveries.
const entriesPerGeneration = 1 << 8

// Resume replaces survivor, which may be nil, with one state for each of partitions, in
// one batch. They take over its rows in their ranges, and it is deleted unless the first has its ID.
// Each starts at a term and an index that follow from its generation, and its UnsafeRecoveryClock
// is raised to its clock. Its clock is then raised to minClock.
//
// A lostBefore other than 0 makes the earlier transactions without a record expire, so
// that none is reported as aborted or can commit a second time.
func (s *Store) Resume(survivor *Partition, partitions []*api.Descriptor, lostBefore, minClock int64, now time.Duration) {
	if survivor == nil {
		survivor = s.newPartition(newState(partitions[0]), now)
	}
	survivor.Changes.EndFeeds(api.ChangePageStatus_CHANGE_PAGE_STATUS_RECOVERED, survivor.GetResolvedTimestamp())
	former := survivor.State.Partition
	isReplaced := partitions[0].Id != former.Id
	if isReplaced {
		emptyRange := &api.Descriptor{Start: former.Start, End: former.Start}
		survivor.endTransactionsOutside(emptyRange)
		survivor.deleteRowsOutside(append([]*api.Descriptor{emptyRange}, partitions...))
	} else if !bytes.Equal(former.End, partitions[0].End) {
		survivor.endTransactionsOutside(partitions[0])
		survivor.deleteRowsOutside(partitions)
	}
	survivor.Handoff.discardChunks()
	if lostBefore != 0 {
		survivor.discardUnpreparedWrites()
		// A restore recognizes a loss by this change, whatever the clocks.
		survivor.State.LostBefore = max(survivor.State.LostBefore+1, lostBefore)
	}
	clock := max(survivor.State.Clock, lostBefore)
	for _, partition := range partitions {
		p := survivor
		if partition.Id != survivor.id {
			p = s.newPartition(newState(partition), now)
			p.State.UndoSequence, p.State.Restore = survivor.State.UndoSequence, survivor.State.Restore
			p.State.ExpiryTimestamp, p.State.Pins = survivor.State.ExpiryTimestamp, slices.Clone(survivor.State.Pins)
			p.State.NamedPins = survivor.State.NamedPins
		}
		state := p.State
		state.Partition, state.AppliedTerm, state.AppliedIndex = partition, partition.Generation, partition.Generation*entriesPerGeneration
		state.LostBefore, state.ExpiryTimestamp, state.Clock = survivor.State.LostBefore, max(state.ExpiryTimestamp, lostBefore), max(clock, minClock)
		partition.UnsafeRecoveryClock, partition.LostBefore = max(partition.UnsafeRecoveryClock, clock), state.LostBefore
		partition.ResumedHistory = survivor.State.DescribeResumedHistory(partition.ResumedHistory.GetNonces())
		if lostBefore != 0 {
			// An open snapshot may have included a lost commit.
			state.Pins = nil
			p.History.dropAllNamedPins()
		}
		p.History.restartUndoTrim()
		p.markModified()
	}
	if isReplaced {
		s.deleteSpan(MakeRecordSpan(former.Id))
		s.deleteSpan(makePrefixSpan(makeIDKey(prefixState, former.Id)))
		s.set(makeIDKey(prefixTombstone, former.Id), api.MustMarshal(former))
	}
	s.delete(makePendingUnsafeRecoveryKey(survivor.id))
	s.Flush()
}

// endFeedsBeforeDiscard keeps the resolved timestamp from passing a prepared transaction that a loss discards.
// Another participant may have applied and delivered its part before that loss. A replica of format version 4 continues
// its feeds, which is safe beside this one, since no digest and no later entry depends on the change log.
func (p *Partition) endFeedsBeforeDiscard(prepared *Prepared, outcome *api.Outcome) {
	if prepared != nil && outcome.IsLost() {
		p.Changes.EndFeeds(api.ChangePageStatus_CHANGE_PAGE_STATUS_RECOVERED, p.GetResolvedTimestamp())
	}
}

// discardUnpreparedWrites ends the transactions that have only spilled. The next leader
// would log their abort, although the lost entries may have prepared or committed them.
func (p *Partition) discardUnpreparedWrites() {
	for _, owner := range slices.Clone(p.State.Owners) {
		if owner.CommitTimestamp == 0 && p.Prepared.Get(api.TransactionID(owner.Id)) == nil {
			p.applyFinish(&api.Finish{TransactionId: owner.Id, Outcome: api.NewLostOutcome(nil)}, nil)
		}
	}
}

// endTransactionsOutside prepares for a split that this replica has missed. The records
// that remain write only inside partition.
func (p *Partition) endTransactionsOutside(partition *api.Descriptor) {
	for _, prepared := range slices.Collect(p.Prepared.All()) {
		record := prepared.Record
		owner := p.Intents.GetOwner(record.Id)
		isOutside := slices.ContainsFunc(record.Writes, func(write *api.Mutation) bool { return !partition.ContainsKey(write.Key) })
		if isOutside || owner != nil && !partition.ContainsKey(owner.LastKey) {
			p.applyFinish(&api.Finish{TransactionId: record.Id, Outcome: api.NewLostOutcome(record.Participants)}, nil)
		}
	}
	for p.Intents.HasUnresolved() {
		p.resolveIntentBatch(p.store.bufferLimit + 1)
		p.markModified()
		p.store.Flush()
	}
	for _, owner := range slices.Clone(p.State.Owners) {
		if !partition.ContainsKey(owner.LastKey) {
			p.applyFinish(&api.Finish{TransactionId: owner.Id, Outcome: api.NewLostOutcome(nil)}, nil)
		}
	}
}

// deleteRowsOutside deletes the replica's rows that none of partitions contains. They are
// in key order, and the first starts where the replica does.
func (p *Partition) deleteRowsOutside(partitions []*api.Descriptor) {
	for index, partition := range partitions {
		gap := &api.Descriptor{Id: p.id, Start: partition.End, End: p.State.Partition.End}
		if index+1 < len(partitions) {
			gap.End = partitions[index+1].Start
		}
		if !bytes.Equal(gap.Start, gap.End) {
			for _, span := range ListRowSpans(gap) {
				p.store.deleteSpan(span)
			}
		}
	}
}
