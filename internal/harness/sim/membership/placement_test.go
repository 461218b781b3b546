package membership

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
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestPlacementSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+3; seed++ {
		if expected, actual := sim.RunPlacementSeed(seed, nil), sim.RunPlacementSeed(seed, io.Discard); actual.TraceHash != expected.TraceHash {
			t.Errorf("seed %d has trace hash %08x, then %08x; expected equal hashes", seed, expected.TraceHash, actual.TraceHash)
		}
	}
}

func requireLeaderCounts(s *sim.Script, expected ...int) {
	routes, err := s.Admin.ListPartitions(s.NewContext())
	s.RequireSuccess("list the partitions", err)
	actual := make([]int, len(s.Machines))
	for _, route := range routes {
		actual[route.LeaderId-1]++
	}
	s.Require(slices.Equal(actual, expected), "leader counts are %v, expected %v", actual, expected)
}

func TestBalancerWaitsAndRespectsTransfersAndDrains(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.SplitKeys = []string{"m", "y", "z", "z1", "z2"}
	sim.RunScript(t, config, func(s *sim.Script) {
		settings := placement.DefaultSettings()
		settings.TransferCooldown = 90 * time.Second
		s.StartControllers(settings)
		for index := range uint64(len(config.SplitKeys) + 1) {
			s.TransferLeader(index+1, 1)
		}
		s.RequireSuccess("drain", s.Admin.Drain(s.NewContext(), 3))
		s.SleepFor(settings.TransferCooldown + settings.BalanceAfter - 5*time.Second)
		requireLeaderCounts(s, 6, 0, 0)
		s.SleepFor(20 * time.Second)
		requireLeaderCounts(s, 3, 3, 0)

		s.RequireSuccess("undrain", s.Admin.Undrain(s.NewContext(), 3))
		s.SleepFor(settings.BalanceAfter - 5*time.Second)
		requireLeaderCounts(s, 3, 3, 0)
		s.SleepFor(settings.TransferCooldown + 20*time.Second)
		requireLeaderCounts(s, 2, 2, 2)
	})
}

func TestControllerRepairsMoveWhoseSourceAndDestinationDie(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		settings := placement.DefaultSettings()
		settings.ReplaceAfter, settings.BalanceAfter = 20*time.Second, time.Hour
		s.StartControllers(settings)
		s.PutValue(sim.FirstKey, "1")
		source, destination, spare := s.GetMachine(3), s.JoinNode(), s.JoinNode()
		destination.CrashProcess(sim.CrashPowerLoss)
		_, err := s.Admin.MoveReplica(s.NewContext(), 1, source.ID, destination.ID)
		s.RequireSuccess("move", err)
		source.CrashProcess(sim.CrashPowerLoss)
		s.WaitUntil("the spare node replaces both", func() error {
			if partition := s.LocatePartition(1).Partition; !slices.Equal(partition.ListReplicas(), []uint64{1, 2, spare.ID}) || len(partition.Learners) > 0 {
				return fmt.Errorf("descriptor is %v", partition)
			}
			return nil
		})
		s.TransferLeader(1, spare.ID)
		s.RequireValue(s.Store, sim.FirstKey, "1")
	})
}

func TestRemovedNodeWithWipedDiskLearnsOfItsRemoval(t *testing.T) {
	t.Parallel()
	checkReturnOfRemovedNode(t, func(s *sim.Script, removed *sim.Machine) {
		removed.Image = sim.NewDiskImage()
		removed.StartProcess()
		s.WaitUntil("the node is refused", func() error {
			if removed.StartError == nil || !strings.Contains(removed.StartError.Error(), "was decommissioned") {
				return errors.Join(errors.New("it has no such error"), removed.StartError)
			}
			return nil
		})
	})
}

func TestRemovedNodeWithOldDiskLearnsOfItsRemoval(t *testing.T) {
	t.Parallel()
	checkReturnOfRemovedNode(t, func(s *sim.Script, removed *sim.Machine) {
		removed.StartProcess()
		s.WaitUntil("the node refuses requests", func() error {
			response, err := s.CallNode(removed.ID, &api.Request{Body: &api.Request_GetRoutes{GetRoutes: &api.GetRoutes{}}})
			if !strings.Contains(response.GetError().GetMessage(), "was decommissioned") {
				return errors.Join(errors.New("it answers"), err)
			}
			return nil
		})
	})
}

// checkReturnOfRemovedNode decommissions a node while it is down. After restart has started
// it again, no node may keep sending to it.
func checkReturnOfRemovedNode(t *testing.T, restart func(s *sim.Script, removed *sim.Machine)) {
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.StartControllers(placement.DefaultSettings())
		s.JoinNode().StartController(placement.DefaultSettings())
		removed := s.GetMachine(1)
		removed.CrashProcess(sim.CrashKill)
		s.RequireSuccess("decommission", removed.Decommission(s.NewContext(), s.Admin))
		// The peers forget the node's address.
		for _, id := range s.ListOtherNodes(0) {
			s.GetMachine(id).CrashProcess(sim.CrashKill)
			s.GetMachine(id).StartProcess()
		}
		restart(s, removed)
		s.SleepFor(5 * time.Second)
		silence := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			if p.From < sim.FirstHostID && p.To == removed.ID {
				s.ReportFailure("node %d still sends to the removed node", p.From)
			}
			return false
		})
		s.SleepFor(5 * time.Second)
		s.Network.RemoveFilter(silence)
	})
}

func TestFormatVersionRisesOnlyWithAllMembers(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.FormatVersion = 3
	sim.RunScript(t, config, func(s *sim.Script) {
		s.StartControllers(placement.DefaultSettings())
		requireFormatVersion := func(nodeID uint64, expected uint32) {
			s.SleepFor(20 * time.Second)
			status, err := s.Admin.GetNodeStatus(s.NewContext(), nodeID)
			s.RequireSuccess("get a status", err)
			s.Require(status.FormatVersion == expected, "node %d has format version %d, expected %d", nodeID, status.FormatVersion, expected)
		}
		for _, m := range s.Machines {
			requireFormatVersion(m.ID, 3)
			m.CrashProcess(sim.CrashKill)
			requireFormatVersion(m.ID%3+1, 3)
			m.Config.MaxFormatVersion = 4
			m.StartProcess()
		}
		requireFormatVersion(2, 4)

		// An old build with an empty disk can learn the version only from its peers.
		old := s.GetMachine(3)
		old.CrashProcess(sim.CrashKill)
		old.Image, old.Config.MaxFormatVersion, old.MayBeRemoved = sim.NewDiskImage(), 3, true
		old.StartProcess()
		s.SleepFor(time.Second)
		s.Require(old.StartError != nil && strings.Contains(old.StartError.Error(), "active format version is 4"), "the old build has error %v, expected a refusal", old.StartError)
		old.CrashProcess(sim.CrashKill)
		old.Config.MaxFormatVersion = 4
	})
}
