package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// wipeDisks restarts the nodes with empty disks, and returns their former ones.
func (s *script) wipeDisks(nodeIDs ...uint64) (originals []*diskImage) {
	for _, id := range nodeIDs {
		s.getMachine(id).crashProcess(crashKill)
	}
	for _, id := range nodeIDs {
		originals = append(originals, s.getMachine(id).restartFrom(newDiskImage()))
	}
	return originals
}

func (s *script) requireLossReported(key []byte) {
	s.sleepFor(settleDuration)
	store := s.control.connectClient(s.getClientConfig())
	value, _, err := store.Get(s.control.newTimeoutContext(3*time.Second), key)
	s.require(err != nil && strings.Contains(err.Error(), lossReason), "get %q returned %q, %v, expected an error that says %q", key, value, err, lossReason)
}

func (s *script) getReplicaStatus(partitionID, nodeID uint64) *api.ReplicaStatus {
	statuses, _ := s.getPartitionStatuses(nodeID) // A node that does not answer has no status.
	return statuses[partitionID][nodeID]
}

func (s *script) waitForSnapshot(partitionID, nodeID uint64) {
	s.waitUntil("a snapshot is installed", func() error {
		if s.getReplicaStatus(partitionID, nodeID).GetAppliedIndex() == 0 {
			return fmt.Errorf("node %d has no state of partition %d", nodeID, partitionID)
		}
		return nil
	})
}

// dropPeerMessages loses the selected messages between nodes.
func (s *script) dropPeerMessages(isSelected func(p *packet, message *peerpb.PeerMessage) bool) *filter {
	return s.network.addFilter(false, func(p *packet) bool {
		message, _ := p.message.(*peerpb.PeerMessage)
		return message != nil && isSelected(p, message)
	})
}

// commitPair writes both keys in one transaction, whose home is the partition of homeKey.
func (s *script) commitPair(homeKey, otherKey []byte, value string) client.TransactionID {
	txn := s.store.Begin()
	err := errors.Join(txn.Put(s.newContext(), homeKey, []byte(value)), txn.Put(s.newContext(), otherKey, []byte(value)), txn.Commit(s.newContext()))
	s.requireSuccess("commit", err)
	return txn.ID()
}

func TestTwoWipedDisksStopPartitionUntilOneIsBack(t *testing.T) {
	// Each absence of node 1 returns a function that ends it.
	kill := func(duration time.Duration) func(*script) func() {
		return func(s *script) func() {
			s.getMachine(1).crashProcess(crashKill)
			s.sleepFor(duration)
			return s.getMachine(1).startProcess
		}
	}
	absences := map[string]func(*script) func(){
		"none":               func(*script) func() { return func() {} },
		"killed":             kill(0),
		"killed and demoted": kill(settleDuration),
		"paused leader": func(s *script) func() {
			s.getMachine(1).process.isPaused = true
			return s.getMachine(1).process.resumeExecution
		},
	}
	for name, startAbsence := range absences {
		t.Run(name, func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				endAbsence := startAbsence(s)
				s.putValue(firstKey, "acknowledged")
				originals := s.wipeDisks(2, 3)
				endAbsence()
				s.requireLossReported(firstKey)
				s.getMachine(3).restartFrom(originals[1])
				s.requireValue(s.store, firstKey, "acknowledged")
			})
		})
	}
}

// The client asks the replicas in turn, so the stopped node is often the last one.
func TestStoppedNodeDoesNotHideLossFromClient(t *testing.T) {
	config := newScriptConfig()
	config.settings.DeadTimeout = time.Hour
	runScript(t, config, func(s *script) {
		original := s.wipeDisks(2, 3)[1]
		s.requireLossReported(firstKey)
		s.getMachine(2).crashProcess(crashKill)
		for timeout := 200 * time.Millisecond; timeout < 3*time.Second; timeout += 200 * time.Millisecond {
			_, _, err := s.store.Get(s.control.newTimeoutContext(timeout), firstKey)
			s.require(err != nil && strings.Contains(err.Error(), lossReason), "a get with timeout %s returned %v, expected an error that says %q", timeout, err, lossReason)
		}
		s.getMachine(2).startProcess()
		s.getMachine(3).restartFrom(original)
	})
}

