package storage

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// purgeOutcomes reads nothing. A block that also has later outcomes stays until those expire.
func (o *Outcomes) purgeOutcomes(endTime int64) {
	if endTime > o.state.PurgedBefore {
		o.store.deleteSpan(o.makeOutcomeSpan(kindOutcomeBlock, o.state.PurgedBefore, endTime-1))
		o.store.deleteSpan(o.makeOutcomeSpan(kindOutcome, o.state.PurgedBefore, endTime-1))
		o.deleteTemporaryAborts(endTime)
		o.state.PurgedBefore = endTime
		o.purgeInheritedCommits()
	}
}

func (o *Outcomes) applyKeptOutcomes(changes *logpb.KeptOutcomes) {
	for _, id := range changes.DeletedIds {
		o.store.delete(o.makeKey(kindKeptOutcome, id))
	}
	for _, added := range changes.Added {
		o.store.set(o.makeKey(kindKeptOutcome, added.TransactionId), api.MustMarshal(added.Outcome))
	}
}

// PurgePlanner finds the expired outcomes that must be kept, and the kept ones that can
// be deleted. It may be used outside the event loop, by one goroutine at a time.
type PurgePlanner struct {
	scan        outcomeScan
	partitionID uint64
	// The purge covers the start times [minTime, endTime).
	minTime, endTime int64
}

// NewPurgePlanner covers the outcomes before endTime, among which no commit may be
// added later. With includesKept, it also covers those that earlier purges have kept.
func (o *Outcomes) NewPurgePlanner(endTime int64, includesKept bool) *PurgePlanner {
	planner := &PurgePlanner{outcomeScan{reader: o.store.engine}, o.id, o.state.PurgedBefore, endTime}
	if includesKept {
		planner.scan.spans = append(planner.scan.spans, makePrefixSpan(o.makeKey(kindKeptOutcome, nil)))
	}
	if endTime > o.state.PurgedBefore {
		o.store.Flush()
		planner.scan.spans = append(planner.scan.spans, o.listOutcomeSpans(o.state.PurgedBefore, endTime-1)...)
	}
	return planner
}

// PlanPage reads about maxCount outcomes or maxBytes, and returns the changes that must be
// logged before the purge. mayAsk reports whether a commit with timestamp may be prepared on a partition.
func (p *PurgePlanner) PlanPage(maxCount, maxBytes int, mayAsk func(partitionID uint64, timestamp int64) bool) (changes *logpb.KeptOutcomes, isDone bool) {
	changes = &logpb.KeptOutcomes{}
	isDone = p.scan.visitPage(maxCount, maxBytes, func(id api.TransactionID, outcome *api.Outcome, isKept bool) {
		// A prepared participant takes a missing outcome for an abort.
		if !isKept && (!outcome.IsCommitted() || id.StartTime() < p.minTime || id.StartTime() >= p.endTime) {
			return
		}
		// The coordinator asks all participants, and they ask the coordinator.
		askerIDs := outcome.Participants
		if id.HomePartitionID() != p.partitionID {
			askerIDs = []uint64{id.HomePartitionID()}
		}
		isNeeded := false
		for _, askerID := range askerIDs {
			isNeeded = askerID != p.partitionID && mayAsk(askerID, outcome.Timestamp) || isNeeded
		}
		if isNeeded && !isKept {
			changes.Added = append(changes.Added, &api.Finish{TransactionId: slices.Clone(id[:]), Outcome: outcome})
		} else if !isNeeded && isKept {
			changes.DeletedIds = append(changes.DeletedIds, slices.Clone(id[:]))
		}
	})
	return changes, isDone
}
