package snapshot

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// Expected to fail: node 4 shares no partition with node 2, so it does not detect that node's failure.
func TestKnownIssueRepeatedPausesExtendHold(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		s.TransferLeader(1, 2)
		s.TransferLeader(2, 4)
		latency := measurePutAfterFailureInHold(s, 2, sim.SecondKey)
		s.ExpectKnownIssue(latency > time.Second, latency)
	})
}
