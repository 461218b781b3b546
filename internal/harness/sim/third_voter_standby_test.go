package sim

import (
	"testing"
	"time"
)

func TestThirdVoterServesLargeHandoffWithoutImportPause(t *testing.T) {
	// Each context is one step of an import, which takes over 2 s at this slowdown.
	const contextCount, slowdown, thirdVoterID, targetID = 1000, 500, 3, 2
	config := newScriptConfig()
	// The handoff is too large to be withheld from the third voter.
	config.settings.BulkBytes, config.settings.ReplicaLogBytes = 200, 512<<10
	runScriptSeeds(t, config, 1, func(s *script) {
		commitAll := s.openIdleTransactions("a", contextCount, config.settings.BulkBytes)
		// The target never gets the request to take over, and the old leader dies after the seal.
		takeOvers := s.network.addFilter(true, func(p *packet) bool { return classifyMessage(p.message) == stepTakeOver })
		s.stepCounts[stepTakeOver] = 0
		s.startTransfer(1, targetID)
		s.waitForStep(stepTakeOver)
		s.sleepFor(20 * time.Millisecond)
		s.getMachine(thirdVoterID).cpuSlowdown = slowdown
		s.getMachine(1).crashProcess(crashKill)
		s.requireMaxDuration("a put", time.Second, func() { s.putValue(firstKey, "new") })
		s.getMachine(thirdVoterID).cpuSlowdown = 0
		leaderID := s.locatePartition(1).LeaderId
		s.require(leaderID == thirdVoterID, "node %d leads, expected the third voter %d", leaderID, thirdVoterID)
		s.network.removeFilter(takeOvers)
		commitAll()
	})
}
