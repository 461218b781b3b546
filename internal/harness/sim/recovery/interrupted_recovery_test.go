package recovery

import (
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestRepeatedRecoveryRepairsMetadata(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.CreateChild([]byte("c"))
		s.RequireSuccess("store the membership", s.Admin.UpdateMembership(s.NewContext(), func(*api.Membership) error { return nil }))
		s.SleepFor(time.Second)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		joinedID := s.JoinNode().ID
		s.CreateChild([]byte("d"))
		s.SleepFor(time.Second)
		s.WipeDisks(2, 3)
		s.GetMachine(1).StartProcess()
		s.RequireLossReported(sim.FirstKey)

		cut := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetPartitionId() == api.MetadataPartitionID
		})
		s.Require(s.WaitForTask("the first recovery", s.StartRecovery(3*time.Second)) != nil, "the first recovery succeeded, expected an interruption")
		s.Network.RemoveFilter(cut)
		s.SleepFor(sim.SettleDuration)
		s.RecoverPartitions()
		membership, err := s.Admin.GetMembership(s.NewContext())
		s.RequireSuccess("get the membership", err)
		s.Require(membership.GetMember(joinedID) != nil, "the members are %v, expected node %d among them", membership.Members, joinedID)
		s.CreateChild([]byte("e"))
	})
}

// loseChildDescriptor splits partition 1 at ChildKey and calls useChild. It then wipes nodes 1
// to 3. The other nodes have learnt of the split only the parent's new range.
func loseChildDescriptor(s *sim.Script, childKey []byte, useChild func()) (childID uint64) {
	cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
		return p.To > 3 && message.GetDirectoryUpdate() != nil
	})
	childID = s.CreateChild(childKey)
	useChild()
	update := &peerpb.DirectoryUpdate{Partitions: []*api.Descriptor{s.LocatePartition(1).Partition}}
	s.GetMachine(4).Process.Node.HandlePeerMessage(1, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_DirectoryUpdate{DirectoryUpdate: update}})
	s.WipeDisks(1, 2, 3)
	s.SleepFor(time.Second)
	s.Network.RemoveFilter(cut)
	s.RequireLossReported(sim.FirstKey)
	return childID
}

func TestRepeatedRecoveryFillsGapInKeySpace(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		childKey := []byte("d")
		loseChildDescriptor(s, childKey, func() {})
		cut := s.BlockUnsafeRecoveries(false, func(partition *api.Descriptor) bool { return partition.Generation == 0 })
		s.Require(s.WaitForTask("the first recovery", s.StartRecovery(3*time.Second)) != nil, "the first recovery succeeded, expected an interruption")
		s.Network.RemoveFilter(cut)
		s.SleepFor(sim.SettleDuration)
		s.Require(s.RecoverPartitions().HasLoss(), "the second plan has no loss, expected the range from %q", childKey)
		s.Store = s.Control.ConnectClient(s.GetClientConfig())
		s.PutValue(childKey, "resumed")
	})
}

// A later partition with the ID would answer for the lost one's transactions.
func TestIDOfLostPartitionIsNotReused(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		childKey := []byte("d")
		var id client.TransactionID
		lostID := loseChildDescriptor(s, childKey, func() { id = s.CommitPair(childKey, childKey, "acknowledged") })
		s.RecoverPartitions()
		route, err := s.Control.ConnectAdmin().LocateKey(s.NewContext(), childKey)
		s.RequireSuccess("locate the recovered range", err)
		for _, newID := range []uint64{route.Partition.Id, s.CreateChild([]byte("y"))} {
			s.Require(newID != lostID, "a new partition has ID %d, expected another one than the lost partition's", newID)
		}
		s.Store = s.Control.ConnectClient(s.GetClientConfig())
		s.RequireStatus(id, client.StatusExpired)
	})
}

// Node 2 restarts once it has stopped waiting for node 3, and so waits again.
func TestRecoveryFailsAfterRestartOfSurvivor(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "paid")
		for _, m := range s.Machines {
			m.CrashProcess(sim.CrashKill)
		}
		s.GetMachine(1).StartProcess()
		s.GetMachine(2).StartProcess()
		s.SleepFor(sim.SettleDuration)
		cut := s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool { return message.GetRaft() != nil })
		first := s.StartRecovery(sim.LivenessTimeout/2, 3)
		s.SleepFor(time.Second)
		s.GetMachine(2).RestartFrom(s.CopyDisk(2))
		s.Network.RemoveFilter(cut)
		err := s.WaitForTask("the first recovery", first)
		s.Require(err != nil && strings.Contains(err.Error(), "repeat the command"), "the first recovery has returned %v, expected a request to repeat it", err)
		s.RecoverPartitions(3)
		s.RequireValue(s.Store, sim.FirstKey, "paid")
		s.WipeDisks(3)
	})
}
