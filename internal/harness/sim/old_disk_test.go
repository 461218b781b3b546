package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// newOldDiskConfig keeps a stopped node a voter.
func newOldDiskConfig() clusterConfig {
	config := newScriptConfig()
	config.settings.DeadTimeout = time.Hour
	return config
}

func (s *script) copyDisk(nodeID uint64) *diskImage {
	return s.getMachine(nodeID).image.drawCrashImage(s.scheduler)
}

// requireLossAfterWipe restarts all nodes, node 3 with an empty disk and node 2 with image,
// and then puts the disk of node 3 back.
func (s *script) requireLossAfterWipe(key []byte, image *diskImage) {
	for _, m := range s.machines {
		m.crashProcess(crashPowerLoss)
	}
	original := s.wipeDisks(3)[0]
	s.getMachine(2).restartFrom(image)
	s.getMachine(1).startProcess()
	// Nodes 1 and 3 must not rely on an answer that node 2 gives before its own recovery ends.
	cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
		return p.to == 2 && message.GetRecoveryReply() != nil
	})
	s.requireLossReported(key)
	s.network.removeFilter(cut)
	s.requireLossReported(key)
	s.getMachine(3).restartFrom(original)
	s.requireValue(s.store, key, "acknowledged")
}

// Only the disk of node 1 has evidence that the disk of node 2 is old.
func TestOldDiskBesideEmptyDiskIsMarkedAfterRestartOfAllNodes(t *testing.T) {
	events := map[string]func(*script){
		"restart": func(s *script) {
			s.getMachine(2).crashProcess(crashKill)
			s.getMachine(2).startProcess()
			s.waitUntilHealthy()
		},
		"commit": func(s *script) {
			s.putValue(firstKey, "replicated")
			s.sleepFor(2 * time.Second)
		},
		"restart, and a new disk of node 1": func(s *script) {
			s.getMachine(2).crashProcess(crashKill)
			s.getMachine(2).startProcess()
			s.waitUntilHealthy()
			s.wipeDisks(1)
			s.waitUntilHealthy()
		},
	}
	for name, event := range events {
		for _, leaderID := range []uint64{1, 2, 3} {
			t.Run(fmt.Sprintf("%s with leader %d", name, leaderID), func(t *testing.T) {
				config := newOldDiskConfig()
				config.settings.CheckpointBytes = 1 << 10
				runScript(t, config, func(s *script) {
					s.transferLeader(1, leaderID)
					s.sleepFor(time.Second)
					image := s.copyDisk(2)
					event(s)
					s.getMachine(1).crashProcess(crashPowerLoss)
					s.putValue(firstKey, "acknowledged")
					s.requireLossAfterWipe(firstKey, image)
				})
			})
		}
	}
}

func TestOldDiskIsMarkedAfterLeaderSwitch(t *testing.T) {
	for _, leaderIDs := range [][]uint64{{3, 2}, {3, 2, 3}, {2}} {
		t.Run(fmt.Sprint("leaders ", leaderIDs), func(t *testing.T) {
			runScript(t, newOldDiskConfig(), func(s *script) {
				s.getMachine(1).crashProcess(crashKill)
				s.sleepFor(2 * time.Second)
				s.transferLeader(1, leaderIDs[0])
				s.sleepFor(time.Second)
				image := s.copyDisk(2)
				s.putValue(firstKey, "acknowledged")
				for _, id := range leaderIDs[1:] {
					s.transferLeader(1, id)
				}
				s.sleepFor(time.Second)
				s.getMachine(2).restartFrom(image)
				s.sleepFor(time.Second)
				s.requireLossAfterWipe(firstKey, s.copyDisk(2))
			})
		})
	}
}

// Node 2 has an unmarked replica of the parent from before the split, so only its log
// shows that its empty replica of the child is marked.
func TestMarkOfEmptyReplicaOutlastsRestart(t *testing.T) {
	config := newOldDiskConfig()
	config.settings.ReplicaLogBytes, config.settings.RetainedLogBytes = 200, 0
	runScript(t, config, func(s *script) {
		const childID = 3
		childKey, isParentCut := []byte("d"), true
		isData := func(p *packet, message *peerpb.PeerMessage) bool {
			hasData := message.GetSnapshotOffer() != nil || len(message.GetRaft().GetEntries()) > 0
			return p.to == 2 && hasData && (message.PartitionId == childID || message.PartitionId == 1 && isParentCut)
		}
		cut := s.dropPeerMessages(isData)
		_, err := s.admin.SplitPartition(s.newContext(), childKey)
		s.requireSuccess("split", err)
		for range 20 {
			s.putValue(firstKey, "fills the log")
		}
		isParentCut = false
		s.waitForMetric("snapshots_installed")
		s.sleepFor(time.Second)
		image := s.copyDisk(2)
		s.network.removeFilter(cut)
		s.waitUntilHealthy()

		for _, id := range []uint64{api.MetadataPartitionID, 1, 2, childID} {
			s.transferLeader(id, 3)
		}
		s.getMachine(1).crashProcess(crashKill)
		s.putValue(childKey, "acknowledged")
		cut = s.dropPeerMessages(isData)
		s.getMachine(2).restartFrom(image)
		s.sleepFor(time.Second)
		s.network.removeFilter(cut)
		// No peer can set the mark a second time.
		cut = s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool { return p.to == 2 && message.PartitionId == childID })
		s.getMachine(2).restartFrom(s.copyDisk(2))
		s.sleepFor(time.Second)
		status := s.getReplicaStatus(childID, 2)
		s.require(status.GetLog().GetMarked(), "the replica's status is %v, expected a mark", status)
		s.network.removeFilter(cut)
		s.requireLossAfterWipe(childKey, s.copyDisk(2))
	})
}

func TestPowerLossesMarkNoReplica(t *testing.T) {
	config := newOldDiskConfig()
	config.settings.CheckpointBytes = 8 << 10
	runScript(t, config, func(s *script) {
		s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
			isMarked := message.GetRecoveryProbe().GetMarked() || message.GetRaft().GetMarked()
			s.require(!isMarked, "the replica of partition %d on node %d is marked, expected no mark", message.PartitionId, p.from)
			return false
		})
		for round := range 10 {
			for index := range 8 {
				s.control.startTask(func() (err error) {
					for ctx := s.control.newTimeoutContext(30 * time.Millisecond); err == nil; {
						err = s.store.Put(ctx, []byte{byte('a' + 3*index)}, []byte("value"))
					}
					return err
				})
			}
			s.control.startTask(func() (err error) {
				if ctx := s.control.newTimeoutContext(30 * time.Millisecond); round%2 == 0 {
					_, err = s.admin.SplitPartition(ctx, []byte{byte('b' + round)})
				} else {
					_, err = s.admin.TransferLeader(ctx, 1, uint64(1+round%3))
				}
				return err
			})
			// The later power losses interrupt the recovery from the first.
			for range 3 {
				s.sleepFor(s.drawDuration(0, 20*time.Millisecond))
				for _, m := range s.machines {
					m.crashProcess(crashPowerLoss)
				}
				for _, m := range s.machines {
					m.startProcess()
				}
			}
			s.waitUntilHealthy()
		}
	})
}
