package changelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// The archive would compare its history from the old gap on, find it expired, and discard its backlog.
func TestBurstOfGapsDoesNotMergeWithOldGap(t *testing.T) {
	const burstStart = 1_000_000
	log := &Log{partition: &logpb.PartitionState{ChangeLog: &logpb.ChangeLogState{Feeds: []*logpb.FeedRegistration{{Feed: &api.Feed{Id: 1}}}}}}
	log.AddGap(&api.ClockGap{Start: 10, End: 20})
	for start := int64(burstStart); start < burstStart+100*10*maxGapCount; start += 100 {
		log.AddGap(&api.ClockGap{Start: start, End: start + 10})
	}
	require.Len(t, log.partition.ChangeLog.Gaps, maxGapCount)
	require.EqualValues(t, burstStart, log.FindGap(burstStart-1).Start)
	for start := int64(burstStart); start < burstStart+100*10*maxGapCount; start += 100 {
		span := log.FindGap(start + 5)
		require.True(t, start-100*maxGapCount < span.Start && span.Start <= start, "the gap that starts at %d is reported as %v", start, span)
	}
}
