package sim

import (
	"fmt"
	"testing"
	"time"
)

// restartFirstThreeNodes makes partition 1 log a history point.
func (s *script) restartFirstThreeNodes() {
	for nodeID := uint64(1); nodeID <= 3; nodeID++ {
		s.getMachine(nodeID).crashProcess(crashKill)
	}
	for nodeID := uint64(1); nodeID <= 3; nodeID++ {
		s.getMachine(nodeID).startProcess()
	}
	s.waitUntilHealthy()
	s.putValue([]byte("c"), "restarted")
}

func TestOldDisksWithSlowClocksAreReportedAfterResumption(t *testing.T) {
	// Nine restarts drop the earliest history points of the resumed log.
	for _, restartCount := range []int{0, 9} {
		t.Run(fmt.Sprint(restartCount, " restarts"), func(t *testing.T) {
			runScriptSeeds(t, newScriptConfig(), divergenceSeedCount, func(s *script) {
				restoreCopies := s.commitAfterCopies()
				for range restartCount {
					s.restartFirstThreeNodes()
				}
				s.wipeDisks(2, 3)
				s.acceptReportedLoss()
				s.getMachine(1).crashProcess(crashKill)
				s.getMachine(2).clockOffset, s.getMachine(3).clockOffset = -time.Hour, -time.Hour
				restoreCopies()
				s.sleepFor(2 * time.Second)
				s.store = s.control.connectClient(s.getClientConfig())
				s.putValue([]byte("b"), "diverged")
				s.sleepFor(time.Second)
				s.getMachine(1).startProcess()
				s.acceptReportedLoss()
				s.requireValue(s.store, firstKey, "acknowledged")
			})
		})
	}
}

// The disk's last history point is one of the resumed log, which may have dropped it.
func TestLostDiskWithPrefixOfResumedLogDoesNotStopPartition(t *testing.T) {
	for _, restartCount := range []int{1, 9} {
		t.Run(fmt.Sprint(restartCount, " restarts"), func(t *testing.T) {
			runScriptSeeds(t, newScriptConfig(), divergenceSeedCount, func(s *script) {
				s.putValue(firstKey, "old")
				s.restartFirstThreeNodes()
				s.sleepFor(time.Second)
				image := s.copyDisk(2)
				for range restartCount {
					s.restartFirstThreeNodes()
				}
				s.wipeDisks(2, 3)
				s.acceptReportedLoss()
				s.waitUntilHealthy()
				s.putValue(firstKey, "new")
				s.getMachine(2).restartFrom(image)
				s.sleepFor(settleDuration)
				s.waitUntilHealthy()
				s.requireValue(s.store, firstKey, "new")
			})
		})
	}
}

// The disk equals that of a copy that has served after the resumption with a slow clock.
func TestLostDiskWithUnknownRestartStopsPartitionWithoutLoss(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), divergenceSeedCount, func(s *script) {
		s.putValue(firstKey, "old")
		s.demoteFirstNode()
		s.getMachine(2).restartFrom(s.copyDisk(2))
		s.getMachine(3).restartFrom(s.copyDisk(3))
		s.sleepFor(3 * time.Second)
		originals := s.wipeDisks(2, 3)
		s.getMachine(1).startProcess()
		s.acceptReportedLoss()
		s.waitUntilHealthy()
		s.putValue(firstKey, "new")
		s.getMachine(2).restartFrom(originals[0])
		s.acceptReportedLoss()
		s.waitUntilHealthy()
		s.requireValue(s.store, firstKey, "new")
	})
}
