package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// commitAfterDiskCopy returns a disk of node 2 against which node 1 has evidence in partition 1 only.
// It lacks a commit of partition 2, which node 1 misses because of isolateNode.
func commitAfterDiskCopy(s *sim.Script, isolateNode func()) *sim.DiskImage {
	s.SleepFor(time.Second)
	image := s.CopyDisk(2)
	s.PutValue(sim.FirstKey, "replicated")
	s.SleepFor(2 * time.Second)
	isolateNode()
	s.PutValue(sim.SecondKey, "acknowledged")
	return image
}

// dropEvidence drops the messages of partition 1 to node 2.
func dropEvidence(s *sim.Script) (restore func()) {
	cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool { return p.To == 2 && message.PartitionId == 1 })
	return func() { s.Network.RemoveFilter(cut) }
}

func TestEvidenceOfOnePartitionMarksAllReplicasOfOldDisk(t *testing.T) {
	t.Parallel()
	startSequences := map[string]func(*sim.Script){
		"all nodes start together": func(s *sim.Script) { s.GetMachine(1).StartProcess() },
		"node 1 starts late": func(s *sim.Script) {
			s.SleepFor(15 * time.Second)
			s.GetMachine(1).StartProcess()
		},
		"the evidence arrives late": func(s *sim.Script) {
			restore := dropEvidence(s)
			s.GetMachine(1).StartProcess()
			s.SleepFor(3 * time.Second)
			restore()
		},
		"node 2 is down beyond the timeouts": func(s *sim.Script) {
			restore := dropEvidence(s)
			s.GetMachine(1).StartProcess()
			s.SleepFor(3 * time.Second)
			s.GetMachine(2).CrashProcess(sim.CrashKill)
			s.SleepFor(15 * time.Second)
			s.GetMachine(2).StartProcess()
			s.SleepFor(3 * time.Second)
			restore()
		},
		"node 2 loses power repeatedly": func(s *sim.Script) {
			s.GetMachine(1).StartProcess()
			for range 30 {
				s.SleepFor(s.DrawDuration(0, 30*time.Millisecond))
				s.GetMachine(2).CrashProcess(sim.CrashPowerLoss)
				s.GetMachine(2).StartProcess()
			}
		},
	}
	for name, startNodes := range startSequences {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, newOldDiskConfig(), func(s *sim.Script) {
				image := commitAfterDiskCopy(s, func() { s.GetMachine(1).CrashProcess(sim.CrashPowerLoss) })
				s.GetMachine(2).CrashProcess(sim.CrashPowerLoss)
				original := s.WipeDisks(3)[0]
				s.GetMachine(2).RestartFrom(image)
				startNodes(s)
				s.RequireLossReported(sim.FirstKey)
				s.RequireLossReported(sim.SecondKey)
				s.GetMachine(3).RestartFrom(original)
				s.RequireValue(s.Store, sim.SecondKey, "acknowledged")
			})
		})
	}
}

// A running voter ends the wait for gossip, so only the check of the disk delays the recoveries of partition 2.
func TestRecoveryBesideRunningVoterAwaitsEvidenceOfOtherPartition(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, newOldDiskConfig(), func(s *sim.Script) {
		for _, id := range []uint64{api.MetadataPartitionID, 1, 2} {
			s.TransferLeader(id, 3)
		}
		isIsolated := false
		s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return isIsolated && p.To == 1 && message.PartitionId == 2
		})
		image := commitAfterDiskCopy(s, func() { isIsolated = true })
		s.GetMachine(2).CrashProcess(sim.CrashPowerLoss)
		original := s.WipeDisks(3)[0]
		restore := dropEvidence(s)
		s.GetMachine(2).RestartFrom(image)
		s.SleepFor(time.Second)
		isIsolated = false
		s.SleepFor(3 * time.Second)
		restore()
		s.RequireLossReported(sim.SecondKey)
		s.GetMachine(3).RestartFrom(original)
		s.RequireValue(s.Store, sim.SecondKey, "acknowledged")
	})
}

func TestSingleOldDiskServesAllPartitionsAfterRestartOfAllNodes(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, newOldDiskConfig(), func(s *sim.Script) {
		image := commitAfterDiskCopy(s, func() { s.GetMachine(1).CrashProcess(sim.CrashPowerLoss) })
		s.GetMachine(3).CrashProcess(sim.CrashPowerLoss)
		s.GetMachine(2).RestartFrom(image)
		s.GetMachine(1).StartProcess()
		s.GetMachine(3).StartProcess()
		s.RequireValue(s.Store, sim.FirstKey, "replicated")
		s.RequireValue(s.Store, sim.SecondKey, "acknowledged")
	})
}

// Partition 1 has recovered on the empty disk of node 2, and so refutes the original. That is no evidence for partition 2.
func TestOriginalDiskIsIntactForPartitionThatNoOtherDiskHasServed(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, newOldDiskConfig(), func(s *sim.Script) {
		s.PutValue(sim.SecondKey, "acknowledged")
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool { return p.From == 2 && message.PartitionId == 2 })
		original := s.WipeDisks(2)[0]
		s.SleepFor(2 * time.Second)
		s.PutValue(sim.FirstKey, "replicated")
		s.SleepFor(time.Second)
		s.GetMachine(2).CrashProcess(sim.CrashPowerLoss)
		s.Network.RemoveFilter(cut)
		third := s.WipeDisks(3)[0]
		s.GetMachine(2).RestartFrom(original)
		s.RequireLossReported(sim.FirstKey)
		s.RequireValue(s.Store, sim.SecondKey, "acknowledged")
		s.GetMachine(3).RestartFrom(third)
	})
}

