package handoff

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestDrainCommandWaitsForThirdVoter(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewCopyConfig(), 2, func(s *sim.Script) {
		commitAll := openIdleTransactions(s, "c", 200, sim.CopiedValueBytes)
		delayPeerData(s, 3, 40*time.Millisecond)
		s.TransferLeader(1, 2)
		s.RequireSuccess("drain", s.Admin.DrainForStop(s.NewContext(), 1))
		s.GetMachine(1).CrashProcess(sim.CrashPowerLoss)
		s.RequireMaxDuration("a commit", time.Second, func() { s.PutValue(sim.FirstKey, "after the power loss") })
		s.Network.GetDelay = nil
		commitAll()
	})
}
