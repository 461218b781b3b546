package sim

import (
	"slices"
	"testing"
	"time"
)

func TestResumedDescriptorHasHistoryNoncesOfAllSurveyedReplicas(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		s.putValue(firstKey, "old")
		s.restartFirstThreeNodes()
		s.sleepFor(time.Second)
		s.getMachine(1).crashProcess(crashKill)
		s.sleepFor(10 * time.Second)
		// Nine restarts drop the history point that the demoted replica on node 1 has.
		for range 9 {
			for _, m := range s.machines[1:3] {
				m.crashProcess(crashKill)
				m.startProcess()
			}
			s.putValue(firstKey, "new")
			s.sleepFor(time.Second)
		}
		s.transferLeader(1, 3)
		s.getMachine(3).crashProcess(crashKill)
		s.getMachine(1).startProcess()
		s.sleepFor(settleDuration)
		sourceNonces := s.getReplicaStatus(1, 2).GetHistoryNonces()
		expected := slices.Compact(slices.Sorted(slices.Values(slices.Concat(sourceNonces, s.getReplicaStatus(1, 1).GetHistoryNonces()))))
		s.require(len(expected) > len(sourceNonces), "the source has all of the nonces %v, expected one only on node 1", expected)
		s.recoverPartitions(3)
		s.getMachine(3).restartFrom(newDiskImage())
		s.waitUntilHealthy()
		actual := s.locatePartition(1).Partition.ResumedHistory.GetNonces()
		s.require(slices.Equal(actual, expected), "the resumed descriptor has the nonces %v, expected %v", actual, expected)
		s.requireValue(s.store, firstKey, "new")
	})
}
