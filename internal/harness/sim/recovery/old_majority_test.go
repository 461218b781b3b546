package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// Neither old disk is marked. Only the descriptor in the directories is evidence against them.
func TestRecoveryReportsLossOfMajorityFromBeforeMove(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "old")
		s.SleepFor(2 * time.Second)
		images := []*sim.DiskImage{s.CopyDisk(2), s.CopyDisk(3)}
		s.CompleteMove(1, 1, 4)
		s.PutValue(sim.FirstKey, "new")
		s.SleepFor(2 * time.Second)
		for nodeID := uint64(2); nodeID <= 4; nodeID++ {
			s.GetMachine(nodeID).CrashProcess(sim.CrashKill)
		}
		s.GetMachine(2).RestartFrom(images[0])
		s.GetMachine(3).RestartFrom(images[1])
		s.SleepFor(sim.SettleDuration)
		first := s.RecoverPartitions(4).Partitions[0]
		s.Require(first.Partition.Id == 1 && first.HasLoss(), "the plan begins with %+v, expected a loss of partition 1", first)
		s.GetMachine(4).RestartFrom(sim.NewDiskImage())
		s.WaitUntilHealthy()
		s.RequireValue(s.Store, sim.FirstKey, "old")
	})
}
