package handoff

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestThirdVoterServesLargeHandoffWithoutImportPause(t *testing.T) {
	t.Parallel()
	// Each context is one step of an import, which takes over 2 s at this slowdown.
	const contextCount, slowdown, thirdVoterID, targetID = 1000, 500, 3, 2
	config := sim.NewScriptConfig()
	// The handoff is too large to be withheld from the third voter.
	config.Settings.BulkBytes, config.Settings.ReplicaLogBytes = 200, 512<<10
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		commitAll := openIdleTransactions(s, "a", contextCount, config.Settings.BulkBytes)
		// The target never gets the request to take over, and the old leader dies after the seal.
		takeOvers := s.Network.AddFilter(true, func(p *sim.Packet) bool { return sim.ClassifyMessage(p.Message) == sim.StepTakeOver })
		s.StepCounts[sim.StepTakeOver] = 0
		s.StartTransfer(1, targetID)
		waitForStep(s, sim.StepTakeOver)
		s.SleepFor(20 * time.Millisecond)
		s.GetMachine(thirdVoterID).CPUSlowdown = slowdown
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.RequireMaxDuration("a put", time.Second, func() { s.PutValue(sim.FirstKey, "new") })
		s.GetMachine(thirdVoterID).CPUSlowdown = 0
		leaderID := s.LocatePartition(1).LeaderId
		s.Require(leaderID == thirdVoterID, "node %d leads, expected the third voter %d", leaderID, thirdVoterID)
		s.Network.RemoveFilter(takeOvers)
		commitAll()
	})
}
