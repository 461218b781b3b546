package recovery

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// divergenceSeedCount keeps these scripts, which outlast several dead timeouts, cheap.
const divergenceSeedCount = 2

// commitAfterCopies copies the disks of nodes 2 and 3 while they are the only voters, and
// then commits on all three nodes.
func commitAfterCopies(s *sim.Script) (restoreCopies func()) {
	s.PutValue(sim.FirstKey, "old")
	demoteFirstNode(s)
	images := []*sim.DiskImage{s.CopyDisk(2), s.CopyDisk(3)}
	// After this restart, the lost commit has the term that the copies will elect.
	s.GetMachine(2).RestartFrom(s.CopyDisk(2))
	s.GetMachine(3).RestartFrom(s.CopyDisk(3))
	s.GetMachine(1).StartProcess()
	s.WaitUntilHealthy()
	s.PutValue(sim.FirstKey, "acknowledged")
	s.SleepFor(2 * time.Second)
	return func() {
		// The copies have forgotten the later terms, so the observer must allow their reuse.
		s.Network.AddFilter(false, func(*sim.Packet) bool {
			clear(s.Leaders)
			return false
		})
		s.GetMachine(2).RestartFrom(images[0])
		s.GetMachine(3).RestartFrom(images[1])
	}
}

// delayGossip lets nodeID send only recovery replies for half a second.
func delayGossip(s *sim.Script, nodeID uint64) {
	endTime := s.Now + 500*time.Millisecond
	s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
		return p.From == nodeID && s.Now < endTime && message.GetRecoveryReply() == nil
	})
}

func TestTwoOldDisksAskRunningLearner(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), divergenceSeedCount, func(s *sim.Script) {
		restoreCopies := commitAfterCopies(s)
		s.TransferLeader(1, 2)
		delayGossip(s, 1)
		restoreCopies()
		value, _, err := s.Store.Get(s.Control.NewTimeoutContext(3*time.Second), sim.FirstKey)
		s.Require(err != nil, "get returned %q, expected an error", value)
		s.AcceptReportedLoss()
		s.RequireValue(s.Store, sim.FirstKey, "acknowledged")
	})
}

func TestReturningReplicaReportsDivergence(t *testing.T) {
	t.Parallel()
	for _, isPaused := range []bool{false, true} {
		for _, commitCount := range []int{0, 20} {
			t.Run(fmt.Sprintf("paused %v with %d commits", isPaused, commitCount), func(t *testing.T) {
				sim.RunScriptSeeds(t, sim.NewScriptConfig(), divergenceSeedCount, func(s *sim.Script) {
					restoreCopies, absent := commitAfterCopies(s), s.GetMachine(1)
					endAbsence := absent.StartProcess
					if isPaused {
						absent.Process.IsPaused, endAbsence = true, absent.Process.ResumeExecution
					} else {
						absent.CrashProcess(sim.CrashKill)
					}
					restoreCopies()
					s.SleepFor(2 * time.Second)
					for range commitCount {
						s.PutValue([]byte("b"), "diverged")
					}
					endAbsence()
					s.RequireLossReported(sim.FirstKey)
					// The report outlasts a restart without the node that had the evidence.
					for _, m := range s.Machines {
						m.CrashProcess(sim.CrashPowerLoss)
					}
					s.GetMachine(2).StartProcess()
					s.GetMachine(3).StartProcess()
					s.RequireLossReported(sim.FirstKey)
					absent.StartProcess()
					s.AcceptReportedLoss()
					if commitCount == 0 {
						s.RequireValue(s.Store, sim.FirstKey, "acknowledged")
					}
				})
			})
		}
	}
}

func TestOldDiskFromBeforeMoveIsReported(t *testing.T) {
	t.Parallel()
	for _, isTargetRunning := range []bool{true, false} {
		t.Run(fmt.Sprint("target running ", isTargetRunning), func(t *testing.T) {
			config := sim.NewScriptConfig()
			config.NodeCount = 4
			runSeedScript(t, config, func(s *sim.Script) {
				s.PutValue(sim.FirstKey, "old")
				demoteFirstNode(s)
				image := s.CopyDisk(2)
				s.CompleteMove(1, 1, 4)
				s.PutValue(sim.FirstKey, "acknowledged")
				s.SleepFor(2 * time.Second)
				if !isTargetRunning {
					s.GetMachine(4).CrashProcess(sim.CrashKill)
				}
				delayGossip(s, 4)
				s.WipeDisks(3)
				s.GetMachine(2).RestartFrom(image)
				s.GetMachine(1).StartProcess()
				value, _, err := s.Store.Get(s.Control.NewTimeoutContext(3*time.Second), sim.FirstKey)
				s.Require(err != nil || !isTargetRunning, "get returned %q, expected an error", value)
				s.SleepFor(time.Second)
				s.GetMachine(4).StartProcess()
				s.AcceptReportedLoss()
			})
		})
	}
}
