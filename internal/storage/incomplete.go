package storage

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// incompletePageCount is the number of outcomes that one page visits, in about a millisecond.
const incompletePageCount = 2048

// incompleteFilter collects the records that a request selects.
type incompleteFilter struct {
	partitionID uint64
	lastSplit   *logpb.SplitPoint
	request     *api.ListIncomplete
	hasLoss     func(partitionID uint64) bool
	page        *api.IncompleteTransactions
}

// ListIncomplete returns one page of the transactions that may be only partly applied,
// because they involve a partition that has lost data. The first page also covers unapplied,
// the commands at the end of the log.
func (p *Partition) ListIncomplete(request *api.ListIncomplete, hasLoss func(partitionID uint64) bool, unapplied iter.Seq[*logpb.Command]) *api.IncompleteTransactions {
	filter := incompleteFilter{p.id, p.State.LastSplit, request, hasLoss, &api.IncompleteTransactions{PurgedBefore: p.State.PurgedBefore, InheritedFrom: p.State.InheritedFrom, Clock: p.State.Clock}}
	if len(request.Cursor) == 0 {
		for prepared := range p.Prepared.All() {
			filter.addUndecided(prepared.Record.Id, prepared.Record, api.PreparedState)
		}
		for _, commit := range p.Outcomes.listInheritedCommits() {
			// A commit on one partition lists no participants.
			if len(commit.Outcome.Participants) == 0 {
				commit.Outcome.Participants = []uint64{api.TransactionID(commit.TransactionId).HomePartitionID()}
			}
			filter.addCommitted(commit.TransactionId, commit.Outcome)
		}
		for command := range unapplied {
			if record := cmp.Or(command.GetPrepare(), command.GetCommit()); record != nil {
				filter.addUndecided(record.Id, record, api.PreparedState)
			}
		}
	}
	if request.OmitsOutcomes {
		return filter.page
	}
	p.store.Flush()
	span := engine.Span{Start: p.makeKey(kindKeptOutcome, nil), End: p.makeKey(kindOutcome+1, nil)}
	if len(request.Cursor) > 0 {
		span.Start = p.makeKey(min(max(request.Cursor[0], kindKeptOutcome), kindOutcome), request.Cursor[1:])
	}
	scan := outcomeScan{p.store.engine, []engine.Span{span}}
	isDone := scan.visitPage(incompletePageCount, maxVisitedBytes, func(id api.TransactionID, outcome *api.Outcome, isKept bool) {
		switch {
		case isKept != (id.StartTime() < p.State.PurgedBefore):
		case outcome.IsCommitted():
			filter.addCommitted(id[:], outcome)
		case outcome.IsLost():
			filter.addUndecided(id[:], outcome, api.DiscardedState)
		}
	})
	if !isDone {
		filter.page.Cursor = scan.spans[0].Start[partitionKeyPrefixBytes-1:]
	}
	return filter.page
}

// addUndecided takes a transaction that has no commit timestamp here.
func (f *incompleteFilter) addUndecided(id []byte, list api.ParticipantList, state string) {
	if f.request.DescendantClock != nil || slices.ContainsFunc(list.GetParticipants(), f.hasLoss) {
		f.addRecord(id, list.GetParticipants(), state).LossCounts = list.GetLossCounts()
	}
}

// addCommitted relies on the clocks: a commit at or below one is in that surviving replica.
func (f *incompleteFilter) addCommitted(id []byte, outcome *api.Outcome) {
	mayLackCommit := func(partitionID uint64) bool {
		return partitionID != f.partitionID && f.hasLoss(partitionID) && outcome.Timestamp > f.request.Clocks[partitionID]
	}
	if f.request.MaxTimestamp != 0 && outcome.Timestamp > f.request.MaxTimestamp {
		return
	}
	if clock := f.request.DescendantClock; clock != nil && outcome.Timestamp > *clock || slices.ContainsFunc(outcome.Participants, mayLackCommit) {
		record := f.addRecord(id, outcome.Participants, api.CommittedState)
		if record.Timestamp = outcome.Timestamp; outcome.Timestamp > f.lastSplit.GetClock() {
			record.MinRangeGeneration = f.lastSplit.GetRangeGeneration()
		}
	}
}

func (f *incompleteFilter) addRecord(id []byte, participants []uint64, state string) *api.IncompleteTransaction {
	if len(participants) == 0 {
		participants = []uint64{f.partitionID}
	}
	record := &api.IncompleteTransaction{Id: bytes.Clone(id), Participants: participants, State: state}
	f.page.Transactions = append(f.page.Transactions, record)
	return record
}
