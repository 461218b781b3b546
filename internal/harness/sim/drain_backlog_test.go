package sim

import (
	"testing"
	"time"
)

func TestDrainCommandWaitsForThirdVoter(t *testing.T) {
	runScriptSeeds(t, newCopyConfig(), 2, func(s *script) {
		commitAll := s.openIdleTransactions("c", 200, copiedValueBytes)
		s.delayPeerData(3, 40*time.Millisecond)
		s.transferLeader(1, 2)
		s.requireSuccess("drain", s.admin.DrainForStop(s.newContext(), 1))
		s.getMachine(1).crashProcess(crashPowerLoss)
		s.requireMaxDuration("a commit", time.Second, func() { s.putValue(firstKey, "after the power loss") })
		s.network.getDelay = nil
		commitAll()
	})
}
