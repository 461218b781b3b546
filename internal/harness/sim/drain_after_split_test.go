package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Node 3 answers the first query before it has applied the split.
func TestSplitBeforeDrainCheckDoesNotRefuseDrain(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 4, func(s *script) {
		s.requireSuccess("transfer", s.waitForTask("the transfer", s.startTransfer(1, 1)))
		s.sleepFor(time.Second)
		s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
			isDelayed := p.to == 3 && message.PartitionId == 1
			if isDelayed {
				s.schedule(100*time.Millisecond, p.deliver)
			}
			return isDelayed
		})
		_, err := s.admin.SplitPartition(s.newContext(), []byte("d"))
		s.requireSuccess("split", err)
		s.sleepFor(20 * time.Millisecond)
		s.requireSuccess("drain", s.admin.Drain(s.newContext(), 2))
	})
}
