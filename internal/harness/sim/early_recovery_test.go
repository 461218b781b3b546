package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestRecoveryCoversPartitionThatReportsItsLossLate(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		replies := s.dropPeerMessages(func(_ *packet, message *peerpb.PeerMessage) bool {
			return message.PartitionId == 2 && message.GetRecoveryReply() != nil
		})
		s.wipeDisks(2, 3)
		s.requireLossReported(firstKey)
		err := s.admin.RecoverPartitions(s.control.newTimeoutContext(2*time.Minute), s.planRecovery())
		s.require(err != nil, "the recovery succeeded, expected an error for partition 2")
		s.putValue(firstKey, "resumed")

		s.schedule(time.Second, func() { s.network.removeFilter(replies) })
		s.recoverPartitions()
		s.putValue(secondKey, "resumed")
	})
}