func TestAcceptedLossResumesAllPartitionsOfOldDisk(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, newOldDiskConfig(), func(s *sim.Script) {
		s.MayRepeatTerms = true
		image := commitAfterDiskCopy(s, func() { s.GetMachine(1).CrashProcess(sim.CrashPowerLoss) })
		s.GetMachine(2).CrashProcess(sim.CrashPowerLoss)
		s.WipeDisks(3)
		s.GetMachine(2).RestartFrom(image)
		s.GetMachine(1).StartProcess()
		s.RequireLossReported(sim.SecondKey)
		s.AcceptReportedLoss()
		s.RequireValue(s.Store, sim.FirstKey, "replicated")
		s.PutValue(sim.SecondKey, "resumed")
	})
}

// Partition 1 shows that two disks are old. No voter of partition 2 is marked before that evidence arrives.
func TestTwoOldDisksAwaitEvidenceOfOtherPartition(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, newOldDiskConfig(), func(s *sim.Script) {
		s.SleepFor(time.Second)
		thirdImage := s.CopyDisk(3)
		image := commitAfterDiskCopy(s, func() { s.GetMachine(1).CrashProcess(sim.CrashPowerLoss) })
		s.GetMachine(2).CrashProcess(sim.CrashPowerLoss)
		cut := s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool { return message.PartitionId == 1 })
		original := s.GetMachine(3).RestartFrom(thirdImage)
		s.GetMachine(2).RestartFrom(image)
		s.GetMachine(1).StartProcess()
		s.SleepFor(time.Second)
		s.Network.RemoveFilter(cut)
		s.RequireLossReported(sim.FirstKey)
		s.RequireLossReported(sim.SecondKey)
		s.GetMachine(3).RestartFrom(original)
		s.RequireValue(s.Store, sim.SecondKey, "acknowledged")
	})
}

// A count that the idle partition took on the old disks would refute the originals.
func TestIdlePartitionServesOnceBothOriginalDisksAreBack(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, newOldDiskConfig(), 40, func(s *sim.Script) {
		s.TransferLeader(1, 2)
		s.SleepFor(time.Second)
		images := map[uint64]*sim.DiskImage{2: s.CopyDisk(2), 3: s.CopyDisk(3)}
		s.PutValue(sim.FirstKey, "replicated")
		s.SleepFor(2 * time.Second)
		swapDisks := func() {
			for _, m := range s.Machines[1:] {
				m.CrashProcess(sim.CrashPowerLoss)
			}
			for _, m := range s.Machines[1:] {
				current := s.CopyDisk(m.ID)
				m.RestartFrom(images[m.ID])
				images[m.ID] = current
			}
		}
		s.GetMachine(1).Process.IsPaused = true
		swapDisks()
		s.SleepFor(2 * time.Second)
		for _, m := range s.Machines[1:] {
			m.Disk.StallEnd = s.Now + 150*time.Millisecond
		}
		s.GetMachine(1).Process.ResumeExecution()
		s.SleepFor(sim.FailoverTimeout)
		swapDisks()
		s.RequireValue(s.Store, sim.FirstKey, "replicated")
		_, _, err := s.Store.Get(s.Control.NewTimeoutContext(4*sim.FailoverTimeout), sim.SecondKey)
		s.RequireSuccess("get from the idle partition", err)
	})
}

// Partition 1 moves to node 4 while that runs on an empty disk, so the original lacks it. Every node then has the
// same evidence as in TestKnownIssueOldDiskServesBesideEvidenceOfMovedPartition, but partition 2 has lost nothing.
func TestOriginalDiskIsIntactAfterMoveToItsReplacement(t *testing.T) {
	t.Parallel()
	config := newOldDiskConfig()
	config.NodeCount = 4
	sim.RunScript(t, config, func(s *sim.Script) {
		if partition := s.LocatePartition(2).Partition; partition.HasReplica(2) {
			index := slices.IndexFunc(s.Machines, func(m *sim.Machine) bool { return !partition.HasVoter(m.ID) })
			s.CompleteMove(2, 2, s.Machines[index].ID)
		}
		s.PutValue(sim.SecondKey, "acknowledged")
		s.SleepFor(2 * time.Second)
		original := s.WipeDisks(3, 4)[1]
		s.RequireLossReported(sim.SecondKey)
		s.CompleteMove(1, 2, 4)
		s.PutValue(sim.FirstKey, "replicated")
		s.SleepFor(2 * time.Second)
		s.GetMachine(1).CrashProcess(sim.CrashPowerLoss)
		s.GetMachine(4).CrashProcess(sim.CrashPowerLoss)
		third := s.WipeDisks(3)[0]
		s.GetMachine(4).RestartFrom(original)
		s.GetMachine(1).StartProcess()
		s.RequireLossReported(sim.FirstKey)
		s.RequireValue(s.Store, sim.SecondKey, "acknowledged")
		s.GetMachine(3).RestartFrom(third)
	})
}
