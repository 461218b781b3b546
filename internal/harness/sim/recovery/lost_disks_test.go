package recovery

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

func waitForSnapshot(s *sim.Script, partitionID, nodeID uint64) {
	s.WaitUntil("a snapshot is installed", func() error {
		if s.GetReplicaStatus(partitionID, nodeID).GetAppliedIndex() == 0 {
			return fmt.Errorf("node %d has no state of partition %d", nodeID, partitionID)
		}
		return nil
	})
}

func TestTwoWipedDisksStopPartitionUntilOneIsBack(t *testing.T) {
	t.Parallel()
	// Each absence of node 1 returns a function that ends it.
	kill := func(duration time.Duration) func(*sim.Script) func() {
		return func(s *sim.Script) func() {
			s.GetMachine(1).CrashProcess(sim.CrashKill)
			s.SleepFor(duration)
			return s.GetMachine(1).StartProcess
		}
	}
	absences := map[string]func(*sim.Script) func(){
		"none":               func(*sim.Script) func() { return func() {} },
		"killed":             kill(0),
		"killed and demoted": kill(sim.SettleDuration),
		"paused leader": func(s *sim.Script) func() {
			s.GetMachine(1).Process.IsPaused = true
			return s.GetMachine(1).Process.ResumeExecution
		},
	}
	for name, startAbsence := range absences {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				endAbsence := startAbsence(s)
				s.PutValue(sim.FirstKey, "acknowledged")
				originals := s.WipeDisks(2, 3)
				endAbsence()
				s.RequireLossReported(sim.FirstKey)
				s.GetMachine(3).RestartFrom(originals[1])
				s.RequireValue(s.Store, sim.FirstKey, "acknowledged")
			})
		})
	}
}

// The client asks the replicas in turn, so the stopped node is often the last one.
func TestStoppedNodeDoesNotHideLossFromClient(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.Settings.DeadTimeout = time.Hour
	sim.RunScript(t, config, func(s *sim.Script) {
		original := s.WipeDisks(2, 3)[1]
		s.RequireLossReported(sim.FirstKey)
		s.GetMachine(2).CrashProcess(sim.CrashKill)
		for timeout := 200 * time.Millisecond; timeout < 3*time.Second; timeout += 200 * time.Millisecond {
			_, _, err := s.Store.Get(s.Control.NewTimeoutContext(timeout), sim.FirstKey)
			s.Require(err != nil && strings.Contains(err.Error(), sim.LossReason), "a get with timeout %s returned %v, expected an error that says %q", timeout, err, sim.LossReason)
		}
		s.GetMachine(2).StartProcess()
		s.GetMachine(3).RestartFrom(original)
	})
}

// Node 2 installs a snapshot that precedes the commit, and never receives the rest.
func TestMarkOutlastsSnapshotCheckpointAndRestart(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.Settings.CheckpointBytes, config.Settings.DeadTimeout = 1, time.Hour
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restart ", restarts), func(t *testing.T) {
			sim.RunScript(t, config, func(s *sim.Script) {
				s.TransferLeader(1, 3)
				// Only the leader logs the entry. Node 2 gets no append while it has state.
				cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
					hasState := slices.Contains(storage.ListPartitionIDs(s.GetMachine(p.To).Image.Engine), 1)
					return message.PartitionId == 1 && p.From == 3 && len(message.GetRaft().GetEntries()) > 0 && hasState
				})
				s.Control.StartTask(func() error {
					return s.Store.Put(s.Control.NewTimeoutContext(time.Second), sim.FirstKey, []byte("logged"))
				})
				s.SleepFor(100 * time.Millisecond)
				s.WipeDisks(2)
				waitForSnapshot(s, 1, 2)
				s.SleepFor(time.Second)
				original := s.WipeDisks(3)[0]
				if restarts {
					s.GetMachine(2).CrashProcess(sim.CrashPowerLoss)
					s.GetMachine(2).StartProcess()
				}
				s.Network.RemoveFilter(cut)
				s.RequireLossReported(sim.FirstKey)
				s.GetMachine(3).RestartFrom(original)
			})
		})
	}
}

