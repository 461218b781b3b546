package wallclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestTwoNewProcessesRecordPeakOfLowerClock(t *testing.T) {
	const lowerTime, incarnation = int64(1000 * time.Hour), 7
	for _, ownLead := range []time.Duration{0, time.Hour} {
		clock := New(func() int64 { return lowerTime + int64(ownLead) }, func() time.Duration { return 0 })
		clock.UpdateMedian()
		require.Zero(t, clock.Peak.GetTimestamp())
		clock.HandlePing(2, &peerpb.Ping{WallTime: lowerTime, EchoIncarnation: incarnation}, incarnation)
		require.InDelta(t, lowerTime, clock.Peak.GetTimestamp(), float64(time.Second))
	}
}
