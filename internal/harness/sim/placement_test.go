package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
)

func TestPlacementSeeds(t *testing.T) {
	runSeeds(t, runPlacementSeed, max(*seedCount/8, 1), []string{"completed_replacement", "splits", "replicas_removed", "fault_wiped_disk", "seeds_with_founders_1", "seeds_with_founders_2"})
}

func TestPlacementSeedReplaysExactly(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+3; seed++ {
		if expected, actual := runPlacementSeed(seed, nil), runPlacementSeed(seed, io.Discard); actual.traceHash != expected.traceHash {
			t.Errorf("seed %d has trace hash %08x, then %08x; expected equal hashes", seed, expected.traceHash, actual.traceHash)
		}
	}
}

func (s *script) startControllers(settings placement.Settings) {
	for _, m := range s.machines {
		m.startController(settings)
	}
}

func (s *script) joinNode() *machine {
	joined, err := s.joinMachine(s.newContext(), s.admin, "")
	s.requireSuccess("join", err)
	s.sleepFor(time.Second)
	return joined
}

func (s *script) requireLeaderCounts(expected ...int) {
	routes, err := s.admin.ListPartitions(s.newContext())
	s.requireSuccess("list the partitions", err)
	actual := make([]int, len(s.machines))
	for _, route := range routes {
		actual[route.LeaderId-1]++
	}
	s.require(slices.Equal(actual, expected), "leader counts are %v, expected %v", actual, expected)
}

func TestBalancerWaitsAndRespectsTransfersAndDrains(t *testing.T) {
	config := newScriptConfig()
	config.splitKeys = []string{"m", "y", "z", "z1", "z2"}
	runScript(t, config, func(s *script) {
		settings := placement.DefaultSettings()
		settings.TransferCooldown = 90 * time.Second
		s.startControllers(settings)
		for index := range uint64(len(config.splitKeys) + 1) {
			s.transferLeader(index+1, 1)
		}
		s.requireSuccess("drain", s.admin.Drain(s.newContext(), 3))
		s.sleepFor(settings.TransferCooldown + settings.BalanceAfter - 5*time.Second)
		s.requireLeaderCounts(6, 0, 0)
		s.sleepFor(20 * time.Second)
		s.requireLeaderCounts(3, 3, 0)

		s.requireSuccess("undrain", s.admin.Undrain(s.newContext(), 3))
		s.sleepFor(settings.BalanceAfter - 5*time.Second)
		s.requireLeaderCounts(3, 3, 0)
		s.sleepFor(settings.TransferCooldown + 20*time.Second)
		s.requireLeaderCounts(2, 2, 2)
	})
}

func TestControllerRepairsMoveWhoseSourceAndDestinationDie(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		settings := placement.DefaultSettings()
		settings.ReplaceAfter, settings.BalanceAfter = 20*time.Second, time.Hour
		s.startControllers(settings)
		s.putValue(firstKey, "1")
		source, destination, spare := s.getMachine(3), s.joinNode(), s.joinNode()
		destination.crashProcess(crashPowerLoss)
		_, err := s.admin.MoveReplica(s.newContext(), 1, source.id, destination.id)
		s.requireSuccess("move", err)
		source.crashProcess(crashPowerLoss)
		s.waitUntil("the spare node replaces both", func() error {
			if partition := s.locatePartition(1).Partition; !slices.Equal(partition.ListReplicas(), []uint64{1, 2, spare.id}) || len(partition.Learners) > 0 {
				return fmt.Errorf("descriptor is %v", partition)
			}
			return nil
		})
		s.transferLeader(1, spare.id)
		s.requireValue(s.store, firstKey, "1")
	})
}

func TestRemovedNodeWithWipedDiskLearnsOfItsRemoval(t *testing.T) {
	checkReturnOfRemovedNode(t, func(s *script, removed *machine) {
		removed.image = newDiskImage()
		removed.startProcess()
		s.waitUntil("the node is refused", func() error {
			if removed.startError == nil || !strings.Contains(removed.startError.Error(), "was decommissioned") {
				return errors.Join(errors.New("it has no such error"), removed.startError)
			}
			return nil
		})
	})
}

func TestRemovedNodeWithOldDiskLearnsOfItsRemoval(t *testing.T) {
	checkReturnOfRemovedNode(t, func(s *script, removed *machine) {
		removed.startProcess()
		s.waitUntil("the node refuses requests", func() error {
			response, err := s.callNode(removed.id, &api.Request{Body: &api.Request_GetRoutes{GetRoutes: &api.GetRoutes{}}})
			if !strings.Contains(response.GetError().GetMessage(), "was decommissioned") {
				return errors.Join(errors.New("it answers"), err)
			}
			return nil
		})
	})
}

// checkReturnOfRemovedNode decommissions a node while it is down. After restart has started
// it again, no node may keep sending to it.
func checkReturnOfRemovedNode(t *testing.T, restart func(s *script, removed *machine)) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.startControllers(placement.DefaultSettings())
		s.joinNode().startController(placement.DefaultSettings())
		removed := s.getMachine(1)
		removed.crashProcess(crashKill)
		s.requireSuccess("decommission", removed.decommission(s.newContext(), s.admin))
		// The peers forget the node's address.
		for _, id := range s.listOtherNodes(0) {
			s.getMachine(id).crashProcess(crashKill)
			s.getMachine(id).startProcess()
		}
		restart(s, removed)
		s.sleepFor(5 * time.Second)
		silence := s.network.addFilter(false, func(p *packet) bool {
			if p.from < firstHostID && p.to == removed.id {
				s.reportFailure("node %d still sends to the removed node", p.from)
			}
			return false
		})
		s.sleepFor(5 * time.Second)
		s.network.removeFilter(silence)
	})
}

func TestFormatVersionRisesOnlyWithAllMembers(t *testing.T) {
	config := newScriptConfig()
	config.formatVersion = 1
	runScript(t, config, func(s *script) {
		s.startControllers(placement.DefaultSettings())
		requireFormatVersion := func(nodeID uint64, expected uint32) {
			s.sleepFor(20 * time.Second)
			status, err := s.admin.GetNodeStatus(s.newContext(), nodeID)
			s.requireSuccess("get a status", err)
			s.require(status.FormatVersion == expected, "node %d has format version %d, expected %d", nodeID, status.FormatVersion, expected)
		}
		for _, m := range s.machines {
			requireFormatVersion(m.id, 1)
			m.crashProcess(crashKill)
			requireFormatVersion(m.id%3+1, 1)
			m.config.MaxFormatVersion = 2
			m.startProcess()
		}
		requireFormatVersion(2, 2)

		// An old build with an empty disk can learn the version only from its peers.
		old := s.getMachine(3)
		old.crashProcess(crashKill)
		old.image, old.config.MaxFormatVersion, old.mayBeRemoved = newDiskImage(), 1, true
		old.startProcess()
		s.sleepFor(time.Second)
		s.require(old.startError != nil && strings.Contains(old.startError.Error(), "active format version is 2"), "the old build has error %v, expected a refusal", old.startError)
		old.crashProcess(crashKill)
		old.config.MaxFormatVersion = 2
	})
}