func TestTwoRolledBackFollowersAreMarked(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		images := []*sim.DiskImage{s.GetMachine(2).Image.DrawCrashImage(s.Scheduler), s.GetMachine(3).Image.DrawCrashImage(s.Scheduler)}
		s.TransferLeader(2, 1)
		s.TransferLeader(api.MetadataPartitionID, 1)
		s.PutValue(sim.FirstKey, "acknowledged")
		s.SleepFor(time.Second)
		// Both have restarted once, so that node 1 knows their logs beyond its own term.
		for _, id := range []uint64{2, 3} {
			s.GetMachine(id).CrashProcess(sim.CrashKill)
			s.GetMachine(id).StartProcess()
			s.WaitUntilHealthy()
		}
		// No reply may reach them before both know of their rollback.
		cut := s.DropPeerMessages(func(p *sim.Packet, _ *peerpb.PeerMessage) bool { return p.Connects([]uint64{2, 3}, []uint64{2, 3}) })
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		s.GetMachine(2).RestartFrom(images[0])
		original := s.GetMachine(3).RestartFrom(images[1])
		s.SleepFor(time.Second)
		s.Network.RemoveFilter(cut)
		s.RequireLossReported(sim.FirstKey)
		s.GetMachine(3).RestartFrom(original)
		s.RequireValue(s.Store, sim.FirstKey, "acknowledged")
	})
}

func TestWipedDiskBesideChildThatMissedSplitStaysAvailable(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.Settings.ReplicaLogBytes, config.Settings.DeadTimeout = 200, time.Hour
	config.Settings.RetainedLogBytes = 0
	for _, hasParentSnapshot := range []bool{false, true} {
		t.Run(fmt.Sprint("parent has a snapshot ", hasParentSnapshot), func(t *testing.T) {
			sim.RunScript(t, config, func(s *sim.Script) {
				childKey, isParentCut := []byte("d"), true
				// Node 3 gets no data of the child, and for now none of the parent.
				cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
					isData := message.GetSnapshotOffer() != nil || len(message.GetRaft().GetEntries()) > 0
					return p.To == 3 && isData && (message.PartitionId == 3 || message.PartitionId == 1 && isParentCut)
				})
				_, err := s.Admin.SplitPartition(s.NewContext(), childKey)
				s.RequireSuccess("split", err)
				s.PutValue(childKey, "acknowledged")
				for range 20 {
					s.PutValue(sim.FirstKey, "fills the log")
				}
				if hasParentSnapshot {
					isParentCut = false
					s.WaitForMetric("snapshots_installed")
					s.GetMachine(3).CrashProcess(sim.CrashPowerLoss)
					s.GetMachine(3).StartProcess()
					s.SleepFor(time.Second)
				}
				s.WipeDisks(2)
				s.SleepFor(time.Second)
				s.RequireValue(s.Store, childKey, "acknowledged")
				s.Network.RemoveFilter(cut)
			})
		})
	}
}

// The leader has the split in its log, and needs the wiped voter to commit anything. That
// voter has heard of the child, whose range the leader's snapshot still covers.
func TestWipedVoterAcceptsSnapshotFromBeforeKnownSplit(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "acknowledged")
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		s.SleepFor(sim.SettleDuration)
		s.TransferLeader(1, 2)
		// Node 1 receives the split, but not the commit index.
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return message.PartitionId == 1 && p.From == 2 && len(message.GetRaft().GetEntries()) == 0
		})
		_, _ = s.Admin.SplitPartition(s.Control.NewTimeoutContext(time.Second), []byte("d")) // The child has no quorum yet.
		s.WipeDisks(2)
		s.SleepFor(time.Second)
		s.Network.RemoveFilter(cut)
		s.RequireValue(s.Store, sim.FirstKey, "acknowledged")
	})
}

