package recovery

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Node 1 logs the split, but does not learn that node 2 has committed it.
func TestLosslessRecoveryKeepsUnappliedSplit(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		childKey := []byte("d")
		s.PutValue(childKey, "acknowledged")
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		s.SleepFor(sim.SettleDuration)
		s.TransferLeader(1, 2)
		s.SleepFor(time.Second)
		hasSentSplit := false
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			isSplit := message.PartitionId == 1 && len(message.GetRaft().GetEntries()) > 0
			hasSentSplit = hasSentSplit || isSplit
			return p.To == 1 && hasSentSplit && !isSplit
		})
		_, _ = s.Admin.SplitPartition(s.Control.NewTimeoutContext(100*time.Millisecond), childKey) // The child has no quorum.
		config := s.GetClientConfig()
		config.Endpoints = []string{sim.FormatAddress(2)}
		informed := s.Control.ConnectClient(config)
		s.GetMachine(2).CrashProcess(sim.CrashKill)
		s.SleepFor(time.Second)
		s.Network.RemoveFilter(cut)
		s.GetMachine(3).StartProcess()
		s.SleepFor(sim.SettleDuration)

		s.Require(!s.RecoverPartitions(2).HasLoss(), "the plan has a loss, expected none")
		s.RequireValue(informed, childKey, "acknowledged")
		s.GetMachine(2).RestartFrom(sim.NewDiskImage())
	})
}

func TestResumedSoleVoterAddsReplicasOnNewNodes(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "acknowledged")
		for _, nodeID := range []uint64{3, 2} {
			s.GetMachine(nodeID).CrashProcess(sim.CrashKill)
			s.SleepFor(sim.SettleDuration)
		}
		s.RecoverPartitions(2, 3)
		for _, lostID := range []uint64{2, 3} {
			newID := s.JoinNode().ID
			s.WaitUntil(fmt.Sprintf("node %d replaces node %d", newID, lostID), func() error {
				_, err := s.Admin.MoveReplica(s.NewContext(), 1, lostID, newID)
				return err
			})
			_, err := s.Admin.WaitForMove(s.NewContext(), 1, lostID, newID)
			s.RequireSuccess("wait for the move", err)
			s.TransferLeader(1, newID)
			s.RequireValue(s.Store, sim.FirstKey, "acknowledged")
		}
		s.WipeDisks(2, 3)
	})
}
