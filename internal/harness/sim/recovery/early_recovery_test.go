package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestRecoveryCoversPartitionThatReportsItsLossLate(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		replies := s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool {
			return message.PartitionId == 2 && message.GetRecoveryReply() != nil
		})
		s.WipeDisks(2, 3)
		s.RequireLossReported(sim.FirstKey)
		err := unsaferecovery.NewRunner(s.Admin).RecoverPartitions(s.Control.NewTimeoutContext(2*time.Minute), planRecovery(s))
		s.Require(err != nil, "the recovery succeeded, expected an error for partition 2")
		s.PutValue(sim.FirstKey, "resumed")

		s.Schedule(time.Second, func() { s.Network.RemoveFilter(replies) })
		s.RecoverPartitions()
		s.PutValue(sim.SecondKey, "resumed")
	})
}
