package recovery

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestFiveVotersServeAfterPowerLossWithDeadNodeAndOldDisk(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewFiveVoterConfig(), func(s *sim.Script) {
		oldDisk := s.CopyDisk(2)
		s.WaitUntilConverged()
		s.TransferLeader(1, 1)
		cut := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.InvolvesEndpoint(4) || p.InvolvesEndpoint(5) })
		s.PutValue(sim.FirstKey, "paid")
		for _, m := range s.Machines {
			m.CrashProcess(sim.CrashPowerLoss)
		}
		s.Network.RemoveFilter(cut)
		s.GetMachine(2).RestartFrom(oldDisk)
		for _, m := range s.Machines[2:] {
			m.StartProcess()
		}
		s.RequireValue(s.Store, sim.FirstKey, "paid")
		s.PutValue(sim.SecondKey, "paid")
	})
}

func TestFiveVotersTolerateRestartsAfterEachOfTwoDeaths(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewFiveVoterConfig(), func(s *sim.Script) {
		restartAndPut := func(value string) {
			for _, m := range s.Machines[:2] {
				m.CrashProcess(sim.CrashKill)
				m.StartProcess()
			}
			s.PutValue(sim.FirstKey, value)
		}
		s.GetMachine(5).CrashProcess(sim.CrashKill)
		restartAndPut("first")
		s.GetMachine(4).CrashProcess(sim.CrashKill)
		s.WaitForVoterCount(1, 3)
		restartAndPut("second")
	})
}

// Nodes 4 and 5 first answer for the child without a replica, as if they had lost their data.
func TestFiveVotersServeChildThatTwoHaveMissedAfterCrashOfAllWithOneDead(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewFiveVoterConfig(), func(s *sim.Script) {
		s.TransferLeader(api.MetadataPartitionID, 1)
		cut := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.InvolvesEndpoint(4) || p.InvolvesEndpoint(5) })
		s.SplitAtKey(sim.FirstKey)
		s.PutValue(sim.FirstKey, "paid")
		s.SleepFor(s.DrawDuration(0, time.Second))
		for _, m := range s.Machines {
			m.CrashProcess(sim.CrashKill)
		}
		s.Network.RemoveFilter(cut)
		for _, m := range s.Machines[1:] {
			m.StartProcess()
		}
		s.RequireValue(s.Store, sim.FirstKey, "paid")
	})
}

// Nodes 2 and 3 are rolled back to what nodes 4 and 5 know of them, and recover without node 1. That
// looks like their restart beside a dead node, so only the return of node 1 can show the loss.
func TestOmittedVoterReportsDivergence(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewFiveVoterConfig(), 20, func(s *sim.Script) {
		s.TransferLeader(1, uint64(s.DrawInt(1, 3)))
		s.WaitUntilConverged()
		cut := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.InvolvesEndpoint(4) || p.InvolvesEndpoint(5) })
		s.SleepFor(100 * time.Millisecond)
		oldDisks := []*sim.DiskImage{s.CopyDisk(2), s.CopyDisk(3)}
		for range s.DrawInt(1, 5) {
			s.PutValue(sim.FirstKey, "paid")
		}
		s.SleepFor(time.Second)
		isolation := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.InvolvesEndpoint(1) })
		// The rollback undoes the votes of any election that the cut has caused.
		s.MayRepeatTerms = true
		restarted := s.Machines[1:s.DrawInt(3, 5)]
		for _, m := range restarted {
			m.CrashProcess(sim.CrashKill)
		}
		s.Network.RemoveFilter(cut)
		s.GetMachine(2).RestartFrom(oldDisks[0])
		s.GetMachine(3).RestartFrom(oldDisks[1])
		for _, m := range restarted {
			m.StartProcess()
		}
		s.SleepFor(s.DrawDuration(2*time.Second, 4*time.Second))
		for range s.DrawInt(0, 8) {
			s.PutValue([]byte("b"), "later")
		}
		s.Network.RemoveFilter(isolation)
		s.SleepFor(sim.SettleDuration)
		s.RequireLossReported(sim.FirstKey)
		s.AcceptReportedLoss()
	})
}

