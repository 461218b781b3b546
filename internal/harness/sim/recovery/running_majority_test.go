package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// The demotion of node 5 reaches only nodes 1 and 2. Node 3 may return with an old or empty disk.
func TestFourOfFiveServeAfterRestartsDuringDemotion(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewFiveVoterConfig(), 15, func(s *sim.Script) {
		disks := []*sim.DiskImage{s.CopyDisk(3), sim.NewDiskImage(), nil}
		cut := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			return p.InvolvesEndpoint(2) && sim.GetEntryBytes(p) > 0 || p.InvolvesEndpoint(4) && sim.GetEntryBytes(p) > 0
		})
		s.PutValue(sim.FirstKey, "paid")
		s.Network.RemoveFilter(cut)
		s.GetMachine(5).CrashProcess(sim.CrashKill)
		s.SleepFor(sim.FailoverTimeout)
		cut = s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return p.To >= 3 && len(message.GetRaft().GetEntries()) > 0
		})
		s.SleepFor(2 * time.Second)
		s.Require(len(s.GetReplicaStatus(1, 1).Log.Pending) == 1, "node 1 has no pending demotion")
		s.GetMachine(3).CrashProcess(sim.CrashPowerLoss)
		s.GetMachine(4).CrashProcess(sim.CrashPowerLoss)
		s.Network.RemoveFilter(cut)
		if disk := sim.DrawElement(s.Scheduler, disks...); disk != nil {
			s.GetMachine(3).Image = disk
		}
		s.GetMachine(3).StartProcess()
		s.GetMachine(4).StartProcess()
		s.RequireValue(s.Store, sim.FirstKey, "paid")
		s.PutValue(sim.SecondKey, "paid")
	})
}

func TestFourOfFiveServeAfterStaggeredStopsWithEmptyDisk(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewFiveVoterConfig(), func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "paid")
		for _, id := range []uint64{5, 4, 3} {
			s.GetMachine(id).CrashProcess(sim.CrashKill)
			s.SleepFor(sim.SettleDuration)
		}
		s.GetMachine(2).CrashProcess(sim.CrashKill)
		s.WipeDisks(1)
		for _, m := range s.Machines[1:4] {
			m.StartProcess()
		}
		s.RequireValue(s.Store, sim.FirstKey, "paid")
		s.PutValue(sim.SecondKey, "paid")
	})
}

// Node 1 answers the recoveries of the other four with an entry that reaches none of them. Node 2 may have an old or empty disk.
func TestFourOfFiveServeWithoutUncommittedEntryOfDeadVoter(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewFiveVoterConfig(), 15, func(s *sim.Script) {
		disks := []*sim.DiskImage{s.CopyDisk(2), sim.NewDiskImage(), nil}
		cut := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.To >= 4 && sim.GetEntryBytes(p) > 0 })
		s.PutValue(sim.FirstKey, "paid")
		s.Network.RemoveFilter(cut)
		cut = s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return p.From == 1 && message.PartitionId == 1 && message.GetRaft() != nil
		})
		_ = s.Store.Put(s.Control.NewTimeoutContext(100*time.Millisecond), []byte("b"), nil) // It cannot commit.
		for _, m := range s.Machines[1:] {
			m.CrashProcess(sim.CrashKill)
		}
		if disk := sim.DrawElement(s.Scheduler, disks...); disk != nil {
			s.GetMachine(2).Image = disk
		}
		for _, m := range s.Machines[1:] {
			m.StartProcess()
		}
		s.SleepFor(2 * time.Second)
		s.GetMachine(1).CrashProcess(sim.CrashPowerLoss)
		s.Network.RemoveFilter(cut)
		s.RequireValue(s.Store, sim.FirstKey, "paid")
	})
}

func TestCrashedVoterIsDemotedDespiteOutdatedReceipt(t *testing.T) {
	t.Parallel()
	config := newDefaultFiveNodeConfig()
	config.KeepsReceipts = true
	sim.RunScript(t, config, func(s *sim.Script) {
		m := s.GetMachine(slices.Max(s.LocatePartition(1).Partition.Voters))
		s.SleepFor(time.Second)
		m.TerminateProcess(func() {})
		s.SleepFor(2 * time.Second)
		s.Require(s.Counters["stop_receipts"] == 1, "node %d has stopped without a receipt", m.ID)
		m.StartProcess()
		keeperID := m.Process.KeeperHost.ID
		s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.InvolvesEndpoint(keeperID) })
		s.WaitUntilHealthy()
		m.CrashProcess(sim.CrashKill)
		s.WaitForVoterCount(1, 2)
	})
}

func TestSourceOfUnsafeRecoveryCountsInQuorumOfOtherLeader(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewFiveVoterConfig(), func(s *sim.Script) {
		s.GetMachine(1).RestartFrom(s.CopyDisk(1))
		s.WaitUntilHealthy()
		for _, m := range s.Machines[2:] {
			m.CrashProcess(sim.CrashKill)
		}
		s.WipeDisks(3, 4, 5)
		s.SleepFor(sim.SettleDuration)
		plan := s.RecoverPartitions()
		s.Require(plan.Partitions[0].Partition.Id == 1 && plan.Partitions[0].SourceID <= 2, "the plan starts with %+v, expected partition 1 from node 1 or 2", plan.Partitions[0])
		s.WaitForVoterCount(1, api.MaxVoterCount)
		s.TransferLeader(1, 3-plan.Partitions[0].SourceID)
		s.GetMachine(4).CrashProcess(sim.CrashKill)
		s.GetMachine(5).CrashProcess(sim.CrashKill)
		s.RequireWritable(sim.FirstKey)
	})
}

// A demotion of node 2 cannot commit while node 3 recovers. If it did so later, node 5 would wait for the dead node 4.
func TestFourOfFiveServeAfterFailuresBesideRecoveringVoter(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewFiveVoterConfig(), func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "paid")
		s.GetMachine(2).CrashProcess(sim.CrashKill)
		s.GetMachine(5).CrashProcess(sim.CrashKill)
		s.SleepFor(time.Second)
		s.GetMachine(3).RestartFrom(s.CopyDisk(3))
		s.SleepFor(sim.SettleDuration)
		s.GetMachine(4).CrashProcess(sim.CrashKill)
		delay := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return p.From == 5 && message.GetRecoveryProbe() != nil
		})
		s.GetMachine(2).StartProcess()
		s.GetMachine(5).StartProcess()
		s.SleepFor(sim.FailoverTimeout)
		s.Network.RemoveFilter(delay)
		s.RequireValue(s.Store, sim.FirstKey, "paid")
		s.PutValue(sim.FirstKey, "paid again")
	})
}
