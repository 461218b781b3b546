package membership

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// promotionDuration is 15 round trips of a script. Recovery and the promotion take about
// ten, with their syncs, and a leader's tick takes 50.
const promotionDuration = 30 * time.Millisecond

// maxQueueDelay is added if a recovery reply has queued behind the first appends of the backlog.
const maxQueueDelay = 100 * time.Millisecond

// waitForQueuedPromotions takes no time if node 1 or 2 has applied each promotion of node 3.
func waitForQueuedPromotions(s *sim.Script) (hasWaited bool) {
	deadline := s.Now + maxQueueDelay
	for id := uint64(1); s.GetMachine(1).Process.Node.GetRoute(id) != nil; id++ {
		isPromoted := func(m *sim.Machine) bool { return m.Process.Node.GetRoute(id).GetPartition().HasVoter(3) }
		for !slices.ContainsFunc(s.Machines[:2], isPromoted) {
			s.Require(s.Now < deadline, "node 3 is no voter of partition %d after %v", id, promotionDuration+maxQueueDelay)
			s.SleepFor(time.Millisecond)
			hasWaited = true
		}
	}
	return hasWaited
}

func requireNoSnapshots(s *sim.Script) {
	for _, m := range s.Machines {
		s.Require(m.Process == nil || s.GetMetric(m.ID, "snapshots_installed") == 0, "node %d installed a snapshot, expected none", m.ID)
	}
}

var absenceKeys = [][]byte{sim.FirstKey, sim.SplitKey, sim.SecondKey}

func pauseMachine(m *sim.Machine) (resume func()) {
	m.Process.IsPaused = true
	return m.Process.ResumeExecution
}

func splitTwice(s *sim.Script) {
	s.SplitPartition([]byte("c"))
	s.SplitPartition(sim.SplitKey)
}

// endAbsenceWithBacklog returns promotionDuration after the end of node 3's absence, with the filter that slows its catch-up.
func endAbsenceWithBacklog(s *sim.Script, startAbsence func(*sim.Machine) (endAbsence func()), runEvent func(*sim.Script)) *sim.Filter {
	endAbsence := startAbsence(s.GetMachine(3))
	s.WaitForVoterCount(1, 2)
	s.RunCatchUpLoad(time.Second)
	runEvent(s)
	s.TransferLeader(1, 1)
	for _, key := range absenceKeys {
		s.PutValue(key, "during the absence")
	}
	s.SleepFor(s.DrawDuration(0, time.Second))
	limit := s.LimitEntryRate(3, sim.CatchUpLogRate/2)
	endAbsence()
	s.SleepFor(promotionDuration)
	return limit
}

// Node 3 returns with a backlog that takes seconds, and another node crashes at once.
func TestPartitionsResumeAfterCrashRightAfterReturn(t *testing.T) {
	t.Parallel()
	absences := []struct {
		name         string
		startAbsence func(m *sim.Machine) (endAbsence func())
	}{
		{"restart", func(m *sim.Machine) func() {
			m.CrashProcess(sim.CrashKill)
			return m.StartProcess
		}},
		{"pause", pauseMachine},
	}
	events := []struct {
		name string
		run  func(s *sim.Script)
	}{
		{"no change", func(*sim.Script) {}},
		{"restarts of the voters", func(s *sim.Script) {
			for _, nodeID := range []uint64{1, 2} {
				stopGracefully(s, s.GetMachine(nodeID))
				s.GetMachine(nodeID).StartProcess()
				s.SleepFor(time.Second)
			}
		}},
		{"two splits", splitTwice},
	}
	var runCount, lateRunCount int
	for _, absence := range absences {
		for _, event := range events {
			for _, crashedID := range []uint64{1, 2} {
				t.Run(fmt.Sprintf("%s with %s, then node %d crashes", absence.name, event.name, crashedID), func(t *testing.T) {
					sim.RunScript(t, sim.NewCatchUpConfig(), func(s *sim.Script) {
						limit := endAbsenceWithBacklog(s, absence.startAbsence, event.run)
						if runCount++; waitForQueuedPromotions(s) {
							lateRunCount++
						}
						s.GetMachine(crashedID).CrashProcess(sim.CrashKill)
						for _, key := range absenceKeys {
							s.RequireValue(s.Store, key, "during the absence")
							s.PutValue(key, "after the crash")
						}
						requireNoSnapshots(s)
						s.Network.RemoveFilter(limit)
					})
				})
			}
		}
	}
	// maxQueueDelay alone would admit promotions that always wait for the tick of the leader.
	if maxLateRunCount := 1 + runCount/10; lateRunCount > maxLateRunCount {
		t.Errorf("the promotions took over %v in %d of %d runs, expected at most %d", promotionDuration, lateRunCount, runCount, maxLateRunCount)
	}
}

// A returning replica must be a voter after promotionDuration with every seed. Behind its backlog, about 2% of them missed that.
func TestPromotionDoesNotQueueBehindBacklog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		failure := sim.RunScriptSeed(*sim.FirstSeed+seed, sim.GetTraceWriter(), sim.NewCatchUpConfig(), func(s *sim.Script) {
			defer s.Network.RemoveFilter(endAbsenceWithBacklog(s, pauseMachine, splitTwice))
			s.Require(!waitForQueuedPromotions(s), "node 3 was no voter after %v", promotionDuration)
		}).Failure
		if failure != nil {
			t.Errorf("seed %d failed %v", *sim.FirstSeed+seed, failure)
		}
	}
}

func TestVoterBehindBlockedParentGivesReasonAndAllowsNoDrain(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.Settings.DeadTimeout = time.Hour
	sim.RunScript(t, config, func(s *sim.Script) {
		childID, cut := s.SplitWithoutNode1()
		detail := s.GetReplicaStatus(childID, 1).GetDetail()
		s.Require(strings.Contains(detail, "replica of partition 1 to catch up with its split"), "the detail is %q, expected it to name the parent", detail)
		lagging := s.GetReplicaStatus(childID, 2).LaggingVoters
		s.Require(slices.Equal(lagging, []uint64{1}), "the lagging voters are %v, expected [1]", lagging)
		s.Require(s.Admin.Drain(s.NewContext(), 2) != nil, "the drain of node 2 succeeded, expected a refusal")
		s.Network.RemoveFilter(cut)
		s.WaitUntilHealthy()
		requireNoSnapshots(s)
	})
}

// The replica is unmarked, so an old disk of another voter relies on its term.
func TestEmptyReplicaKeepsItsTermAcrossRestarts(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.Settings.CheckpointBytes, config.Settings.DeadTimeout = 1, time.Hour
	sim.RunScript(t, config, func(s *sim.Script) {
		childID, cut := s.SplitWithoutNode1()
		s.TransferLeader(childID, 3)
		s.SleepFor(time.Second)
		expected := s.GetReplicaStatus(childID, 1).GetLog().GetTerm()
		s.Require(expected == s.LocatePartition(childID).Term, "node 1 is in term %d, expected that of the leader", expected)
		isolation := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return p.To == 1 && message.PartitionId == childID
		})
		for range 2 {
			s.GetMachine(1).CrashProcess(sim.CrashPowerLoss)
			s.GetMachine(1).StartProcess()
			s.SleepFor(time.Second)
			s.PutValue(sim.SecondKey, "causes a checkpoint")
			s.SleepFor(time.Second)
			actual := s.GetReplicaStatus(childID, 1).GetLog().GetTerm()
			s.Require(actual == expected, "node 1 is in term %d after a restart, expected %d", actual, expected)
		}
		s.Network.RemoveFilter(isolation)
		s.Network.RemoveFilter(cut)
	})
}
