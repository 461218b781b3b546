package permits

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Expected to fail: the queue of a saturated link must not count as distance, for which the client assumes further permits.
func TestKnownIssueLastingQueueCountsAsDistance(t *testing.T) {
	var detector transitDetector
	detector.recordRoundTrip(time.Millisecond, 0)
	for now := time.Duration(0); now < 3*roundTripPeriod; now += 100 * time.Millisecond {
		detector.recordRoundTrip(400*time.Millisecond, now)
	}
	require.True(t, detector.isLimiting.Load(), "expected the known issue; once it is fixed, require the opposite, and remove it from docs/known-issues.md")
}