// The rollback also undoes the votes for the leader of the commit. Node 4 or 5, which has not restarted,
// can then lead the same term, so that the positions of both logs agree.
func TestOmittedVoterReportsDivergenceWithinOneTerm(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewFiveVoterConfig(), 100, func(s *sim.Script) {
		s.TransferLeader(1, uint64(s.DrawInt(2, 5)))
		s.WaitUntilConverged()
		isInMinority := func(p *sim.Packet) bool { return p.InvolvesEndpoint(4) || p.InvolvesEndpoint(5) }
		cut := s.Network.AddFilter(false, isInMinority)
		oldDisks := []*sim.DiskImage{s.CopyDisk(2), s.CopyDisk(3)}
		s.TransferLeader(1, 1)
		for range s.DrawInt(1, 5) {
			s.PutValue(sim.FirstKey, "paid")
		}
		s.SleepFor(time.Second)
		for _, m := range s.Machines[:3] {
			m.CrashProcess(sim.CrashKill)
		}
		clear(s.Leaders)
		s.Network.RemoveFilter(cut)
		campaigns := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return p.From < 4 && sim.DecodeRaftMessage(message).GetType() == raftpb.MsgPreVote
		})
		s.GetMachine(2).RestartFrom(oldDisks[0])
		s.GetMachine(3).RestartFrom(oldDisks[1])
		s.SleepFor(s.DrawDuration(2*time.Second, 8*time.Second))
		if s.DrawInt(0, 1) == 1 {
			s.TransferLeader(1, uint64(s.DrawInt(2, 5)))
		}
		for range s.DrawInt(0, 8) {
			s.PutValue([]byte("b"), "later")
		}
		s.Network.RemoveFilter(campaigns)
		s.GetMachine(1).StartProcess()
		s.RequireLossReported(sim.FirstKey)
		s.AcceptReportedLoss()
	})
}

// newDefaultFiveNodeConfig has three replicas of each partition, and five of the metadata.
func newDefaultFiveNodeConfig() sim.ClusterConfig {
	config := sim.NewFiveVoterConfig()
	config.Policy = nil
	return config
}

// Only node 1 has evidence against the other four disks.
func TestMetadataOfThreeReplicaClusterWaitsForAllVoters(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, newDefaultFiveNodeConfig(), func(s *sim.Script) {
		s.WaitUntilConverged()
		var oldDisks []*sim.DiskImage
		for _, m := range s.Machines[1:] {
			oldDisks = append(oldDisks, s.CopyDisk(m.ID))
		}
		firstID, err := s.Admin.AllocatePartitionID(s.NewContext())
		s.RequireSuccess("allocate a partition ID", err)
		s.SleepFor(time.Second)
		for _, m := range s.Machines {
			m.CrashProcess(sim.CrashKill)
		}
		for index, m := range s.Machines[1:] {
			m.RestartFrom(oldDisks[index])
		}
		secondID, err := s.Admin.AllocatePartitionID(s.Control.NewTimeoutContext(sim.SettleDuration))
		s.Require(err != nil, "AllocatePartitionID returned %d after %d, expected an error while node 1 is down", secondID, firstID)
		s.GetMachine(1).StartProcess()
		s.SleepFor(sim.SettleDuration)
		s.RecoverPartitions()
		secondID, err = s.Admin.AllocatePartitionID(s.NewContext())
		s.Require(err == nil && secondID > firstID, "AllocatePartitionID returned %d, %v, expected an ID above %d", secondID, err, firstID)
	})
}

func TestMetadataResumesAfterPowerLossWithDeadNode(t *testing.T) {
	t.Parallel()
	for _, config := range []sim.ClusterConfig{sim.NewFiveVoterConfig(), newDefaultFiveNodeConfig()} {
		sim.RunScript(t, config, func(s *sim.Script) {
			firstID, err := s.Admin.AllocatePartitionID(s.NewContext())
			s.RequireSuccess("allocate a partition ID", err)
			for _, m := range s.Machines {
				m.CrashProcess(sim.CrashPowerLoss)
			}
			for _, m := range s.Machines[1:] {
				m.StartProcess()
			}
			if config.Policy == nil {
				s.SleepFor(sim.SettleDuration)
				s.Require(!s.RecoverPartitions(1).HasLoss(), "the plan has a loss, expected none")
			}
			secondID, err := s.Admin.AllocatePartitionID(s.NewContext())
			s.Require(err == nil && secondID > firstID, "AllocatePartitionID returned %d, %v, expected an ID above %d", secondID, err, firstID)
			s.GetMachine(1).RestartFrom(sim.NewDiskImage())
		})
	}
}
