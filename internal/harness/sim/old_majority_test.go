package sim

import (
	"testing"
	"time"
)

// Neither old disk is marked. Only the descriptor in the directories is evidence against them.
func TestRecoveryReportsLossOfMajorityFromBeforeMove(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		s.putValue(firstKey, "old")
		s.sleepFor(2 * time.Second)
		images := []*diskImage{s.copyDisk(2), s.copyDisk(3)}
		s.completeMove(1, 1, 4)
		s.putValue(firstKey, "new")
		s.sleepFor(2 * time.Second)
		for nodeID := uint64(2); nodeID <= 4; nodeID++ {
			s.getMachine(nodeID).crashProcess(crashKill)
		}
		s.getMachine(2).restartFrom(images[0])
		s.getMachine(3).restartFrom(images[1])
		s.sleepFor(settleDuration)
		first := s.recoverPartitions(4).Partitions[0]
		s.require(first.Partition.Id == 1 && first.HasLoss(), "the plan begins with %+v, expected a loss of partition 1", first)
		s.getMachine(4).restartFrom(newDiskImage())
		s.waitUntilHealthy()
		s.requireValue(s.store, firstKey, "old")
	})
}
