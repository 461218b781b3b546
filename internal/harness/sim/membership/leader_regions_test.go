package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// preferenceDuration exceeds the first hold-down of a preferred node.
const preferenceDuration = 12 * time.Second

func newRegionsConfig(zones ...string) sim.ClusterConfig {
	config := sim.NewScriptConfig()
	config.NodeCount, config.Zones, config.Policy = len(zones), map[uint64]string{}, &api.ClusterPolicy{LeaderRegions: []string{"a", "b"}}
	for index, zone := range zones {
		config.Zones[uint64(index+1)] = zone
	}
	return config
}

func requireLeadersOn(s *sim.Script, situation string, expectedIDs ...uint64) {
	for _, id := range []uint64{1, 2, api.MetadataPartitionID} {
		leaderID := s.LocatePartition(id).LeaderId
		s.Require(slices.Contains(expectedIDs, leaderID), "%s, node %d leads partition %d, expected one of %v", situation, leaderID, id, expectedIDs)
	}
}

func TestLeadersFollowRegionOrder(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, newRegionsConfig("c/1", "b/1", "a/1"), 2, func(s *sim.Script) {
		s.SleepFor(preferenceDuration)
		requireLeadersOn(s, "after the founding", 3)
		cutFromB, cutFromC := s.CutLink(3, 2), s.CutLink(3, 1)
		s.SleepFor(3 * time.Second)
		requireLeadersOn(s, "without region a", 2)
		s.Network.RemoveFilter(cutFromB)
		s.SleepFor(preferenceDuration)
		requireLeadersOn(s, "after a partial return", 2)
		s.Network.RemoveFilter(cutFromC)
		s.SleepFor(3 * time.Second)
		requireLeadersOn(s, "during the hold-down", 2)
		s.SleepFor(preferenceDuration)
		requireLeadersOn(s, "after the return", 3)
		_, err := s.Admin.TransferLeader(s.NewContext(), 1, 1)
		s.Require(err != nil, "a transfer to region c has succeeded, expected a refusal")
	})
}

func TestPreferredNodesLeadOnBothLoops(t *testing.T) {
	t.Parallel()
	const loopCount, partitionCount = 2, 12
	config := newRegionsConfig("a/1", "a/2", "b/1", "b/2", "c/1")
	config.LoopCount, config.Policy.ReplicaCount, config.SplitKeys = loopCount, api.MaxVoterCount, nil
	for index := range partitionCount - 1 {
		config.SplitKeys = append(config.SplitKeys, string(rune('b'+index)))
	}
	result := sim.RunScenario(*sim.FirstSeed, sim.GetTraceWriter(), func(c *sim.Cluster) {
		c.StartNodes(config)
		s := &sim.Script{Cluster: c, Admin: c.Control.ConnectAdmin()}
		s.StartControllers(placement.DefaultSettings())
		s.SleepFor(2 * preferenceDuration)
		// leaderCounts is indexed by node ID minus 1, and by loop.
		var leaderCounts [2][loopCount]int
		for id := uint64(1); id <= partitionCount; id++ {
			leaderID := s.LocatePartition(id).LeaderId
			s.Require(leaderID == 1 || leaderID == 2, "node %d leads partition %d, expected node 1 or 2", leaderID, id)
			leaderCounts[leaderID-1][id%loopCount]++
		}
		s.Require(!slices.Contains(leaderCounts[0][:], 0) && !slices.Contains(leaderCounts[1][:], 0), "the leaders by node and loop are %v, expected no 0", leaderCounts)
	})
	if result.Failure != nil {
		t.Fatalf("seed %d failed %v", *sim.FirstSeed, result.Failure)
	}
}

func TestPolicyReachesAbsentNodeAndSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, newRegionsConfig("c/1", "b/1", "a/1"), 2, func(s *sim.Script) {
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		_, err := s.Admin.UpdatePolicy(s.NewContext(), func(policy *api.ClusterPolicy) { policy.LeaderRegions = []string{"c"} })
		s.RequireSuccess("update the policy", err)
		s.GetMachine(1).CrashProcess(sim.CrashPowerLoss)
		s.GetMachine(2).CrashProcess(sim.CrashPowerLoss)
		for _, m := range s.Machines {
			m.StartProcess()
		}
		s.SleepFor(preferenceDuration)
		requireLeadersOn(s, "after the restart", 1)
		status, err := s.Admin.GetNodeStatus(s.NewContext(), 3)
		s.Require(slices.Equal(status.GetPolicy().GetLeaderRegions(), []string{"c"}), "node 3 has policy %v and error %v, expected leader region c", status.GetPolicy(), err)
	})
}

func TestRegionDrainKeepsTransactions(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, newRegionsConfig("a/1", "a/2", "b/1", "b/2", "c/1"), 2, func(s *sim.Script) {
		s.SleepFor(preferenceDuration)
		txn := s.BeginWithLocks(sim.FirstKey)
		s.RequireSuccess("drain region a", s.Admin.DrainNodes(s.NewContext(), []uint64{1, 2}))
		requireLeadersOn(s, "after the drain", 3, 4)
		s.Require(s.Admin.DrainNodes(s.NewContext(), []uint64{3, 4}) != nil, "a second region was drained, expected a refusal")
		s.RequireSuccess("undrain region a", s.Admin.UndrainNodes(s.NewContext(), []uint64{1, 2}))
		s.SleepFor(time.Second)
		requireLeadersOn(s, "after the undrain", 1, 2)
		s.RequireSuccess("commit", txn.Commit(s.NewContext()))
	})
}

func TestZoneOutageSuspendsReplacementUntilDeclaredLost(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, newRegionsConfig("a", "a", "b", "b", "c", "c"), 1, func(s *sim.Script) {
		settings, lostIDs := placement.DefaultSettings(), []uint64{5, 6}
		settings.ReplaceAfter = 5 * time.Second
		s.StartControllers(settings)
		hasReplicaInZone := func() bool { return slices.ContainsFunc(lostIDs, s.LocatePartition(1).Partition.HasReplica) }
		for _, id := range lostIDs {
			s.GetMachine(id).CrashProcess(sim.CrashKill)
		}
		s.SleepFor(6 * settings.ReplaceAfter)
		s.Require(hasReplicaInZone(), "the replica in zone c was replaced during its outage")
		s.RequireSuccess("declare zone c lost", s.Admin.DeclareLost(s.NewContext(), lostIDs))
		s.SleepFor(4 * settings.ReplaceAfter)
		s.Require(!hasReplicaInZone(), "the replica in the lost zone c was not replaced")
		for _, id := range lostIDs {
			s.GetMachine(id).StartProcess()
		}
		s.RequireSuccess("wait for the repair", s.Admin.WaitUntilCaughtUp(s.NewContext(), func(error) {}))
		s.Require(hasReplicaInZone(), "the cluster has caught up without a replica in zone c")
	})
}