// Node 2 installs a snapshot that precedes the commit, and never receives the rest.
func TestMarkOutlastsSnapshotCheckpointAndRestart(t *testing.T) {
	config := newScriptConfig()
	config.settings.CheckpointBytes, config.settings.DeadTimeout = 1, time.Hour
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restart ", restarts), func(t *testing.T) {
			runScript(t, config, func(s *script) {
				s.transferLeader(1, 3)
				// Only the leader logs the entry. Node 2 gets no append while it has state.
				cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
					hasState := slices.Contains(storage.ListPartitionIDs(s.getMachine(p.to).image.engine), 1)
					return message.PartitionId == 1 && p.from == 3 && len(message.GetRaft().GetEntries()) > 0 && hasState
				})
				s.control.startTask(func() error { return s.store.Put(s.control.newTimeoutContext(time.Second), firstKey, []byte("logged")) })
				s.sleepFor(100 * time.Millisecond)
				s.wipeDisks(2)
				s.waitForSnapshot(1, 2)
				s.sleepFor(time.Second)
				original := s.wipeDisks(3)[0]
				if restarts {
					s.getMachine(2).crashProcess(crashPowerLoss)
					s.getMachine(2).startProcess()
				}
				s.network.removeFilter(cut)
				s.requireLossReported(firstKey)
				s.getMachine(3).restartFrom(original)
			})
		})
	}
}

func TestTwoRolledBackFollowersAreMarked(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		images := []*diskImage{s.getMachine(2).image.drawCrashImage(s.scheduler), s.getMachine(3).image.drawCrashImage(s.scheduler)}
		s.transferLeader(2, 1)
		s.transferLeader(api.MetadataPartitionID, 1)
		s.putValue(firstKey, "acknowledged")
		s.sleepFor(time.Second)
		// Both have restarted once, so that node 1 knows their logs beyond its own term.
		for _, id := range []uint64{2, 3} {
			s.getMachine(id).crashProcess(crashKill)
			s.getMachine(id).startProcess()
			s.waitUntilHealthy()
		}
		// No reply may reach them before both know of their rollback.
		cut := s.dropPeerMessages(func(p *packet, _ *peerpb.PeerMessage) bool { return p.connects([]uint64{2, 3}, []uint64{2, 3}) })
		s.getMachine(3).crashProcess(crashKill)
		s.getMachine(2).restartFrom(images[0])
		original := s.getMachine(3).restartFrom(images[1])
		s.sleepFor(time.Second)
		s.network.removeFilter(cut)
		s.requireLossReported(firstKey)
		s.getMachine(3).restartFrom(original)
		s.requireValue(s.store, firstKey, "acknowledged")
	})
}

func TestWipedDiskBesideChildThatMissedSplitStaysAvailable(t *testing.T) {
	config := newScriptConfig()
	config.settings.ReplicaLogBytes, config.settings.DeadTimeout = 200, time.Hour
	config.settings.RetainedLogBytes = 0
	for _, hasParentSnapshot := range []bool{false, true} {
		t.Run(fmt.Sprint("parent has a snapshot ", hasParentSnapshot), func(t *testing.T) {
			runScript(t, config, func(s *script) {
				childKey, isParentCut := []byte("d"), true
				// Node 3 gets no data of the child, and for now none of the parent.
				cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
					isData := message.GetSnapshotOffer() != nil || len(message.GetRaft().GetEntries()) > 0
					return p.to == 3 && isData && (message.PartitionId == 3 || message.PartitionId == 1 && isParentCut)
				})
				_, err := s.admin.SplitPartition(s.newContext(), childKey)
				s.requireSuccess("split", err)
				s.putValue(childKey, "acknowledged")
				for range 20 {
					s.putValue(firstKey, "fills the log")
				}
				if hasParentSnapshot {
					isParentCut = false
					s.waitForMetric("snapshots_installed")
					s.getMachine(3).crashProcess(crashPowerLoss)
					s.getMachine(3).startProcess()
					s.sleepFor(time.Second)
				}
				s.wipeDisks(2)
				s.sleepFor(time.Second)
				s.requireValue(s.store, childKey, "acknowledged")
				s.network.removeFilter(cut)
			})
		})
	}
}

