package changelog

import (
	"cmp"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// maxGapCount bounds the state. Beyond it the two closest gaps merge, which can only widen what FindGap returns.
// The archive compares its history from the start of a gap, and fails if that is no longer retained.
const maxGapCount = 32

// AddGap records gap, and merges it with the latest ones if they overlap.
func (l *Log) AddGap(gap *api.ClockGap) {
	if !l.IsEnabled() {
		return
	}
	state := l.partition.ChangeLog
	gaps := slices.DeleteFunc(state.Gaps, func(old *api.ClockGap) bool { return old.End <= state.TrimmedTimestamp })
	gaps = append(gaps, &api.ClockGap{Start: gap.Start, End: gap.End})
	for len(gaps) > 1 && gap.Start < gaps[len(gaps)-2].End {
		gaps = mergeGaps(gaps, len(gaps)-2)
	}
	if len(gaps) > maxGapCount {
		closest := 0
		for index := range len(gaps) - 1 {
			if gaps[index+1].End-gaps[index].Start < gaps[closest+1].End-gaps[closest].Start {
				closest = index
			}
		}
		gaps = mergeGaps(gaps, closest)
	}
	state.Gaps = gaps
}

// mergeGaps replaces the gap at index and its successor by their span.
func mergeGaps(gaps []*api.ClockGap, index int) []*api.ClockGap {
	first, second := gaps[index], gaps[index+1]
	return slices.Replace(gaps, index, index+2, &api.ClockGap{Start: min(first.Start, second.Start), End: max(first.End, second.End)})
}

// FindGap returns the span of the gaps that concern a reader whose next timestamp is position, or nil. Those
// contain the position or follow it, since the reader may have received their lost commits from other partitions.
//
// Invariant: no reader gets a page beyond a lost commit, without a gap that contains the commit.
func (l *Log) FindGap(position int64) (span *api.ClockGap) {
	for _, gap := range l.partition.ChangeLog.GetGaps() {
		if position < gap.End {
			span = &api.ClockGap{Start: cmp.Or(span, gap).Start, End: gap.End}
		}
	}
	return span
}
