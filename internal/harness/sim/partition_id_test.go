package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// moveReplicaAway moves the replica on nodeID, if there is one, to a node without any.
func (s *script) moveReplicaAway(partitionID, nodeID uint64) {
	for _, m := range s.machines {
		if partition := s.locatePartition(partitionID).Partition; partition.HasReplica(nodeID) && !partition.HasReplica(m.id) {
			_, err := s.admin.MoveReplica(s.newContext(), partitionID, nodeID, m.id)
			s.requireSuccess("move a replica", err)
			s.sleepFor(settleDuration)
		}
	}
}

// Partition 3 is lost with every copy of its descriptor, while the metadata partition and
// the later partition 4 survive. The recovery gives its range to partition 5.
func TestSplitAfterRecoveryDoesNotReuseIDOfRecreatedChild(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount, config.settings.DeadTimeout = 4, time.Hour
	runScript(t, config, func(s *script) {
		s.moveReplicaAway(api.MetadataPartitionID, 3)
		s.moveReplicaAway(1, 4)
		s.moveReplicaAway(2, 3)
		childKey := []byte("d")
		s.putValue(childKey, "old")
		s.sleepFor(time.Second)
		s.getMachine(1).crashProcess(crashKill)
		cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
			isOfChild := message.GetDirectoryUpdate() != nil || message.PartitionId == 3 || message.PartitionId == 1 && message.GetRecoveryReply() == nil
			return (p.to == 1 || p.to == 4) && isOfChild
		})
		for _, key := range [][]byte{childKey, []byte("t")} {
			_, err := s.admin.SplitPartition(s.newContext(), key)
			s.requireSuccess("split", err)
		}
		s.getMachine(1).startProcess()
		s.sleepFor(time.Second)
		s.wipeDisks(2, 3)
		s.sleepFor(time.Second)
		s.network.removeFilter(cut)
		s.requireLossReported(firstKey)
		plan := s.recoverPartitions()
		s.require(len(plan.Partitions) == 2 && plan.Partitions[1].Partition.Id == 5, "the plan has partitions %v, expected 1 and 5", plan.Partitions)

		route, err := s.control.connectAdmin().SplitPartition(s.newContext(), []byte("w"))
		s.require(route.GetPartition().GetId() == 6, "the next split returned %v, %v, expected partition 6", route, err)
		s.requireValue(s.control.connectClient(s.getClientConfig()), childKey, "old")
	})
}
