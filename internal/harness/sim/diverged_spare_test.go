package sim

import (
	"testing"
	"time"
)

// Node 1 has the fewest replicas, and a diverged removed one with a higher term than that of node 4.
func TestRecoverySkipsSpareWithNewerDivergedLog(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		s.putValue(firstKey, "old")
		s.sleepFor(2 * time.Second)
		images := []*diskImage{s.copyDisk(1), s.copyDisk(2), s.copyDisk(3)}
		s.completeMove(1, 1, 4)
		s.putValue(firstKey, "kept")
		s.sleepFor(2 * time.Second)
		for _, m := range s.machines {
			m.crashProcess(crashKill)
		}
		// The copies have forgotten the later terms, so the observer must allow their reuse.
		s.network.addFilter(false, func(*packet) bool {
			clear(s.leaders)
			return false
		})
		for index, image := range images {
			s.getMachine(uint64(index) + 1).restartFrom(image)
		}
		s.sleepFor(settleDuration)
		for index := range uint64(6) {
			s.transferLeader(1, 2+index%2)
		}
		s.putValue(firstKey, "diverged")
		s.sleepFor(2 * time.Second)
		s.getMachine(2).crashProcess(crashKill)
		s.getMachine(3).crashProcess(crashKill)
		for nodeID := uint64(4); nodeID <= 6; nodeID++ {
			s.getMachine(nodeID).startProcess()
		}
		s.sleepFor(settleDuration)
		s.recoverPartitions(2, 3)
		s.getMachine(2).restartFrom(newDiskImage())
		s.getMachine(3).restartFrom(newDiskImage())
		s.waitUntilHealthy()
		s.requireValue(s.store, firstKey, "kept")
	})
}
