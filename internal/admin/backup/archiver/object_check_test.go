package archiver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneSlowListingDoesNotPostponeNextListing(t *testing.T) {
	var schedule listingSchedule
	for _, duration := range []time.Duration{time.Minute, time.Millisecond, time.Minute} {
		require.Equal(t, minListingPause, schedule.planPause(duration), "pause after a listing of %v", duration)
	}
	require.Equal(t, listingPauseFactor*time.Minute, schedule.planPause(time.Minute), "pause after two slow listings")
}