// The leader has the split in its log, and needs the wiped voter to commit anything. That
// voter has heard of the child, whose range the leader's snapshot still covers.
func TestWipedVoterAcceptsSnapshotFromBeforeKnownSplit(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.putValue(firstKey, "acknowledged")
		s.getMachine(3).crashProcess(crashKill)
		s.sleepFor(settleDuration)
		s.transferLeader(1, 2)
		// Node 1 receives the split, but not the commit index.
		cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
			return message.PartitionId == 1 && p.from == 2 && len(message.GetRaft().GetEntries()) == 0
		})
		_, _ = s.admin.SplitPartition(s.control.newTimeoutContext(time.Second), []byte("d")) // The child has no quorum yet.
		s.wipeDisks(2)
		s.sleepFor(time.Second)
		s.network.removeFilter(cut)
		s.requireValue(s.store, firstKey, "acknowledged")
	})
}

func TestWipedDiskBesideTargetOfMoveStaysAvailable(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount, config.splitKeys = 4, []string{"m"}
	runScript(t, config, func(s *script) {
		s.putValue(firstKey, "acknowledged")
		cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
			return p.to == 4 && message.GetSnapshotOffer() != nil
		})
		_, err := s.admin.MoveReplica(s.newContext(), 1, 3, 4)
		s.requireSuccess("move", err)
		s.wipeDisks(2)
		s.waitForSnapshot(1, 2)
		s.putValue(firstKey, "later")
		s.network.removeFilter(cut)
	})
}

// An empty voter would be a second marked one as soon as any disk is wiped.
func TestDelayedAcknowledgementOfRemovedReplicaPromotesNoEmptyOne(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount = 4
	runScript(t, config, func(s *script) {
		delay := s.network.addFilter(true, func(p *packet) bool {
			message, _ := p.message.(*peerpb.PeerMessage)
			return p.from == 3 && message.GetPartitionId() == 1 && message.GetRaft() != nil && !message.GetRaft().Marked
		})
		s.putValue(firstKey, "acknowledged")
		_, err := s.admin.MoveReplica(s.newContext(), 1, 3, 4)
		s.requireSuccess("move", err)
		_, err = s.admin.WaitForMove(s.newContext(), 1, 3, 4)
		s.requireSuccess("wait for the move", err)
		s.sleepFor(time.Second)
		cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
			return message.PartitionId == 1 && (p.to == 3 || p.from == 3 && message.GetRaft() == nil)
		})
		_, err = s.admin.MoveReplica(s.newContext(), 1, 4, 3)
		s.requireSuccess("move back", err)
		s.network.removeFilter(delay)
		s.sleepFor(time.Second)
		partition := s.locatePartition(1).Partition
		s.require(!partition.HasVoter(3), "the voters are %v, expected node 3 to be a learner", partition.Voters)
		s.network.removeFilter(cut)
	})
}

// runDisjointScript runs body on a cluster with a partition on nodes 1 to 3, and one on nodes 4 to 6.
func runDisjointScript(t *testing.T, body func(s *script)) {
	t.Helper()
	for seed := *firstSeed; seed < *firstSeed+min(*seedCount, scriptSeedCount); seed++ {
		actual := runScenario(seed, getTraceWriter(), func(c *cluster) {
			config := newScriptConfig()
			config.nodeCount = 6
			c.startNodes(config)
			s := &script{c, c.control.connectClient(c.getClientConfig()), c.control.connectAdmin()}
			first, second := s.locatePartition(1).Partition.Voters, s.locatePartition(2).Partition.Voters
			s.require(slices.Equal(slices.Concat(first, second), []uint64{1, 2, 3, 4, 5, 6}), "the voters are %v and %v, expected 1 to 3 and 4 to 6", first, second)
			body(s)
			c.waitUntilConverged()
		})
		if actual.failure != nil {
			t.Fatalf("seed %d failed %v", seed, actual.failure)
		}
	}
}

func (s *script) requireReported(plan *admin.RecoveryPlan, id client.TransactionID, expectedState string) {
	transactions := plan.ListTransactions()
	s.require(len(transactions) == 1, "%d transactions are reported, expected 1", len(transactions))
	actual := transactions[0]
	s.require(actual.ID == id && actual.States[2] == expectedState, "the report has %+v, expected %s as %s on partition 2", *actual, id, expectedState)
}

