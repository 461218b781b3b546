package recovery

import (
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// splitAfterRemoval leaves the stopped node 1 with a removed replica of partition 1, which has an old
// row of a child on nodes 4 to 6.
func splitAfterRemoval(s *sim.Script) (childID uint64) {
	s.PutValue(sim.ChildKey, "old")
	s.SleepFor(3 * time.Second)
	s.GetMachine(1).CrashProcess(sim.CrashKill)
	s.SleepFor(2 * time.Second)
	s.CompleteMove(1, 1, 4)
	childID = s.CreateChild(sim.ChildKey)
	s.CompleteMove(childID, 2, 5)
	s.CompleteMove(childID, 3, 6)
	return childID
}

func TestLostChildResumesFromRemovedReplicaOfParent(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		splitAfterRemoval(s)
		s.WipeDisks(4, 5, 6)
		s.GetMachine(1).StartProcess()
		s.SleepFor(sim.SettleDuration)
		s.RequireLossReported(sim.ChildKey)
		detail := s.GetReplicaStatus(1, 1).GetDetail()
		s.Require(strings.Contains(detail, "keeping old rows"), "the detail is %q, expected the reason for keeping the replica", detail)
		s.RecoverPartitions()
		s.RequireValue(s.Store, sim.ChildKey, "old")
		s.Require(s.GetReplicaStatus(1, 1) == nil, "node 1 has a replica of partition 1, expected its deletion")
	})
}

func TestRemovedReplicaOfParentIsDeletedPromptlyIfChildAnswers(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		splitAfterRemoval(s)
		s.GetMachine(1).StartProcess()
		s.SleepFor(2 * time.Second)
		s.Require(s.GetMetric(1, "replicas_removed") == 1, "node 1 has the replica %v, expected its deletion", s.GetReplicaStatus(1, 1))
	})
}

// The first child answers and then loses its disks, while node 1 waits for the second.
func TestAnswerOfChildExpires(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		splitAfterRemoval(s)
		secondID := s.CreateChild([]byte("c"))
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return p.From == 1 && message.PartitionId == secondID
		})
		s.GetMachine(1).StartProcess()
		s.SleepFor(sim.SettleDuration)
		s.WipeDisks(4, 5, 6)
		s.SleepFor(sim.SettleDuration)
		s.Network.RemoveFilter(cut)
		s.RequireLossReported(sim.ChildKey)
		s.RecoverPartitions()
		s.RequireValue(s.Store, sim.ChildKey, "old")
	})
}

// No node that keeps its disk learns of the grandchild, but they learn that the child has been split.
func TestUnknownDescendantResumesFromRemovedReplica(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		key := []byte("g")
		s.PutValue(key, "old")
		childID := splitAfterRemoval(s)
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return message.PartitionId == 0 && message.GetPing() == nil
		})
		s.CreateChild(key)
		message := &peerpb.PeerMessage{Body: &peerpb.PeerMessage_DirectoryUpdate{DirectoryUpdate: &peerpb.DirectoryUpdate{Partitions: []*api.Descriptor{s.LocatePartition(childID).Partition}}}}
		s.WipeDisks(4, 5, 6)
		s.SleepFor(time.Second)
		s.Network.RemoveFilter(cut)
		s.GetMachine(2).Process.Node.HandlePeerMessage(4, message)
		s.GetMachine(1).StartProcess()
		s.RequireLossReported(sim.ChildKey)
		unknown := s.RecoverPartitions().Partitions[1]
		s.Require(unknown.Partition.Generation == 0, "the plan's second partition is %v, expected a new one", unknown.Partition)
		s.RequireValue(s.Control.ConnectClient(s.GetClientConfig()), key, "old")
	})
}

func TestReplicaMovesBackAfterRecoveryHasTakenItsRows(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		s.PutValue(sim.ChildKey, "old")
		s.SleepFor(3 * time.Second)
		spareID := s.JoinNode().ID
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.SleepFor(2 * time.Second)
		for nodeID := uint64(1); nodeID <= 3; nodeID++ {
			s.CompleteMove(1, nodeID, nodeID+3)
		}
		s.CreateChild(sim.ChildKey)
		for index, nodeID := range []uint64{2, 3, spareID} {
			s.CompleteMove(1, uint64(index)+4, nodeID)
		}
		s.WipeDisks(4, 5, 6)
		s.GetMachine(1).StartProcess()
		_, err := s.Admin.MoveReplica(s.NewContext(), 1, spareID, 1)
		s.RequireSuccess("move back", err)
		s.RequireLossReported(sim.ChildKey)
		s.RecoverPartitions()
		s.RequireValue(s.Store, sim.ChildKey, "old")
		_, err = s.Admin.WaitForMove(s.NewContext(), 1, spareID, 1)
		s.RequireSuccess("wait for the move", err)
	})
}
