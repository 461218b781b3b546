package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestRemovedReplicaDoesNotStopResumedPartition(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "old")
		restartFirstThreeNodes(s)
		s.SleepFor(time.Second)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.SleepFor(2 * time.Second)
		s.CompleteMove(1, 1, 4)
		s.WipeDisks(2, 3, 4)
		s.SleepFor(2 * time.Second)
		s.GetMachine(1).StartProcess()
		s.AcceptReportedLoss()
		s.WaitUntilHealthy()
		s.PutValue(sim.FirstKey, "new")
	})
}