func TestAcceptedLossReportsHalfOfCommittedTransaction(t *testing.T) {
	for _, wipedIDs := range [][]uint64{{2, 3}, {1, 2, 3}} {
		t.Run(fmt.Sprint("wiped ", wipedIDs), func(t *testing.T) {
			runDisjointScript(t, func(s *script) {
				s.putValue(firstKey, "old")
				s.sleepFor(time.Second)
				s.getMachine(1).crashProcess(crashKill)
				id := s.commitPair(firstKey, secondKey, "new")
				s.sleepFor(time.Second)
				s.wipeDisks(wipedIDs...)
				s.getMachine(1).startProcess()
				s.requireLossReported(firstKey)
				s.requireValue(s.store, secondKey, "new")

				plan := s.recoverPartitions()
				s.requireReported(plan, id, "committed")
				s.requireStatus(id, client.StatusExpired)
				expected := "old"
				if len(wipedIDs) == api.ReplicaCount {
					expected = ""
				}
				s.requireValue(s.store, firstKey, expected)
				s.commitPair(firstKey, secondKey, "resumed")
				_, err := s.admin.SplitPartition(s.newContext(), []byte("d"))
				s.requireSuccess("split, which needs the metadata partition", err)
			})
		})
	}
}

// Node 4 has missed the transaction, and is the only replica of partition 2 that runs.
func TestLossIsRefusedWhileUndeclaredNodeIsDown(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		s.getMachine(1).crashProcess(crashKill)
		s.getMachine(4).crashProcess(crashKill)
		id := s.commitPair(firstKey, secondKey, "new")
		s.sleepFor(time.Second)
		s.getMachine(5).crashProcess(crashKill)
		s.getMachine(6).crashProcess(crashKill)
		s.wipeDisks(2, 3)
		s.getMachine(1).startProcess()
		s.getMachine(4).startProcess()
		s.requireLossReported(firstKey)
		_, err := s.admin.PlanRecovery(s.newContext(), nil)
		s.require(err != nil && strings.Contains(err.Error(), "nodes [5 6] do not answer"), "the plan returned %v, expected a refusal", err)
		s.getMachine(5).startProcess()
		s.getMachine(6).startProcess()
		s.sleepFor(time.Second)
		s.requireReported(s.recoverPartitions(), id, "committed")
	})
}

// The only surviving record is a prepare that node 5 has logged, but not applied.
func TestAcceptedLossReportsUnappliedRecordOfLeaderlessPartition(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		s.transferLeader(2, 6)
		s.getMachine(1).crashProcess(crashKill)
		s.getMachine(4).crashProcess(crashKill)
		s.requireValue(s.store, firstKey, "")
		cut := s.dropFinishes()
		id := s.commitPair(firstKey, secondKey, "new")
		s.getMachine(6).crashProcess(crashKill)
		s.getMachine(5).crashProcess(crashKill)
		s.wipeDisks(2, 3)
		s.network.removeFilter(cut)
		for _, nodeID := range []uint64{1, 4, 5} {
			s.getMachine(nodeID).startProcess()
		}
		s.requireLossReported(firstKey)
		s.requireReported(s.recoverPartitions(6), id, "prepared")
		s.getMachine(6).restartFrom(newDiskImage())
	})
}

// The record is in the parent, which is intact, and names no other partition.
func TestAcceptedLossReportsTransactionFromBeforeSplit(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		childKey := []byte("z")
		id := s.commitPair(secondKey, childKey, "old")
		child, err := s.admin.SplitPartition(s.newContext(), childKey)
		s.requireSuccess("split", err)
		for from := uint64(4); from <= 6; from++ {
			_, err = s.admin.MoveReplica(s.newContext(), child.Partition.Id, from, from-3)
			s.requireSuccess("move", err)
			_, err = s.admin.WaitForMove(s.newContext(), child.Partition.Id, from, from-3)
			s.requireSuccess("wait for the move", err)
		}
		s.sleepFor(time.Second)
		s.wipeDisks(1, 2, 3)
		s.requireLossReported(childKey)
		s.requireReported(s.recoverPartitions(), id, "unknown")
		s.requireValue(s.store, secondKey, "old")
		s.requireValue(s.store, childKey, "")
	})
}

func TestAcceptedLossDiscardsPreparedHalfWithoutClaimingAbort(t *testing.T) {
	for name, keys := range map[string][2][]byte{"lost home": {firstKey, secondKey}, "intact home": {secondKey, firstKey}} {
		t.Run(name, func(t *testing.T) {
			runDisjointScript(t, func(s *script) {
				s.getMachine(1).crashProcess(crashKill)
				s.requireValue(s.store, firstKey, "")
				cut := s.dropFinishes()
				id := s.commitPair(keys[0], keys[1], "acknowledged")
				s.wipeDisks(2, 3)
				s.network.removeFilter(cut)
				s.getMachine(1).startProcess()
				s.requireLossReported(firstKey)

				s.requireReported(s.recoverPartitions(), id, "prepared")
				s.requireValue(s.store, secondKey, "")
				s.requireValue(s.store, firstKey, "")
				s.requireStatus(id, client.StatusExpired)
			})
		})
	}
}

