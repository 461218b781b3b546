package sim

import (
	"testing"
	"time"
)

// Expected to fail: the partition must stop and report that its replicas hold different commits.
func TestKnownIssueOldDisksWithSlowClocksLoseCommitAfterResumption(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		key := []byte("b")
		restoreCopies := s.commitAfterCopies()
		s.wipeDisks(2, 3)
		s.acceptReportedLoss()
		s.getMachine(1).crashProcess(crashKill)
		s.getMachine(2).clockOffset, s.getMachine(3).clockOffset = -time.Hour, -time.Hour
		restoreCopies()
		s.sleepFor(2 * time.Second)
		s.store = s.control.connectClient(s.getClientConfig())
		s.putValue(key, "lost")
		s.sleepFor(time.Second)
		s.getMachine(1).startProcess()
		s.waitUntilHealthy()
		value, found, err := s.store.Get(s.newContext(), key)
		s.expectKnownIssue(err == nil && !found, []any{value, err})
	})
}