func TestWipedDiskBesideTargetOfMoveStaysAvailable(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount, config.SplitKeys = 4, []string{"m"}
	sim.RunScript(t, config, func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "acknowledged")
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return p.To == 4 && message.GetSnapshotOffer() != nil
		})
		_, err := s.Admin.MoveReplica(s.NewContext(), 1, 3, 4)
		s.RequireSuccess("move", err)
		s.WipeDisks(2)
		waitForSnapshot(s, 1, 2)
		s.PutValue(sim.FirstKey, "later")
		s.Network.RemoveFilter(cut)
	})
}

// An empty voter would be a second marked one as soon as any disk is wiped.
func TestDelayedAcknowledgementOfRemovedReplicaPromotesNoEmptyOne(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount = 4
	sim.RunScript(t, config, func(s *sim.Script) {
		delay := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			message, _ := p.Message.(*peerpb.PeerMessage)
			return p.From == 3 && message.GetPartitionId() == 1 && message.GetRaft() != nil && !message.GetRaft().Marked
		})
		s.PutValue(sim.FirstKey, "acknowledged")
		_, err := s.Admin.MoveReplica(s.NewContext(), 1, 3, 4)
		s.RequireSuccess("move", err)
		_, err = s.Admin.WaitForMove(s.NewContext(), 1, 3, 4)
		s.RequireSuccess("wait for the move", err)
		s.SleepFor(time.Second)
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return message.PartitionId == 1 && (p.To == 3 || p.From == 3 && message.GetRaft() == nil)
		})
		_, err = s.Admin.MoveReplica(s.NewContext(), 1, 4, 3)
		s.RequireSuccess("move back", err)
		s.Network.RemoveFilter(delay)
		s.SleepFor(time.Second)
		partition := s.LocatePartition(1).Partition
		s.Require(!partition.HasVoter(3), "the voters are %v, expected node 3 to be a learner", partition.Voters)
		s.Network.RemoveFilter(cut)
	})
}

func requireReported(s *sim.Script, plan *unsaferecovery.Plan, id client.TransactionID, expectedState string) {
	transactions := plan.ListTransactions()
	s.Require(len(transactions) == 1, "%d transactions are reported, expected 1", len(transactions))
	actual := transactions[0]
	s.Require(actual.ID == id && actual.States[2] == expectedState, "the report has %+v, expected %s as %s on partition 2", *actual, id, expectedState)
}

func TestAcceptedLossReportsHalfOfCommittedTransaction(t *testing.T) {
	t.Parallel()
	for _, wipedIDs := range [][]uint64{{2, 3}, {1, 2, 3}} {
		t.Run(fmt.Sprint("wiped ", wipedIDs), func(t *testing.T) {
			sim.RunDisjointScript(t, func(s *sim.Script) {
				s.PutValue(sim.FirstKey, "old")
				s.SleepFor(time.Second)
				s.GetMachine(1).CrashProcess(sim.CrashKill)
				id := s.CommitPair(sim.FirstKey, sim.SecondKey, "new")
				s.SleepFor(time.Second)
				s.WipeDisks(wipedIDs...)
				s.GetMachine(1).StartProcess()
				s.RequireLossReported(sim.FirstKey)
				s.RequireValue(s.Store, sim.SecondKey, "new")

				plan := s.RecoverPartitions()
				requireReported(s, plan, id, "committed")
				s.RequireStatus(id, client.StatusExpired)
				expected := "old"
				if len(wipedIDs) == api.ReplicaCount {
					expected = ""
				}
				s.RequireValue(s.Store, sim.FirstKey, expected)
				s.CommitPair(sim.FirstKey, sim.SecondKey, "resumed")
				_, err := s.Admin.SplitPartition(s.NewContext(), []byte("d"))
				s.RequireSuccess("split, which needs the metadata partition", err)
			})
		})
	}
}