func TestAcceptedLossKeepsRowsOfSplitThatSurvivorMissed(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		childKey := []byte("d")
		s.putValue(childKey, "old")
		s.sleepFor(time.Second)
		s.getMachine(1).crashProcess(crashKill)
		_, err := s.admin.SplitPartition(s.newContext(), childKey)
		s.requireSuccess("split", err)
		s.putValue(childKey, "new")
		s.sleepFor(time.Second)
		s.wipeDisks(2, 3)
		s.getMachine(1).startProcess()
		s.requireLossReported(firstKey)
		s.recoverPartitions()
		s.requireValue(s.store, childKey, "old")
	})
}

// Node 1 learns the parent's new range from a recovery reply, and never hears of the child.
func TestAcceptedLossCoversRangeOfUnknownChild(t *testing.T) {
	config := newScriptConfig()
	config.settings.DeadTimeout = time.Hour
	runScript(t, config, func(s *script) {
		childKey := []byte("d")
		s.putValue(childKey, "old")
		s.sleepFor(time.Second)
		s.getMachine(1).crashProcess(crashKill)
		_, err := s.admin.SplitPartition(s.newContext(), childKey)
		s.requireSuccess("split", err)
		cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
			return p.to == 1 && message.GetPing() == nil && (message.GetRecoveryReply() == nil || message.PartitionId != 1)
		})
		s.getMachine(1).startProcess()
		s.sleepFor(time.Second)
		s.wipeDisks(2, 3)
		s.sleepFor(time.Second)
		s.network.removeFilter(cut)
		s.requireLossReported(firstKey)
		plan := s.recoverPartitions()
		s.require(plan.Partitions[1].Partition.Generation == 0, "the plan's second partition is %v, expected a new one", plan.Partitions[1].Partition)
		s.requireValue(s.control.connectClient(s.getClientConfig()), childKey, "old")
	})
}

func TestWipedSoleVoterDoesNotRestartEmpty(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount = 1
	runScript(t, config, func(s *script) {
		s.putValue(firstKey, "acknowledged")
		s.joinNode()
		s.restartFounderWithJoin()
		s.waitUntilHealthy()
		s.sleepFor(time.Second)
		original := s.wipeDisks(1)[0]
		s.requireLossReported(firstKey)
		s.getMachine(1).restartFrom(original)
		s.requireValue(s.store, firstKey, "acknowledged")
	})
}

func TestOperatorEndsWaitForLostVoterWithoutLoss(t *testing.T) {
	// Each event leaves node 1 down, and partition 1 without a leader.
	events := map[string]func(*script){
		"restart of all nodes": func(s *script) {
			s.putValue(firstKey, "acknowledged")
			for _, m := range s.machines {
				m.crashProcess(crashPowerLoss)
			}
			s.getMachine(2).startProcess()
			s.getMachine(3).startProcess()
		},
		"one of two voters": func(s *script) {
			s.getMachine(3).crashProcess(crashKill)
			s.sleepFor(settleDuration)
			s.putValue(firstKey, "acknowledged")
			s.getMachine(1).crashProcess(crashKill)
			s.getMachine(2).crashProcess(crashKill)
			s.getMachine(2).startProcess()
			s.getMachine(3).startProcess()
		},
	}
	for name, event := range events {
		t.Run(name, func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				event(s)
				s.sleepFor(settleDuration)
				detail := s.getReplicaStatus(1, 2).GetDetail()
				s.require(strings.Contains(detail, "partition recover --lost-nodes 1"), "the detail is %q, expected it to name the command", detail)
				_, err := s.admin.PlanRecovery(s.newContext(), []uint64{2})
				s.require(err != nil && strings.Contains(err.Error(), "not lost"), "a plan without running node 2 returned %v, expected a refusal", err)
				s.require(!s.recoverPartitions(1).HasLoss(), "the plan has a loss, expected none")
				s.requireValue(s.store, firstKey, "acknowledged")
				s.putValue(firstKey, "later")
				// The node returns after all, with its old disk.
				s.getMachine(1).startProcess()
				s.waitUntilHealthy()
				s.transferLeader(1, 1)
				s.requireValue(s.store, firstKey, "later")
			})
		})
	}
}
