package changelog

import (
	"cmp"

	"github.com/handoffdb/handoffdb/api"
)

// maxGapCount bounds the state. The oldest gap absorbs its successor, which can only widen what FindGap returns.
const maxGapCount = 32

// AddGap records gap, which follows all earlier ones.
func (l *Log) AddGap(gap *api.ClockGap) {
	if !l.IsEnabled() {
		return
	}
	state := l.partition.ChangeLog
	if state.Gaps = append(state.Gaps, &api.ClockGap{Start: gap.Start, End: gap.End}); len(state.Gaps) > maxGapCount {
		state.Gaps[1].Start = state.Gaps[0].Start
		state.Gaps = state.Gaps[1:]
	}
}

// FindGap returns the span of the gaps that concern a reader whose next timestamp is position, or nil. Those
// contain the position, or follow it and start before restartTime, so that they may be due to a rollback. The
// reader may have received their lost commits from other partitions.
//
// Invariant: no reader gets a page beyond a lost commit that it has received, without a gap that contains the commit.
func (l *Log) FindGap(position, restartTime int64) (span *api.ClockGap) {
	for _, gap := range l.partition.ChangeLog.GetGaps() {
		if position < gap.End && gap.Start < max(position-1, restartTime) {
			span = &api.ClockGap{Start: cmp.Or(span, gap).Start, End: gap.End}
		}
	}
	return span
}
