package sim

import (
	"testing"
	"time"
)

// Expected to fail: node 4 shares no partition with node 2, so it does not detect that node's failure.
func TestKnownIssueRepeatedPausesExtendHold(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		s.transferLeader(1, 2)
		s.transferLeader(2, 4)
		latency := s.measurePutAfterFailureInHold(2, secondKey)
		s.expectKnownIssue(latency > time.Second, latency)
	})
}
