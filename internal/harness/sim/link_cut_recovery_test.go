package sim

import (
	"testing"
	"time"
)

func TestMajorityServesAfterRestartDuringLinkCut(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		cut := s.cutLink(1, 2)
		s.sleepFor(settleDuration)
		s.getMachine(2).crashProcess(crashKill)
		s.getMachine(2).startProcess()
		s.sleepFor(settleDuration)
		s.requireWritable(firstKey)
		s.getMachine(1).crashProcess(crashKill)
		s.network.removeFilter(cut)
		s.sleepFor(settleDuration)
		err := s.store.Put(s.control.newTimeoutContext(failoverTimeout), firstKey, []byte("without node 1"))
		s.requireSuccess("put without node 1", err)
		s.getMachine(1).startProcess()
	})
}

func TestMoveCompletesDuringLinkCutBetweenSourceAndDestination(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		destinationID := s.joinNode().id
		s.sleepFor(time.Second)
		cut := s.cutLink(2, destinationID)
		_, err := s.admin.MoveReplica(s.newContext(), 1, 2, destinationID)
		s.requireSuccess("move", err)
		s.sleepFor(livenessTimeout)
		s.requireWritable(firstKey)
		partition := s.locatePartition(1).Partition
		s.require(!partition.HasReplica(2), "the descriptor is %v during the cut, expected a completed move", partition)
		s.network.removeFilter(cut)
	})
}
