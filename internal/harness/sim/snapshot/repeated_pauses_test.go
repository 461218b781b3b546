package snapshot

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Expected to fail: node 4 shares no partition with node 2, so it does not detect that node's failure.
func TestKnownIssueRepeatedPausesExtendHold(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		s.TransferLeader(1, 2)
		s.TransferLeader(2, 4)
		// The probes take the route of the first reply to the survey. Through a follower, one would be
		// delayed twice, and time out without extending the hold.
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			message, _ := p.Message.(*peerpb.PeerMessage)
			cut := message.GetCall().GetRequest().GetCut()
			return cut != nil && cut.Step == api.CutStep_CUT_STEP_SURVEY && p.To != 2
		})
		latency := measurePutAfterFailureInHold(s, 2, sim.SecondKey)
		s.ExpectKnownIssue(latency > time.Second, latency)
	})
}