// Node 4 has missed the transaction, and is the only replica of partition 2 that runs.
func TestLossIsRefusedWhileUndeclaredNodeIsDown(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.GetMachine(4).CrashProcess(sim.CrashKill)
		id := s.CommitPair(sim.FirstKey, sim.SecondKey, "new")
		s.SleepFor(time.Second)
		s.GetMachine(5).CrashProcess(sim.CrashKill)
		s.GetMachine(6).CrashProcess(sim.CrashKill)
		s.WipeDisks(2, 3)
		s.GetMachine(1).StartProcess()
		s.GetMachine(4).StartProcess()
		s.RequireLossReported(sim.FirstKey)
		_, err := unsaferecovery.NewRunner(s.Admin).PlanRecovery(s.NewContext(), nil)
		s.Require(err != nil && strings.Contains(err.Error(), "nodes [5 6] do not answer"), "the plan returned %v, expected a refusal", err)
		s.GetMachine(5).StartProcess()
		s.GetMachine(6).StartProcess()
		s.SleepFor(time.Second)
		requireReported(s, s.RecoverPartitions(), id, "committed")
	})
}

// The only surviving record is a prepare that node 5 has logged, but not applied.
func TestAcceptedLossReportsUnappliedRecordOfLeaderlessPartition(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		s.TransferLeader(2, 6)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.GetMachine(4).CrashProcess(sim.CrashKill)
		s.RequireValue(s.Store, sim.FirstKey, "")
		cut := s.DropFinishes()
		id := s.CommitPair(sim.FirstKey, sim.SecondKey, "new")
		s.GetMachine(6).CrashProcess(sim.CrashKill)
		s.GetMachine(5).CrashProcess(sim.CrashKill)
		s.WipeDisks(2, 3)
		s.Network.RemoveFilter(cut)
		for _, nodeID := range []uint64{1, 4, 5} {
			s.GetMachine(nodeID).StartProcess()
		}
		s.RequireLossReported(sim.FirstKey)
		requireReported(s, s.RecoverPartitions(6), id, "prepared")
		s.GetMachine(6).RestartFrom(sim.NewDiskImage())
	})
}

// The record is in the parent, which is intact, and names no other partition.
func TestAcceptedLossReportsTransactionFromBeforeSplit(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		childKey := []byte("z")
		id := s.CommitPair(sim.SecondKey, childKey, "old")
		child, err := s.Admin.SplitPartition(s.NewContext(), childKey)
		s.RequireSuccess("split", err)
		for from := uint64(4); from <= 6; from++ {
			_, err = s.Admin.MoveReplica(s.NewContext(), child.Partition.Id, from, from-3)
			s.RequireSuccess("move", err)
			_, err = s.Admin.WaitForMove(s.NewContext(), child.Partition.Id, from, from-3)
			s.RequireSuccess("wait for the move", err)
		}
		s.SleepFor(time.Second)
		s.WipeDisks(1, 2, 3)
		s.RequireLossReported(childKey)
		requireReported(s, s.RecoverPartitions(), id, "unknown")
		s.RequireValue(s.Store, sim.SecondKey, "old")
		s.RequireValue(s.Store, childKey, "")
	})
}

func TestAcceptedLossDiscardsPreparedHalfWithoutClaimingAbort(t *testing.T) {
	t.Parallel()
	for name, keys := range map[string][2][]byte{"lost home": {sim.FirstKey, sim.SecondKey}, "intact home": {sim.SecondKey, sim.FirstKey}} {
		t.Run(name, func(t *testing.T) {
			sim.RunDisjointScript(t, func(s *sim.Script) {
				s.GetMachine(1).CrashProcess(sim.CrashKill)
				s.RequireValue(s.Store, sim.FirstKey, "")
				cut := s.DropFinishes()
				id := s.CommitPair(keys[0], keys[1], "acknowledged")
				s.WipeDisks(2, 3)
				s.Network.RemoveFilter(cut)
				s.GetMachine(1).StartProcess()
				s.RequireLossReported(sim.FirstKey)

				requireReported(s, s.RecoverPartitions(), id, "prepared")
				s.RequireValue(s.Store, sim.SecondKey, "")
				s.RequireValue(s.Store, sim.FirstKey, "")
				s.RequireStatus(id, client.StatusExpired)
			})
		})
	}
}

