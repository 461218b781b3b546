package sim

import (
	"testing"
	"time"
)

func TestRemovedReplicaDoesNotStopResumedPartition(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		s.putValue(firstKey, "old")
		s.restartFirstThreeNodes()
		s.sleepFor(time.Second)
		s.getMachine(1).crashProcess(crashKill)
		s.sleepFor(2 * time.Second)
		s.completeMove(1, 1, 4)
		s.wipeDisks(2, 3, 4)
		s.sleepFor(2 * time.Second)
		s.getMachine(1).startProcess()
		s.acceptReportedLoss()
		s.waitUntilHealthy()
		s.putValue(firstKey, "new")
	})
}
