package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/placement"
)

// runGrowthScript founds a cluster with founderCount nodes. body receives it after
// it has grown to three, with a copy of the disk of node 1 from before.
func runGrowthScript(t *testing.T, founderCount int, body func(s *script, oldImage *diskImage)) {
	t.Helper()
	config := newScriptConfig()
	config.nodeCount = founderCount
	runScript(t, config, func(s *script) {
		s.startControllers(placement.DefaultSettings())
		s.putValue(firstKey, "old")
		oldImage := s.getMachine(1).image.drawCrashImage(s.scheduler)
		for len(s.machines) < api.ReplicaCount {
			s.waitUntilHealthy()
			s.joinNode().startController(placement.DefaultSettings())
		}
		s.replicaCount = api.ReplicaCount
		s.waitUntilHealthy()
		s.store, s.admin = s.control.connectClient(s.getClientConfig()), s.control.connectAdmin()
		s.putValue(firstKey, "new")
		body(s, oldImage)
	})
}

func TestGrownClusterSurvivesLossOfFounder(t *testing.T) {
	for _, founderCount := range []int{1, 2} {
		t.Run(fmt.Sprint(founderCount, " founders"), func(t *testing.T) {
			runGrowthScript(t, founderCount, func(s *script, _ *diskImage) {
				s.getMachine(1).crashProcess(crashPowerLoss)
				s.requireValue(s.store, firstKey, "new")
				_, err := s.admin.SplitPartition(s.newContext(), []byte("d"))
				s.requireSuccess("split, which needs the metadata partition", err)
			})
		})
	}
}

func TestFormerSoleVoterServesNothingFromOldDisk(t *testing.T) {
	for _, isWiped := range []bool{true, false} {
		for _, downtime := range []time.Duration{0, 10 * time.Second} {
			t.Run(fmt.Sprintf("wiped %t after %v", isWiped, downtime), func(t *testing.T) {
				runGrowthScript(t, 1, func(s *script, image *diskImage) {
					if isWiped {
						image = newDiskImage()
					}
					founder := s.getMachine(1)
					founder.crashProcess(crashPowerLoss)
					s.sleepFor(downtime)
					founder.image = image
					founder.startProcess()
					s.requireValue(s.store, firstKey, "new")
					s.waitUntilHealthy()
					removedCount := founder.process.node.GetMetrics().Snapshot()["replicas_removed"]
					s.require(removedCount == 0, "node 1 has discarded %d replicas, expected none to diverge", removedCount)
					s.transferLeader(1, 1)
					s.requireValue(s.store, firstKey, "new")
				})
			})
		}
	}
}

func TestFormerSoleVoterDiscardsReplicaThatDivergedInIsolation(t *testing.T) {
	runGrowthScript(t, 1, func(s *script, _ *diskImage) {
		founder := s.getMachine(1)
		founder.crashProcess(crashKill)
		s.waitForVoterCount(1, 2)
		isolation := s.network.addFilter(false, func(p *packet) bool { return p.involvesEndpoint(founder.id) && max(p.from, p.to) < firstHostID })
		founder.image = newDiskImage()
		founder.startProcess()
		isolated := s.control.connectClient(client.Config{Endpoints: []string{founder.config.Node.Address}})
		// Its log reaches the terms and indexes at which the other replicas' logs begin.
		for range 10 {
			s.requireSuccess("write to the isolated node", isolated.Put(s.newContext(), []byte("b"), []byte("diverged")))
		}

		// The leader's appends arrive before any newer descriptor.
		gossip := s.network.addFilter(false, func(p *packet) bool {
			message, _ := p.message.(*api.PeerMessage)
			return len(message.GetDirectoryUpdate().GetPartitions()) > 0
		})
		s.network.removeFilter(isolation)
		s.sleepFor(3 * time.Second)
		s.network.removeFilter(gossip)
		s.waitUntilHealthy()
		s.transferLeader(1, 1)
		s.requireValue(s.store, firstKey, "new")
		s.requireValue(s.store, []byte("b"), "")
	})
}

func TestSoleVoterWaitsForItsLearnerAfterRestart(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount = 1
	runScript(t, config, func(s *script) {
		founder, learner := s.getMachine(1), s.joinNode()
		learner.crashProcess(crashKill)
		_, err := s.admin.MoveReplica(s.newContext(), 1, founder.id, learner.id)
		s.requireSuccess("move", err)
		founder.crashProcess(crashKill)
		founder.startProcess()
		s.sleepFor(10 * time.Second)
		statuses, err := s.getPartitionStatuses(founder.id)
		s.requireSuccess("get the status", err)
		s.require(statuses[1].getLeader() == nil, "partition 1 has a leader, expected it to wait:%s", statuses[1])
		learner.startProcess()
		s.putValue(firstKey, "resumed")
	})
}
