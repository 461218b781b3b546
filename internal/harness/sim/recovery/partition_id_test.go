package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// moveReplicaAway moves the replica on nodeID, if there is one, to a node without any.
func moveReplicaAway(s *sim.Script, partitionID, nodeID uint64) {
	for _, m := range s.Machines {
		if partition := s.LocatePartition(partitionID).Partition; partition.HasReplica(nodeID) && !partition.HasReplica(m.ID) {
			_, err := s.Admin.MoveReplica(s.NewContext(), partitionID, nodeID, m.ID)
			s.RequireSuccess("move a replica", err)
			s.SleepFor(sim.SettleDuration)
		}
	}
}

// Partition 3 is lost with every copy of its descriptor, while the metadata partition and
// the later partition 4 survive. The recovery gives its range to partition 5.
func TestSplitAfterRecoveryDoesNotReuseIDOfRecreatedChild(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount, config.Settings.DeadTimeout = 4, time.Hour
	sim.RunScript(t, config, func(s *sim.Script) {
		moveReplicaAway(s, api.MetadataPartitionID, 3)
		moveReplicaAway(s, 1, 4)
		moveReplicaAway(s, 2, 3)
		childKey := []byte("d")
		s.PutValue(childKey, "old")
		s.SleepFor(time.Second)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			isOfChild := message.GetDirectoryUpdate() != nil || message.PartitionId == 3 || message.PartitionId == 1 && message.GetRecoveryReply() == nil
			return (p.To == 1 || p.To == 4) && isOfChild
		})
		for _, key := range [][]byte{childKey, []byte("t")} {
			_, err := s.Admin.SplitPartition(s.NewContext(), key)
			s.RequireSuccess("split", err)
		}
		s.GetMachine(1).StartProcess()
		s.SleepFor(time.Second)
		s.WipeDisks(2, 3)
		s.SleepFor(time.Second)
		s.Network.RemoveFilter(cut)
		s.RequireLossReported(sim.FirstKey)
		plan := s.RecoverPartitions()
		s.Require(len(plan.Partitions) == 2 && plan.Partitions[1].Partition.Id == 5, "the plan has partitions %v, expected 1 and 5", plan.Partitions)

		route, err := s.Control.ConnectAdmin().SplitPartition(s.NewContext(), []byte("w"))
		s.Require(route.GetPartition().GetId() == 6, "the next split returned %v, %v, expected partition 6", route, err)
		s.RequireValue(s.Control.ConnectClient(s.GetClientConfig()), childKey, "old")
	})
}
