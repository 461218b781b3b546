package recovery

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// restartFirstThreeNodes makes partition 1 log a history point.
func restartFirstThreeNodes(s *sim.Script) {
	for nodeID := uint64(1); nodeID <= 3; nodeID++ {
		s.GetMachine(nodeID).CrashProcess(sim.CrashKill)
	}
	for nodeID := uint64(1); nodeID <= 3; nodeID++ {
		s.GetMachine(nodeID).StartProcess()
	}
	s.WaitUntilHealthy()
	s.PutValue([]byte("c"), "restarted")
}

func TestOldDisksWithSlowClocksAreReportedAfterUnsafeRecovery(t *testing.T) {
	t.Parallel()
	// Nine restarts drop the earliest history points of the resumed log.
	for _, restartCount := range []int{0, 9} {
		t.Run(fmt.Sprint(restartCount, " restarts"), func(t *testing.T) {
			sim.RunScriptSeeds(t, sim.NewScriptConfig(), divergenceSeedCount, func(s *sim.Script) {
				restoreCopies := commitAfterCopies(s)
				for range restartCount {
					restartFirstThreeNodes(s)
				}
				s.WipeDisks(2, 3)
				s.AcceptReportedLoss()
				s.GetMachine(1).CrashProcess(sim.CrashKill)
				s.GetMachine(2).ClockOffset, s.GetMachine(3).ClockOffset = -time.Hour, -time.Hour
				restoreCopies()
				s.SleepFor(2 * time.Second)
				s.Store = s.Control.ConnectClient(s.GetClientConfig())
				s.PutValue([]byte("b"), "diverged")
				s.SleepFor(time.Second)
				s.GetMachine(1).StartProcess()
				s.AcceptReportedLoss()
				s.RequireValue(s.Store, sim.FirstKey, "acknowledged")
			})
		})
	}
}

// The disk's last history point is one of the resumed log, which may have dropped it.
func TestLostDiskWithPrefixOfResumedLogDoesNotStopPartition(t *testing.T) {
	t.Parallel()
	for _, restartCount := range []int{1, 9} {
		t.Run(fmt.Sprint(restartCount, " restarts"), func(t *testing.T) {
			sim.RunScriptSeeds(t, sim.NewScriptConfig(), divergenceSeedCount, func(s *sim.Script) {
				s.PutValue(sim.FirstKey, "old")
				restartFirstThreeNodes(s)
				s.SleepFor(time.Second)
				image := s.CopyDisk(2)
				for range restartCount {
					restartFirstThreeNodes(s)
				}
				s.WipeDisks(2, 3)
				s.AcceptReportedLoss()
				s.WaitUntilHealthy()
				s.PutValue(sim.FirstKey, "new")
				s.GetMachine(2).RestartFrom(image)
				s.SleepFor(sim.SettleDuration)
				s.WaitUntilHealthy()
				s.RequireValue(s.Store, sim.FirstKey, "new")
			})
		})
	}
}

// The disk equals that of a copy that has served after the unsafe recovery with a slow clock.
func TestLostDiskWithUnknownRestartStopsPartitionWithoutLoss(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), divergenceSeedCount, func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "old")
		demoteFirstNode(s)
		s.GetMachine(2).RestartFrom(s.CopyDisk(2))
		s.GetMachine(3).RestartFrom(s.CopyDisk(3))
		s.SleepFor(3 * time.Second)
		originals := s.WipeDisks(2, 3)
		s.GetMachine(1).StartProcess()
		s.AcceptReportedLoss()
		s.WaitUntilHealthy()
		s.PutValue(sim.FirstKey, "new")
		s.GetMachine(2).RestartFrom(originals[0])
		s.AcceptReportedLoss()
		s.WaitUntilHealthy()
		s.RequireValue(s.Store, sim.FirstKey, "new")
	})
}
