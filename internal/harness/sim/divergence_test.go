package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// divergenceSeedCount keeps these scripts, which outlast several dead timeouts, cheap.
const divergenceSeedCount = 2

// commitAfterCopies copies the disks of nodes 2 and 3 while they are the only voters, and
// then commits on all three nodes.
func (s *script) commitAfterCopies() (restoreCopies func()) {
	s.putValue(firstKey, "old")
	s.demoteFirstNode()
	images := []*diskImage{s.copyDisk(2), s.copyDisk(3)}
	// After this restart, the lost commit has the term that the copies will elect.
	s.getMachine(2).restartFrom(s.copyDisk(2))
	s.getMachine(3).restartFrom(s.copyDisk(3))
	s.getMachine(1).startProcess()
	s.waitUntilHealthy()
	s.putValue(firstKey, "acknowledged")
	s.sleepFor(2 * time.Second)
	return func() {
		// The copies have forgotten the later terms, so the observer must allow their reuse.
		s.network.addFilter(false, func(*packet) bool {
			clear(s.leaders)
			return false
		})
		s.getMachine(2).restartFrom(images[0])
		s.getMachine(3).restartFrom(images[1])
	}
}

// delayGossip lets nodeID send only recovery replies for half a second.
func (s *script) delayGossip(nodeID uint64) {
	endTime := s.now + 500*time.Millisecond
	s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
		return p.from == nodeID && s.now < endTime && message.GetRecoveryReply() == nil
	})
}

func (s *script) acceptReportedLoss() {
	s.requireLossReported(firstKey)
	s.require(s.recoverPartitions().HasLoss(), "the plan has no loss, expected one")
}

func TestTwoOldDisksAskRunningLearner(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), divergenceSeedCount, func(s *script) {
		restoreCopies := s.commitAfterCopies()
		s.transferLeader(1, 2)
		s.delayGossip(1)
		restoreCopies()
		value, _, err := s.store.Get(s.control.newTimeoutContext(3*time.Second), firstKey)
		s.require(err != nil, "get returned %q, expected an error", value)
		s.acceptReportedLoss()
		s.requireValue(s.store, firstKey, "acknowledged")
	})
}

func TestReturningReplicaReportsDivergence(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		for _, commitCount := range []int{0, 20} {
			t.Run(fmt.Sprintf("paused %v with %d commits", isPaused, commitCount), func(t *testing.T) {
				runScriptSeeds(t, newScriptConfig(), divergenceSeedCount, func(s *script) {
					restoreCopies, absent := s.commitAfterCopies(), s.getMachine(1)
					endAbsence := absent.startProcess
					if isPaused {
						absent.process.isPaused, endAbsence = true, absent.process.resumeExecution
					} else {
						absent.crashProcess(crashKill)
					}
					restoreCopies()
					s.sleepFor(2 * time.Second)
					for range commitCount {
						s.putValue([]byte("b"), "diverged")
					}
					endAbsence()
					s.requireLossReported(firstKey)
					// The report outlasts a restart without the node that had the evidence.
					for _, m := range s.machines {
						m.crashProcess(crashPowerLoss)
					}
					s.getMachine(2).startProcess()
					s.getMachine(3).startProcess()
					s.requireLossReported(firstKey)
					absent.startProcess()
					s.acceptReportedLoss()
					if commitCount == 0 {
						s.requireValue(s.store, firstKey, "acknowledged")
					}
				})
			})
		}
	}
}

func TestOldDiskFromBeforeMoveIsReported(t *testing.T) {
	for _, isTargetRunning := range []bool{true, false} {
		t.Run(fmt.Sprint("target running ", isTargetRunning), func(t *testing.T) {
			config := newScriptConfig()
			config.nodeCount = 4
			runSeedScript(t, config, func(s *script) {
				s.putValue(firstKey, "old")
				s.demoteFirstNode()
				image := s.copyDisk(2)
				s.completeMove(1, 1, 4)
				s.putValue(firstKey, "acknowledged")
				s.sleepFor(2 * time.Second)
				if !isTargetRunning {
					s.getMachine(4).crashProcess(crashKill)
				}
				s.delayGossip(4)
				s.wipeDisks(3)
				s.getMachine(2).restartFrom(image)
				s.getMachine(1).startProcess()
				value, _, err := s.store.Get(s.control.newTimeoutContext(3*time.Second), firstKey)
				s.require(err != nil || !isTargetRunning, "get returned %q, expected an error", value)
				s.sleepFor(time.Second)
				s.getMachine(4).startProcess()
				s.acceptReportedLoss()
			})
		})
	}
}
