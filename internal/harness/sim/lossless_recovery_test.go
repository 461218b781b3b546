package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Node 1 logs the split, but does not learn that node 2 has committed it.
func TestLosslessRecoveryKeepsUnappliedSplit(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		childKey := []byte("d")
		s.putValue(childKey, "acknowledged")
		s.getMachine(3).crashProcess(crashKill)
		s.sleepFor(settleDuration)
		s.transferLeader(1, 2)
		s.sleepFor(time.Second)
		hasSentSplit := false
		cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
			isSplit := message.PartitionId == 1 && len(message.GetRaft().GetEntries()) > 0
			hasSentSplit = hasSentSplit || isSplit
			return p.to == 1 && hasSentSplit && !isSplit
		})
		_, _ = s.admin.SplitPartition(s.control.newTimeoutContext(100*time.Millisecond), childKey) // The child has no quorum.
		config := s.getClientConfig()
		config.Endpoints = []string{formatAddress(2)}
		informed := s.control.connectClient(config)
		s.getMachine(2).crashProcess(crashKill)
		s.sleepFor(time.Second)
		s.network.removeFilter(cut)
		s.getMachine(3).startProcess()
		s.sleepFor(settleDuration)

		s.require(!s.recoverPartitions(2).HasLoss(), "the plan has a loss, expected none")
		s.requireValue(informed, childKey, "acknowledged")
		s.getMachine(2).restartFrom(newDiskImage())
	})
}

func TestResumedSoleVoterAddsReplicasOnNewNodes(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.putValue(firstKey, "acknowledged")
		for _, nodeID := range []uint64{3, 2} {
			s.getMachine(nodeID).crashProcess(crashKill)
			s.sleepFor(settleDuration)
		}
		s.recoverPartitions(2, 3)
		for _, lostID := range []uint64{2, 3} {
			newID := s.joinNode().id
			s.waitUntil(fmt.Sprintf("node %d replaces node %d", newID, lostID), func() error {
				_, err := s.admin.MoveReplica(s.newContext(), 1, lostID, newID)
				return err
			})
			_, err := s.admin.WaitForMove(s.newContext(), 1, lostID, newID)
			s.requireSuccess("wait for the move", err)
			s.transferLeader(1, newID)
			s.requireValue(s.store, firstKey, "acknowledged")
		}
		s.wipeDisks(2, 3)
	})
}
