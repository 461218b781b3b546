package membership

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// runGrowthScript founds a cluster with founderCount nodes. body receives it after
// it has grown to three, with a copy of the disk of node 1 from before.
func runGrowthScript(t *testing.T, founderCount int, body func(s *sim.Script, oldImage *sim.DiskImage)) {
	t.Helper()
	config := sim.NewScriptConfig()
	config.NodeCount = founderCount
	sim.RunScript(t, config, func(s *sim.Script) {
		s.StartControllers(placement.DefaultSettings())
		s.PutValue(sim.FirstKey, "old")
		oldImage := s.GetMachine(1).Image.DrawCrashImage(s.Scheduler)
		for len(s.Machines) < api.ReplicaCount {
			s.WaitUntilHealthy()
			s.JoinNode().StartController(placement.DefaultSettings())
		}
		if s.ReplicaCount = api.ReplicaCount; founderCount == 1 {
			s.RestartFounderWithJoin()
		}
		s.WaitUntilHealthy()
		s.Store, s.Admin = s.Control.ConnectClient(s.GetClientConfig()), s.Control.ConnectAdmin()
		s.PutValue(sim.FirstKey, "new")
		body(s, oldImage)
	})
}

func TestGrownClusterSurvivesLossOfFounder(t *testing.T) {
	t.Parallel()
	for _, founderCount := range []int{1, 2} {
		t.Run(fmt.Sprint(founderCount, " founders"), func(t *testing.T) {
			runGrowthScript(t, founderCount, func(s *sim.Script, _ *sim.DiskImage) {
				s.GetMachine(1).CrashProcess(sim.CrashPowerLoss)
				s.RequireValue(s.Store, sim.FirstKey, "new")
				_, err := s.Admin.SplitPartition(s.NewContext(), []byte("d"))
				s.RequireSuccess("split, which needs the metadata partition", err)
			})
		})
	}
}

func TestFormerSoleVoterServesNothingFromOldDisk(t *testing.T) {
	t.Parallel()
	for _, isWiped := range []bool{true, false} {
		t.Run(fmt.Sprint("wiped ", isWiped), func(t *testing.T) {
			runGrowthScript(t, 1, func(s *sim.Script, image *sim.DiskImage) {
				if isWiped {
					image = sim.NewDiskImage()
				}
				founder := s.GetMachine(1)
				founder.CrashProcess(sim.CrashPowerLoss)
				isolation := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.InvolvesEndpoint(founder.ID) && max(p.From, p.To) < sim.FirstHostID })
				founder.Image = image
				founder.StartProcess()
				s.SleepFor(30 * time.Second)
				leaderCount := founder.Process.Node.GetLeaderCount()
				s.Require(leaderCount == 0, "the isolated founder leads %d partitions, expected 0", leaderCount)
				s.Network.RemoveFilter(isolation)
				s.WaitUntilHealthy()
				s.TransferLeader(1, 1)
				s.RequireValue(s.Store, sim.FirstKey, "new")
			})
		})
	}
}

func TestSoleVoterNeitherGrowsWithoutJoinNorMoves(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount = 1
	sim.RunScript(t, config, func(s *sim.Script) {
		s.StartControllers(placement.DefaultSettings())
		s.JoinNode()
		s.JoinNode()
		s.SleepFor(30 * time.Second)
		s.RequireSuccess("keep one replica", s.CheckHealth())
		statuses, err := s.GetPartitionStatuses(1)
		s.RequireSuccess("get the status", err)
		s.Require(strings.Contains(statuses[1].GetLeader().GetDetail(), "--join"), "expected a detail that names --join:%s", statuses[1])
		_, err = s.Admin.MoveReplica(s.NewContext(), 1, 1, 2)
		s.Require(err != nil && strings.Contains(err.Error(), "add nodes first"), "the move returned %v, expected a refusal", err)
		err = placement.StartDecommission(s.NewContext(), s.Admin, 1)
		s.Require(err != nil && strings.Contains(err.Error(), "add nodes first"), "the decommission returned %v, expected a refusal", err)
	})
}
