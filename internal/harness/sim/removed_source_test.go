package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// removeReplicaOfStoppedNode moves partition 1 from the stopped node 1 to node 4. It returns a
// disk of node 2 that is older than that of node 1.
func (s *script) removeReplicaOfStoppedNode() (oldDisk *diskImage) {
	s.putValue(firstKey, "older")
	s.sleepFor(time.Second)
	oldDisk = s.copyDisk(2)
	s.putValue(firstKey, "kept")
	s.sleepFor(time.Second)
	s.getMachine(1).crashProcess(crashKill)
	s.sleepFor(2 * time.Second)
	s.completeMove(1, 1, 4)
	return oldDisk
}

func TestPartitionResumesFromRemovedReplica(t *testing.T) {
	// Each loss of nodes 2 to 4 gets an old disk of node 2, and returns the nodes that stay down.
	losses := map[string]func(s *script, oldDisk *diskImage) []uint64{
		"empty disks": func(s *script, _ *diskImage) []uint64 {
			s.wipeDisks(2, 3, 4)
			return nil
		},
		"older member": func(s *script, oldDisk *diskImage) []uint64 {
			s.wipeDisks(2, 3, 4)
			s.getMachine(2).restartFrom(oldDisk)
			return nil
		},
		"lost nodes": func(s *script, _ *diskImage) []uint64 {
			for nodeID := uint64(2); nodeID <= 4; nodeID++ {
				s.getMachine(nodeID).crashProcess(crashKill)
			}
			return []uint64{2, 3, 4}
		},
	}
	for name, loseNodes := range losses {
		t.Run(name, func(t *testing.T) {
			runDisjointScript(t, func(s *script) {
				oldDisk := s.removeReplicaOfStoppedNode()
				id := s.commitPair([]byte("b"), secondKey, "half")
				s.sleepFor(time.Second)
				lostNodeIDs := loseNodes(s, oldDisk)
				s.sleepFor(2 * time.Second)
				s.getMachine(1).startProcess()
				s.sleepFor(settleDuration)
				plan := s.recoverPartitions(lostNodeIDs...)
				first := plan.Partitions[0]
				s.require(first.Partition.Id == 1 && first.SourceID == 1 && !first.IsEmpty, "the plan begins with %+v, expected partition 1 with the rows of node 1", first)
				s.requireReportedStates(plan, id, map[uint64]string{2: "committed"})
				for _, nodeID := range lostNodeIDs {
					s.getMachine(nodeID).restartFrom(newDiskImage())
				}
				s.waitUntilHealthy()
				s.requireValue(s.store, firstKey, "kept")
				s.putValue(firstKey, "new")
			})
		})
	}
}

func TestRemovedReplicaIsKeptUntilLostDisksAreBack(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		oldDisk := s.removeReplicaOfStoppedNode()
		s.putValue(firstKey, "latest")
		s.sleepFor(time.Second)
		originals := s.wipeDisks(2, 3, 4)
		s.getMachine(2).restartFrom(oldDisk)
		s.sleepFor(2 * time.Second)
		s.getMachine(1).startProcess()
		s.requireLossReported(firstKey)
		s.require(s.getReplicaStatus(1, 1) != nil, "node 1 has no replica of partition 1, expected its removed one")
		for index, original := range originals {
			s.getMachine(uint64(index) + 2).restartFrom(original)
		}
		s.requireValue(s.store, firstKey, "latest")
		s.sleepFor(settleDuration)
		s.require(s.getReplicaStatus(1, 1) == nil, "node 1 has a replica of partition 1, expected its deletion")
		// The metadata partition has kept serving, so two of these disks are old copies for it.
		s.recoverPartitions()
	})
}

// After the pause, node 1 still takes the lost leader for healthy.
func TestPausedNodeKeepsLastRemovedReplica(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		s.transferLeader(1, 2)
		s.putValue(firstKey, "kept")
		s.sleepFor(time.Second)
		s.getMachine(1).process.isPaused = true
		s.sleepFor(2 * time.Second)
		s.completeMove(1, 1, 4)
		s.wipeDisks(2, 3, 4)
		s.sleepFor(2 * time.Second)
		s.getMachine(1).process.resumeExecution()
		s.acceptReportedLoss()
		s.waitUntilHealthy()
		s.requireValue(s.store, firstKey, "kept")
	})
}

// A replica without writes reports no clock, like a diverged one.
func TestRemovedReplicaIsPreferredToMemberWithoutWrites(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		s.sleepFor(time.Second)
		unwrittenDisk := s.copyDisk(2)
		s.removeReplicaOfStoppedNode()
		s.sleepFor(time.Second)
		s.getMachine(3).crashProcess(crashKill)
		s.getMachine(4).crashProcess(crashKill)
		s.getMachine(2).restartFrom(unwrittenDisk)
		s.sleepFor(2 * time.Second)
		s.getMachine(1).startProcess()
		s.sleepFor(settleDuration)
		s.recoverPartitions(3, 4)
		s.getMachine(3).restartFrom(newDiskImage())
		s.getMachine(4).restartFrom(newDiskImage())
		s.waitUntilHealthy()
		s.requireValue(s.store, firstKey, "kept")
	})
}

func TestRemovedReplicaCountsAsRecoveringOnlyInLongComparison(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		s.transferLeader(1, 2)
		s.getMachine(1).process.isPaused = true
		s.sleepFor(2 * time.Second)
		s.completeMove(1, 1, 4)
		isComparing := false
		cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
			isReply := p.to == 1 && message.PartitionId == 1 && message.GetRecoveryReply() != nil
			isComparing = isComparing || isReply
			return isReply
		})
		s.getMachine(1).process.resumeExecution()
		for attempt := 0; attempt < 500 && !isComparing; attempt++ {
			s.sleepFor(10 * time.Millisecond)
		}
		s.require(isComparing && !s.getReplicaStatus(1, 1).IsCatchingUp(1), "isComparing is %t, expected a comparison that does not count as recovering", isComparing)
		s.sleepFor(settleDuration)
		s.require(s.getReplicaStatus(1, 1).IsCatchingUp(1), "the unanswered replica on node 1 is not recovering after %v", settleDuration)
		s.network.removeFilter(cut)
	})
}
