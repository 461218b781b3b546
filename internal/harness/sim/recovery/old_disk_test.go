package recovery

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// newOldDiskConfig keeps a stopped node a voter.
func newOldDiskConfig() sim.ClusterConfig {
	config := sim.NewScriptConfig()
	config.Settings.DeadTimeout = time.Hour
	return config
}

// requireLossAfterWipe restarts all nodes, node 3 with an empty disk and node 2 with image,
// and then puts the disk of node 3 back.
func requireLossAfterWipe(s *sim.Script, key []byte, image *sim.DiskImage) {
	for _, m := range s.Machines {
		m.CrashProcess(sim.CrashPowerLoss)
	}
	original := s.WipeDisks(3)[0]
	s.GetMachine(2).RestartFrom(image)
	s.GetMachine(1).StartProcess()
	// Nodes 1 and 3 must not rely on an answer that node 2 gives before its own recovery ends.
	cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
		return p.To == 2 && message.GetRecoveryReply() != nil
	})
	s.RequireLossReported(key)
	s.Network.RemoveFilter(cut)
	s.RequireLossReported(key)
	s.GetMachine(3).RestartFrom(original)
	s.RequireValue(s.Store, key, "acknowledged")
}

// Only the disk of node 1 has evidence that the disk of node 2 is old.
func TestOldDiskBesideEmptyDiskIsMarkedAfterRestartOfAllNodes(t *testing.T) {
	t.Parallel()
	events := map[string]func(*sim.Script){
		"restart": func(s *sim.Script) {
			s.GetMachine(2).CrashProcess(sim.CrashKill)
			s.GetMachine(2).StartProcess()
			s.WaitUntilHealthy()
		},
		"commit": func(s *sim.Script) {
			s.PutValue(sim.FirstKey, "replicated")
			// Without evidence of its own, the metadata partition would have an undetectable rollback.
			_, err := s.Admin.AllocatePartitionID(s.NewContext())
			s.RequireSuccess("write to the metadata partition", err)
			s.SleepFor(2 * time.Second)
		},
		"restart, and a new disk of node 1": func(s *sim.Script) {
			s.GetMachine(2).CrashProcess(sim.CrashKill)
			s.GetMachine(2).StartProcess()
			s.WaitUntilHealthy()
			s.WipeDisks(1)
			s.WaitUntilHealthy()
		},
	}
	for name, event := range events {
		for _, leaderID := range []uint64{1, 2, 3} {
			t.Run(fmt.Sprintf("%s with leader %d", name, leaderID), func(t *testing.T) {
				config := newOldDiskConfig()
				config.Settings.CheckpointBytes = 1 << 10
				sim.RunScript(t, config, func(s *sim.Script) {
					s.TransferLeader(1, leaderID)
					s.SleepFor(time.Second)
					image := s.CopyDisk(2)
					event(s)
					s.GetMachine(1).CrashProcess(sim.CrashPowerLoss)
					s.PutValue(sim.FirstKey, "acknowledged")
					requireLossAfterWipe(s, sim.FirstKey, image)
				})
			})
		}
	}
}

func TestOldDiskIsMarkedAfterLeaderSwitch(t *testing.T) {
	t.Parallel()
	for _, leaderIDs := range [][]uint64{{3, 2}, {3, 2, 3}, {2}} {
		t.Run(fmt.Sprint("leaders ", leaderIDs), func(t *testing.T) {
			sim.RunScript(t, newOldDiskConfig(), func(s *sim.Script) {
				s.GetMachine(1).CrashProcess(sim.CrashKill)
				s.SleepFor(2 * time.Second)
				s.TransferLeader(1, leaderIDs[0])
				s.SleepFor(time.Second)
				image := s.CopyDisk(2)
				s.PutValue(sim.FirstKey, "acknowledged")
				for _, id := range leaderIDs[1:] {
					s.TransferLeader(1, id)
				}
				s.SleepFor(time.Second)
				s.GetMachine(2).RestartFrom(image)
				s.SleepFor(time.Second)
				requireLossAfterWipe(s, sim.FirstKey, s.CopyDisk(2))
			})
		})
	}
}

