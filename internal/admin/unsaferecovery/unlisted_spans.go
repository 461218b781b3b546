package unsaferecovery

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// The values of UnlistedSpan.Reason.
const (
	// ReasonExpired means that the range has lost writes whose records have expired everywhere.
	ReasonExpired = "expired"
	// ReasonSplit means that the range has writes whose records a split has left in a partition that lost them.
	ReasonSplit = "split"
	// ReasonInterrupted means that the run has ended before it had read the outcomes, or the commits
	// that were in progress when the range resumed.
	ReasonInterrupted = "interrupted"
)

// UnlistedSpan is a key range and a period in which ListTransactions may lack incomplete transactions.
type UnlistedSpan struct {
	Partition *api.Descriptor
	// CommittedAfter is on the cluster's clock, and StartedBefore on that of the transaction's
	// client. A zero time is no bound.
	CommittedAfter, StartedBefore time.Time
	Reason                        string
}

// ListUnlistedSpans returns the spans of ReasonExpired, and then those of ReasonSplit and
// ReasonInterrupted, each in key order.
func (p *Plan) ListUnlistedSpans() (spans []UnlistedSpan) {
	spans = p.listEarlierLossSpans()
	for _, recovery := range p.Partitions {
		if p.mayLackExpiredCommit(recovery) {
			spans = append(spans, UnlistedSpan{recovery.Partition, convertBound(recovery.source.GetClock()), convertBound(p.purgedBefore), ReasonExpired})
		}
	}
	partitions, lostSplits := p.survey.ListPartitions(), maps.Collect(p.listLostSplits())
	hasEarlierLoss := slices.ContainsFunc(partitions, func(partition *api.Descriptor) bool { return partition.LostBefore != 0 })
	for _, partition := range partitions {
		inheritedFrom, losses := p.inheritedFrom[partition.Id], lostSplits[partition]
		if inheritedFrom == storage.CompleteInheritance {
			continue
		}
		if hasEarlierLoss {
			losses = append(losses, p.listLossesOfUnrecordedCommits(partitions, partition)...)
		}
		if len(losses) > 0 {
			earliest := slices.MinFunc(losses, func(a, b *PartitionRecovery) int { return cmp.Compare(a.source.GetClock(), b.source.GetClock()) })
			spans = append(spans, UnlistedSpan{partition, convertBound(earliest.source.GetClock()), convertBound(inheritedFrom), ReasonSplit})
		}
	}
	for _, recovery := range p.Partitions {
		if recovery.mayLoseRows() && (p.pendingLossTimes[recovery.Partition.Id] != 0 || len(p.deferredHolders) > 0) {
			spans = append(spans, UnlistedSpan{recovery.Partition, convertBound(recovery.source.GetClock()), time.Time{}, ReasonInterrupted})
		}
	}
	return spans
}

// listLossesOfUnrecordedCommits returns the recoveries that may lose the other part of a commit whose rows
// child keeps, and whose record an ancestor of child has lost before this plan. partitions is in key order.
func (p *Plan) listLossesOfUnrecordedCommits(partitions []*api.Descriptor, child *api.Descriptor) (losses []*PartitionRecovery) {
	if own := p.findUnsafeRecovery(child.Id); len(p.Partitions) == 0 || child.RangeGeneration == 1 || own != nil && own.IsEmpty {
		return nil
	}
	var lossTime int64
	for _, id := range listAncestors(partitions, child) {
		// With an equal loss time, child has its rows from the resumed ancestor.
		if lostBefore := p.survey.Partitions[id].GetLostBefore(); lostBefore != child.LostBefore {
			lossTime = max(lossTime, lostBefore)
		}
	}
	for _, recovery := range p.Partitions {
		if recovery.mayLoseRows() && recovery.source.GetClock() < lossTime {
			losses = append(losses, recovery)
		}
	}
	return losses
}

// convertBound returns the zero time for 0.
func convertBound(unixNanoseconds int64) time.Time {
	if unixNanoseconds == 0 {
		return time.Time{}
	}
	return time.Unix(0, unixNanoseconds).UTC()
}

func (p *Plan) mayLackExpiredCommit(recovery *PartitionRecovery) bool {
	return recovery.mayLoseRows() && p.mayHavePurgedCommitAfter(recovery.source.GetClock())
}

func (p *Plan) mayHavePurgedCommitAfter(timestamp int64) bool {
	return p.purgedBefore != 0 && timestamp-int64(api.MaxTimeout) < p.purgedBefore
}

// GetExpiryTime returns the start time before which ListTransactions may lack incomplete
// transactions because their records have expired. It is zero if no loss goes back that far.
func (p *Plan) GetExpiryTime() time.Time {
	if !slices.ContainsFunc(p.Partitions, p.mayLackExpiredCommit) {
		return time.Time{}
	}
	return convertBound(p.purgedBefore)
}

// ListSplitOffRanges returns, in key order, the partitions that may have been split off after
// a lost commit. They keep its rows, but have its record only if they have inherited it.
func (p *Plan) ListSplitOffRanges() (ranges []*api.Descriptor) {
	for partition := range p.listLostSplits() {
		ranges = append(ranges, partition)
	}
	return ranges
}

// listLostSplits yields each of ListSplitOffRanges, with the recoveries that may have lost its split.
func (p *Plan) listLostSplits() iter.Seq2[*api.Descriptor, []*PartitionRecovery] {
	return func(yield func(*api.Descriptor, []*PartitionRecovery) bool) {
		partitions := p.survey.ListPartitions()
		losses := slices.DeleteFunc(slices.Clone(p.Partitions), func(recovery *PartitionRecovery) bool {
			return !recovery.mayLoseRows() || recovery.isIndependent() && !hasStartInside(partitions, recovery.Partition)
		})
		for _, partition := range partitions {
			if own := p.findUnsafeRecovery(partition.Id); partition.RangeGeneration == 1 || own != nil && (own.IsEmpty || own.isChild) {
				continue
			}
			getAncestorIDs := sync.OnceValue(func() []uint64 { return listAncestors(partitions, partition) })
			var ancestors []*PartitionRecovery
			for _, loss := range losses {
				if p.hasLostSplit(loss, partition, getAncestorIDs) {
					ancestors = append(ancestors, loss)
				}
			}
			if len(ancestors) > 0 && !yield(partition, ancestors) {
				return
			}
		}
	}
}

// hasStartInside reports whether one of partitions, from Survey.ListPartitions, starts after the start of outer and in its range.
func hasStartInside(partitions []*api.Descriptor, outer *api.Descriptor) bool {
	isAfter := func(index int) bool {
		return partitions[index].Id == api.MetadataPartitionID || bytes.Compare(partitions[index].Start, outer.Start) > 0
	}
	index := sort.Search(len(partitions), isAfter)
	return index < len(partitions) && partitions[index].Id != api.MetadataPartitionID && outer.ContainsKey(partitions[index].Start)
}

func (p *Plan) hasLostSplit(loss *PartitionRecovery, child *api.Descriptor, getAncestorIDs func() []uint64) bool {
	switch known := cmp.Or(p.survey.Partitions[loss.Partition.Id], loss.Partition); {
	case bytes.Compare(known.Start, child.Start) >= 0:
		return false
	case loss.IsEmpty:
		return known.Generation == 0 || known.ContainsKey(child.Start) || slices.Contains(getAncestorIDs(), known.Id)
	}
	return loss.source.Log.Partition.ContainsKey(child.Start)
}
