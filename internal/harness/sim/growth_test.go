package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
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
		if s.replicaCount = api.ReplicaCount; founderCount == 1 {
			s.restartFounderWithJoin()
		}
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
		t.Run(fmt.Sprint("wiped ", isWiped), func(t *testing.T) {
			runGrowthScript(t, 1, func(s *script, image *diskImage) {
				if isWiped {
					image = newDiskImage()
				}
				founder := s.getMachine(1)
				founder.crashProcess(crashPowerLoss)
				isolation := s.network.addFilter(false, func(p *packet) bool { return p.involvesEndpoint(founder.id) && max(p.from, p.to) < firstHostID })
				founder.image = image
				founder.startProcess()
				s.sleepFor(30 * time.Second)
				leaderCount := founder.process.node.GetLeaderCount()
				s.require(leaderCount == 0, "the isolated founder leads %d partitions, expected 0", leaderCount)
				s.network.removeFilter(isolation)
				s.waitUntilHealthy()
				s.transferLeader(1, 1)
				s.requireValue(s.store, firstKey, "new")
			})
		})
	}
}

func TestSoleVoterNeitherGrowsWithoutJoinNorMoves(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount = 1
	runScript(t, config, func(s *script) {
		s.startControllers(placement.DefaultSettings())
		s.joinNode()
		s.joinNode()
		s.sleepFor(30 * time.Second)
		s.requireSuccess("keep one replica", s.checkHealth())
		statuses, err := s.getPartitionStatuses(1)
		s.requireSuccess("get the status", err)
		s.require(strings.Contains(statuses[1].getLeader().GetDetail(), "--join"), "expected a detail that names --join:%s", statuses[1])
		_, err = s.admin.MoveReplica(s.newContext(), 1, 1, 2)
		s.require(err != nil && strings.Contains(err.Error(), "add nodes first"), "the move returned %v, expected a refusal", err)
		err = placement.StartDecommission(s.newContext(), s.admin, 1)
		s.require(err != nil && strings.Contains(err.Error(), "add nodes first"), "the decommission returned %v, expected a refusal", err)
	})
}
