package membership

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// removeReplicaOfStoppedNode moves partition 1 from the stopped node 1 to node 4. It returns a
// disk of node 2 that is older than that of node 1.
func removeReplicaOfStoppedNode(s *sim.Script) (oldDisk *sim.DiskImage) {
	s.PutValue(sim.FirstKey, "older")
	s.SleepFor(time.Second)
	oldDisk = s.CopyDisk(2)
	s.PutValue(sim.FirstKey, "kept")
	s.SleepFor(time.Second)
	s.GetMachine(1).CrashProcess(sim.CrashKill)
	s.SleepFor(2 * time.Second)
	s.CompleteMove(1, 1, 4)
	return oldDisk
}

func TestPartitionResumesFromRemovedReplica(t *testing.T) {
	t.Parallel()
	// Each loss of nodes 2 to 4 gets an old disk of node 2, and returns the nodes that stay down.
	losses := map[string]func(s *sim.Script, oldDisk *sim.DiskImage) []uint64{
		"empty disks": func(s *sim.Script, _ *sim.DiskImage) []uint64 {
			s.WipeDisks(2, 3, 4)
			return nil
		},
		"older member": func(s *sim.Script, oldDisk *sim.DiskImage) []uint64 {
			s.WipeDisks(2, 3, 4)
			s.GetMachine(2).RestartFrom(oldDisk)
			return nil
		},
		"lost nodes": func(s *sim.Script, _ *sim.DiskImage) []uint64 {
			for nodeID := uint64(2); nodeID <= 4; nodeID++ {
				s.GetMachine(nodeID).CrashProcess(sim.CrashKill)
			}
			return []uint64{2, 3, 4}
		},
	}
	for name, loseNodes := range losses {
		t.Run(name, func(t *testing.T) {
			sim.RunDisjointScript(t, func(s *sim.Script) {
				oldDisk := removeReplicaOfStoppedNode(s)
				id := s.CommitPair([]byte("b"), sim.SecondKey, "half")
				s.SleepFor(time.Second)
				lostNodeIDs := loseNodes(s, oldDisk)
				s.SleepFor(2 * time.Second)
				s.GetMachine(1).StartProcess()
				s.SleepFor(sim.SettleDuration)
				plan := s.RecoverPartitions(lostNodeIDs...)
				first := plan.Partitions[0]
				s.Require(first.Partition.Id == 1 && first.SourceID == 1 && !first.IsEmpty, "the plan begins with %+v, expected partition 1 with the rows of node 1", first)
				s.RequireReportedStates(plan, id, map[uint64]string{2: "committed"})
				for _, nodeID := range lostNodeIDs {
					s.GetMachine(nodeID).RestartFrom(sim.NewDiskImage())
				}
				s.WaitUntilHealthy()
				s.RequireValue(s.Store, sim.FirstKey, "kept")
				s.PutValue(sim.FirstKey, "new")
			})
		})
	}
}

func TestRemovedReplicaIsKeptUntilLostDisksAreBack(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		oldDisk := removeReplicaOfStoppedNode(s)
		s.PutValue(sim.FirstKey, "latest")
		s.SleepFor(time.Second)
		originals := s.WipeDisks(2, 3, 4)
		s.GetMachine(2).RestartFrom(oldDisk)
		s.SleepFor(2 * time.Second)
		s.GetMachine(1).StartProcess()
		s.RequireLossReported(sim.FirstKey)
		s.Require(s.GetReplicaStatus(1, 1) != nil, "node 1 has no replica of partition 1, expected its removed one")
		for index, original := range originals {
			s.GetMachine(uint64(index) + 2).RestartFrom(original)
		}
		s.RequireValue(s.Store, sim.FirstKey, "latest")
		s.SleepFor(sim.SettleDuration)
		s.Require(s.GetReplicaStatus(1, 1) == nil, "node 1 has a replica of partition 1, expected its deletion")
		// The metadata partition has kept serving, so two of these disks are old copies for it.
		s.RecoverPartitions()
	})
}

// After the pause, node 1 still takes the lost leader for healthy.
func TestPausedNodeKeepsLastRemovedReplica(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		s.TransferLeader(1, 2)
		s.PutValue(sim.FirstKey, "kept")
		s.SleepFor(time.Second)
		s.GetMachine(1).Process.IsPaused = true
		s.SleepFor(2 * time.Second)
		s.CompleteMove(1, 1, 4)
		s.WipeDisks(2, 3, 4)
		s.SleepFor(2 * time.Second)
		s.GetMachine(1).Process.ResumeExecution()
		s.AcceptReportedLoss()
		s.WaitUntilHealthy()
		s.RequireValue(s.Store, sim.FirstKey, "kept")
	})
}

// A replica without writes reports no clock, like a diverged one.
func TestRemovedReplicaIsPreferredToMemberWithoutWrites(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		s.SleepFor(time.Second)
		unwrittenDisk := s.CopyDisk(2)
		removeReplicaOfStoppedNode(s)
		s.SleepFor(time.Second)
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		s.GetMachine(4).CrashProcess(sim.CrashKill)
		s.GetMachine(2).RestartFrom(unwrittenDisk)
		s.SleepFor(2 * time.Second)
		s.GetMachine(1).StartProcess()
		s.SleepFor(sim.SettleDuration)
		s.RecoverPartitions(3, 4)
		s.GetMachine(3).RestartFrom(sim.NewDiskImage())
		s.GetMachine(4).RestartFrom(sim.NewDiskImage())
		s.WaitUntilHealthy()
		s.RequireValue(s.Store, sim.FirstKey, "kept")
	})
}

func TestRemovedReplicaCountsAsRecoveringOnlyInLongComparison(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		s.TransferLeader(1, 2)
		s.GetMachine(1).Process.IsPaused = true
		s.SleepFor(2 * time.Second)
		s.CompleteMove(1, 1, 4)
		isComparing := false
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			isReply := p.To == 1 && message.PartitionId == 1 && message.GetRecoveryReply() != nil
			isComparing = isComparing || isReply
			return isReply
		})
		s.GetMachine(1).Process.ResumeExecution()
		for attempt := 0; attempt < 500 && !isComparing; attempt++ {
			s.SleepFor(10 * time.Millisecond)
		}
		s.Require(isComparing && !s.GetReplicaStatus(1, 1).IsCatchingUp(1), "isComparing is %t, expected a comparison that does not count as recovering", isComparing)
		s.SleepFor(sim.SettleDuration)
		s.Require(s.GetReplicaStatus(1, 1).IsCatchingUp(1), "the unanswered replica on node 1 is not recovering after %v", sim.SettleDuration)
		s.Network.RemoveFilter(cut)
	})
}
