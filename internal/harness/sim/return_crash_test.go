package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// promotionDuration is 15 round trips of a script. Recovery and the promotion take about
// ten, with their syncs, and a leader's tick takes 50.
const promotionDuration = 30 * time.Millisecond

// splitKey is in partition 1 until it is split there.
var splitKey = []byte("d")

func (s *script) splitPartition(key []byte) (childID uint64) {
	child, err := s.admin.SplitPartition(s.newContext(), key)
	s.requireSuccess("split", err)
	return child.Partition.Id
}

func (s *script) requireNoSnapshots() {
	for _, m := range s.machines {
		s.require(m.process == nil || s.getMetric(m.id, "snapshots_installed") == 0, "node %d installed a snapshot, expected none", m.id)
	}
}

// Node 3 returns with a backlog that takes seconds, and another node crashes at once.
func TestPartitionsResumeAfterCrashRightAfterReturn(t *testing.T) {
	absences := []struct {
		name         string
		startAbsence func(m *machine) (endAbsence func())
	}{
		{"restart", func(m *machine) func() {
			m.crashProcess(crashKill)
			return m.startProcess
		}},
		{"pause", func(m *machine) func() {
			m.process.isPaused = true
			return m.process.resumeExecution
		}},
	}
	events := []struct {
		name string
		run  func(s *script)
	}{
		{"no change", func(*script) {}},
		{"restarts of the voters", func(s *script) {
			for _, nodeID := range []uint64{1, 2} {
				s.stopGracefully(s.getMachine(nodeID))
				s.getMachine(nodeID).startProcess()
				s.sleepFor(time.Second)
			}
		}},
		{"two splits", func(s *script) {
			s.splitPartition([]byte("c"))
			s.splitPartition(splitKey)
		}},
	}
	for _, absence := range absences {
		for _, event := range events {
			for _, crashedID := range []uint64{1, 2} {
				t.Run(fmt.Sprintf("%s with %s, then node %d crashes", absence.name, event.name, crashedID), func(t *testing.T) {
					runScript(t, newCatchUpConfig(), func(s *script) {
						endAbsence := absence.startAbsence(s.getMachine(3))
						s.waitForVoterCount(1, 2)
						s.runCatchUpLoad(time.Second)
						event.run(s)
						s.transferLeader(1, 1)
						keys := [][]byte{firstKey, splitKey, secondKey}
						for _, key := range keys {
							s.putValue(key, "during the absence")
						}
						s.sleepFor(s.drawDuration(0, time.Second))
						limit := s.limitEntryRate(3, catchUpLogRate/2)
						endAbsence()
						s.sleepFor(promotionDuration)
						s.getMachine(crashedID).crashProcess(crashKill)
						for _, key := range keys {
							s.requireValue(s.store, key, "during the absence")
							s.putValue(key, "after the crash")
						}
						s.requireNoSnapshots()
						s.network.removeFilter(limit)
					})
				})
			}
		}
	}
}

// splitWithoutNode1 keeps the split of partition 1 from node 1, until cut is removed.
func (s *script) splitWithoutNode1() (childID uint64, cut *filter) {
	s.transferLeader(1, 2)
	s.getMachine(1).crashProcess(crashKill)
	childID = s.splitPartition(splitKey)
	s.putValue(splitKey, "acknowledged")
	cut = s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
		return p.to == 1 && message.PartitionId == 1 && len(message.GetRaft().GetEntries()) > 0
	})
	s.getMachine(1).startProcess()
	s.sleepFor(settleDuration)
	return childID, cut
}

func TestVoterBehindBlockedParentGivesReasonAndAllowsNoDrain(t *testing.T) {
	config := newScriptConfig()
	config.settings.DeadTimeout = time.Hour
	runScript(t, config, func(s *script) {
		childID, cut := s.splitWithoutNode1()
		detail := s.getReplicaStatus(childID, 1).GetDetail()
		s.require(strings.Contains(detail, "replica of partition 1 to catch up with its split"), "the detail is %q, expected it to name the parent", detail)
		lagging := s.getReplicaStatus(childID, 2).LaggingVoters
		s.require(slices.Equal(lagging, []uint64{1}), "the lagging voters are %v, expected [1]", lagging)
		s.require(s.admin.Drain(s.newContext(), 2) != nil, "the drain of node 2 succeeded, expected a refusal")
		s.network.removeFilter(cut)
		s.waitUntilHealthy()
		s.requireNoSnapshots()
	})
}

// The replica is unmarked, so an old disk of another voter relies on its term.
func TestEmptyReplicaKeepsItsTermAcrossRestarts(t *testing.T) {
	config := newScriptConfig()
	config.settings.CheckpointBytes, config.settings.DeadTimeout = 1, time.Hour
	runScript(t, config, func(s *script) {
		childID, cut := s.splitWithoutNode1()
		s.transferLeader(childID, 3)
		s.sleepFor(time.Second)
		expected := s.getReplicaStatus(childID, 1).GetLog().GetTerm()
		s.require(expected == s.locatePartition(childID).Term, "node 1 is in term %d, expected that of the leader", expected)
		isolation := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool { return p.to == 1 && message.PartitionId == childID })
		for range 2 {
			s.getMachine(1).crashProcess(crashPowerLoss)
			s.getMachine(1).startProcess()
			s.sleepFor(time.Second)
			s.putValue(secondKey, "causes a checkpoint")
			s.sleepFor(time.Second)
			actual := s.getReplicaStatus(childID, 1).GetLog().GetTerm()
			s.require(actual == expected, "node 1 is in term %d after a restart, expected %d", actual, expected)
		}
		s.network.removeFilter(isolation)
		s.network.removeFilter(cut)
	})
}
