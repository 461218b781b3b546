package handoff

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Node 3 answers the first query before it has applied the split.
func TestSplitBeforeDrainCheckDoesNotRefuseDrain(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 4, func(s *sim.Script) {
		s.RequireSuccess("transfer", s.WaitForTask("the transfer", s.StartTransfer(1, 1)))
		s.SleepFor(time.Second)
		s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			isDelayed := p.To == 3 && message.PartitionId == 1
			if isDelayed {
				s.Schedule(100*time.Millisecond, p.Deliver)
			}
			return isDelayed
		})
		_, err := s.Admin.SplitPartition(s.NewContext(), []byte("d"))
		s.RequireSuccess("split", err)
		s.SleepFor(20 * time.Millisecond)
		s.RequireSuccess("drain", s.Admin.Drain(s.NewContext(), 2))
	})
}
