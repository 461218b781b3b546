package sim

import (
	"testing"
	"time"
)

// Expected to fail: nodes 2 and 3 must commit the put.
func TestKnownIssueRestartDuringLinkCutBlocksMajority(t *testing.T) {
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
		s.expectKnownIssue(err != nil, err)
		s.getMachine(1).startProcess()
	})
}

// Expected to fail: the move must complete, since the leader reaches its source and destination.
func TestKnownIssueLinkCutBlocksMove(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		destinationID := s.joinNode().id
		s.sleepFor(time.Second)
		cut := s.cutLink(2, destinationID)
		_, err := s.admin.MoveReplica(s.newContext(), 1, 2, destinationID)
		s.requireSuccess("move", err)
		s.sleepFor(livenessTimeout)
		s.requireWritable(firstKey)
		partition := s.locatePartition(1).Partition
		s.expectKnownIssue(partition.HasReplica(2), partition)
		s.network.removeFilter(cut)
		s.sleepFor(settleDuration)
		s.require(!s.locatePartition(1).Partition.HasReplica(2), "node 2 has a replica after the cut, expected a completed move")
	})
}
