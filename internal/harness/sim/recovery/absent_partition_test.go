package recovery

import (
	"testing"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// loseSplit splits partition 1 at SplitKey and calls useChild. It then wipes nodes 1 to 3, and
// restarts the others, which thereby forget the child.
func loseSplit(s *sim.Script, useChild func()) {
	// The nodes flush their directories during the first seconds.
	s.SleepFor(sim.SettleDuration)
	childID := s.CreateChild(sim.SplitKey)
	useChild()
	for _, m := range s.Machines {
		flushed := m.Image.Engine.Crash(0)
		m.CrashProcess(sim.CrashKill)
		m.Image.Engine = flushed
	}
	// Messages in transit may name the child.
	s.SleepFor(sim.SettleDuration)
	for _, m := range s.Machines {
		if m.ID <= 3 {
			m.RestartFrom(sim.NewDiskImage())
		} else {
			m.StartProcess()
		}
	}
	s.RequireLossReported(sim.FirstKey)
	for _, recovery := range planRecovery(s).Partitions {
		s.Require(recovery.Partition.Id != childID, "a node knows partition %d, expected its loss", childID)
	}
}

func TestRecoveryEndsTransactionThatAwaitsAbsentPartition(t *testing.T) {
	t.Parallel()
	for name, keys := range map[string][2][]byte{"absent home": {sim.SplitKey, sim.SecondKey}, "absent participant": {sim.SecondKey, sim.SplitKey}} {
		t.Run(name, func(t *testing.T) {
			sim.RunDisjointScript(t, func(s *sim.Script) {
				finishes := s.DropFinishes()
				calls := s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool {
					return message.GetCall().GetRequest().GetStatus() != nil
				})
				loseSplit(s, func() {
					s.Store = s.Control.ConnectClient(s.GetClientConfig())
					s.RequireValue(s.Store, sim.SplitKey, "")
					s.CommitPair(keys[0], keys[1], "prepared")
					s.Store.Close()
				})
				s.Network.RemoveFilter(finishes)
				s.Network.RemoveFilter(calls)
				s.RecoverPartitions()
				s.Store = s.Control.ConnectClient(s.GetClientConfig())
				s.RequireValue(s.Store, sim.SecondKey, "")
				s.PutValue(sim.SecondKey, "unlocked")
			})
		})
	}
}

func TestStatusOfAbsentHomeIsExpiredAfterLoss(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		var id client.TransactionID
		loseSplit(s, func() {
			s.RequireValue(s.Store, sim.SplitKey, "")
			id = s.CommitPair(sim.SplitKey, sim.SplitKey, "acknowledged")
			s.Require(id.HomePartitionID() > 2, "the home is partition %d, expected the child", id.HomePartitionID())
		})
		s.RecoverPartitions()
		s.Store = s.Control.ConnectClient(s.GetClientConfig())
		s.RequireStatus(id, client.StatusExpired)
	})
}