func TestAcceptedLossKeepsRowsOfSplitThatSurvivorMissed(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		childKey := []byte("d")
		s.PutValue(childKey, "old")
		s.SleepFor(time.Second)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		_, err := s.Admin.SplitPartition(s.NewContext(), childKey)
		s.RequireSuccess("split", err)
		s.PutValue(childKey, "new")
		s.SleepFor(time.Second)
		s.WipeDisks(2, 3)
		s.GetMachine(1).StartProcess()
		s.RequireLossReported(sim.FirstKey)
		s.RecoverPartitions()
		s.RequireValue(s.Store, childKey, "old")
	})
}

// Node 1 learns the parent's new range from a recovery reply, and never hears of the child.
func TestAcceptedLossCoversRangeOfUnknownChild(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.Settings.DeadTimeout = time.Hour
	sim.RunScript(t, config, func(s *sim.Script) {
		childKey := []byte("d")
		s.PutValue(childKey, "old")
		s.SleepFor(time.Second)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		_, err := s.Admin.SplitPartition(s.NewContext(), childKey)
		s.RequireSuccess("split", err)
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return p.To == 1 && message.GetPing() == nil && (message.GetRecoveryReply() == nil || message.PartitionId != 1)
		})
		s.GetMachine(1).StartProcess()
		s.SleepFor(time.Second)
		s.WipeDisks(2, 3)
		s.SleepFor(time.Second)
		s.Network.RemoveFilter(cut)
		s.RequireLossReported(sim.FirstKey)
		plan := s.RecoverPartitions()
		s.Require(plan.Partitions[1].Partition.Generation == 0, "the plan's second partition is %v, expected a new one", plan.Partitions[1].Partition)
		s.RequireValue(s.Control.ConnectClient(s.GetClientConfig()), childKey, "old")
	})
}

func TestWipedSoleVoterDoesNotRestartEmpty(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount = 1
	sim.RunScript(t, config, func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "acknowledged")
		s.JoinNode()
		s.RestartFounderWithJoin()
		s.WaitUntilHealthy()
		s.SleepFor(time.Second)
		original := s.WipeDisks(1)[0]
		s.RequireLossReported(sim.FirstKey)
		s.GetMachine(1).RestartFrom(original)
		s.RequireValue(s.Store, sim.FirstKey, "acknowledged")
	})
}

func TestOperatorEndsWaitForLostVoterWithoutLoss(t *testing.T) {
	t.Parallel()
	// Each event leaves node 1 down, and partition 1 without a leader.
	events := map[string]func(*sim.Script){
		"restart of all nodes": func(s *sim.Script) {
			s.PutValue(sim.FirstKey, "acknowledged")
			for _, m := range s.Machines {
				m.CrashProcess(sim.CrashPowerLoss)
			}
			s.GetMachine(2).StartProcess()
			s.GetMachine(3).StartProcess()
		},
		"one of two voters": func(s *sim.Script) {
			s.GetMachine(3).CrashProcess(sim.CrashKill)
			s.SleepFor(sim.SettleDuration)
			s.PutValue(sim.FirstKey, "acknowledged")
			s.GetMachine(1).CrashProcess(sim.CrashKill)
			s.GetMachine(2).CrashProcess(sim.CrashKill)
			s.GetMachine(2).StartProcess()
			s.GetMachine(3).StartProcess()
		},
	}
	for name, event := range events {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				event(s)
				s.SleepFor(sim.SettleDuration)
				detail := s.GetReplicaStatus(1, 2).GetDetail()
				s.Require(strings.Contains(detail, "partition recover --lost-nodes 1"), "the detail is %q, expected it to name the command", detail)
				_, err := unsaferecovery.NewRunner(s.Admin).PlanRecovery(s.NewContext(), []uint64{2})
				s.Require(err != nil && strings.Contains(err.Error(), "not lost"), "a plan without running node 2 returned %v, expected a refusal", err)
				s.Require(!s.RecoverPartitions(1).HasLoss(), "the plan has a loss, expected none")
				s.RequireValue(s.Store, sim.FirstKey, "acknowledged")
				s.PutValue(sim.FirstKey, "later")
				// The node returns after all, with its old disk.
				s.GetMachine(1).StartProcess()
				s.WaitUntilHealthy()
				s.TransferLeader(1, 1)
				s.RequireValue(s.Store, sim.FirstKey, "later")
			})
		})
	}
}