// Node 2 has an unmarked replica of the parent from before the split, so only its log
// shows that its empty replica of the child is marked.
func TestMarkOfEmptyReplicaOutlastsRestart(t *testing.T) {
	t.Parallel()
	config := newOldDiskConfig()
	config.Settings.ReplicaLogBytes, config.Settings.RetainedLogBytes = 200, 0
	sim.RunScript(t, config, func(s *sim.Script) {
		const childID = 3
		childKey, isParentCut := []byte("d"), true
		isData := func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			hasData := message.GetSnapshotOffer() != nil || len(message.GetRaft().GetEntries()) > 0
			return p.To == 2 && hasData && (message.PartitionId == childID || message.PartitionId == 1 && isParentCut)
		}
		cut := s.DropPeerMessages(isData)
		_, err := s.Admin.SplitPartition(s.NewContext(), childKey)
		s.RequireSuccess("split", err)
		for range 20 {
			s.PutValue(sim.FirstKey, "fills the log")
		}
		isParentCut = false
		s.WaitForMetric("snapshots_installed")
		s.SleepFor(time.Second)
		image := s.CopyDisk(2)
		s.Network.RemoveFilter(cut)
		s.WaitUntilHealthy()

		for _, id := range []uint64{api.MetadataPartitionID, 1, 2, childID} {
			s.TransferLeader(id, 3)
		}
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.PutValue(childKey, "acknowledged")
		cut = s.DropPeerMessages(isData)
		s.GetMachine(2).RestartFrom(image)
		s.SleepFor(time.Second)
		s.Network.RemoveFilter(cut)
		// No peer can set the mark a second time.
		cut = s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return p.To == 2 && message.PartitionId == childID
		})
		s.GetMachine(2).RestartFrom(s.CopyDisk(2))
		s.SleepFor(time.Second)
		status := s.GetReplicaStatus(childID, 2)
		s.Require(status.GetLog().GetMarked(), "the replica's status is %v, expected a mark", status)
		s.Network.RemoveFilter(cut)
		requireLossAfterWipe(s, childKey, s.CopyDisk(2))
	})
}

func TestPowerLossesMarkNoReplica(t *testing.T) {
	t.Parallel()
	config := newOldDiskConfig()
	config.Settings.CheckpointBytes = 8 << 10
	sim.RunScript(t, config, func(s *sim.Script) {
		s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			isMarked := message.GetRecoveryProbe().GetMarked() || message.GetRaft().GetMarked()
			s.Require(!isMarked, "the replica of partition %d on node %d is marked, expected no mark", message.PartitionId, p.From)
			return false
		})
		for round := range 10 {
			for index := range 8 {
				s.Control.StartTask(func() (err error) {
					for ctx := s.Control.NewTimeoutContext(30 * time.Millisecond); err == nil; {
						err = s.Store.Put(ctx, []byte{byte('a' + 3*index)}, []byte("value"))
					}
					return err
				})
			}
			s.Control.StartTask(func() (err error) {
				if ctx := s.Control.NewTimeoutContext(30 * time.Millisecond); round%2 == 0 {
					_, err = s.Admin.SplitPartition(ctx, []byte{byte('b' + round)})
				} else {
					_, err = s.Admin.TransferLeader(ctx, 1, uint64(1+round%3))
				}
				return err
			})
			// The later power losses interrupt the recovery from the first.
			for range 3 {
				s.SleepFor(s.DrawDuration(0, 20*time.Millisecond))
				for _, m := range s.Machines {
					m.CrashProcess(sim.CrashPowerLoss)
				}
				for _, m := range s.Machines {
					m.StartProcess()
				}
			}
			s.WaitUntilHealthy()
		}
	})
}
