package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func planRecovery(s *sim.Script, lostNodeIDs ...uint64) *unsaferecovery.Plan {
	plan, err := unsaferecovery.NewRunner(s.Admin).PlanRecovery(s.NewContext(), lostNodeIDs)
	s.RequireSuccess("plan the recovery", err)
	return plan
}

func requireValueOnAllReplicas(s *sim.Script, partitionID uint64, key []byte, expected string) {
	s.WaitUntilHealthy()
	for _, nodeID := range s.LocatePartition(partitionID).Partition.Voters {
		s.TransferLeader(partitionID, nodeID)
		s.RequireValue(s.Store, key, expected)
	}
}

func TestRecoveryDuringFlushOfEarlierOneKeepsRows(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "acknowledged")
		s.WipeDisks(2, 3)
		s.RequireLossReported(sim.FirstKey)
		s.GetMachine(1).Disk.StallEnd = s.Now + 400*time.Millisecond
		s.Require(s.WaitForTask("the first recovery", s.StartRecovery(200*time.Millisecond)) != nil, "the first recovery succeeded, expected an interruption")
		secondErr := s.WaitForTask("the second recovery", s.StartRecovery(20*time.Second))
		s.SleepFor(sim.SettleDuration)
		s.RecoverPartitions()
		requireValueOnAllReplicas(s, 1, sim.FirstKey, "acknowledged")
		s.RequireSuccess("recover for the second time", secondErr)
	})
}

// The survey waits for the lost nodes, and the split falls between its statuses and its routes.
func TestRecoveryKeepsPartitionThatIsSplitOffDuringSurvey(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount = 7
	runSeedScript(t, config, func(s *sim.Script) {
		childKey := []byte("d")
		s.PutValue(childKey, "acknowledged")
		s.CompleteMove(1, 3, 4)
		s.GetMachine(4).Process.IsPaused, s.GetMachine(5).Process.IsPaused = true, true
		s.SleepFor(sim.SettleDuration)
		recovery := s.StartRecovery(30*time.Second, 4, 5)
		s.SleepFor(time.Second)
		_, err := s.Admin.SplitPartition(s.NewContext(), childKey)
		s.RequireSuccess("split", err)
		s.RequireSuccess("recover", s.WaitForTask("the recovery", recovery))
		s.SleepFor(sim.SettleDuration)
		s.RequireValue(s.Control.ConnectClient(s.GetClientConfig()), childKey, "acknowledged")
		s.WipeDisks(4, 5)
	})
}

// The disks return, and commit without node 1, while the request to node 1 is in transit.
func TestDelayedUnsafeRecoveryKeepsPartitionThatServesAgain(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		originals := s.WipeDisks(2, 3)
		s.RequireLossReported(sim.FirstKey)
		delay := s.BlockUnsafeRecoveries(true, func(*api.Descriptor) bool { return true })
		recovery := s.StartRecovery(30 * time.Second)
		s.SleepFor(time.Second)
		s.GetMachine(2).RestartFrom(originals[0])
		s.GetMachine(3).RestartFrom(originals[1])
		s.WaitUntilHealthy()
		s.TransferLeader(1, 2)
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool { return p.To == 1 && message.GetRaft() != nil })
		s.PutValue(sim.FirstKey, "acknowledged")
		s.Network.RemoveFilter(delay)
		s.SleepFor(2 * time.Second)
		s.Network.RemoveFilter(cut)
		err := s.WaitForTask("the recovery", recovery)
		requireValueOnAllReplicas(s, 1, sim.FirstKey, "acknowledged")
		requireRefusal(s, "the delayed recovery", err)
	})
}

func TestRecoveryPlanIsRefusedAfterAnotherRecoveryHasBegun(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.WipeDisks(2, 3)
		s.RequireLossReported(sim.FirstKey)
		plan := planRecovery(s)
		delay := s.BlockUnsafeRecoveries(true, func(*api.Descriptor) bool { return true })
		other := s.StartRecovery(30 * time.Second)
		s.SleepFor(time.Second)
		requireRefusal(s, "the earlier plan", unsaferecovery.NewRunner(s.Admin).RecoverPartitions(s.Control.NewTimeoutContext(time.Second), plan))
		s.Network.RemoveFilter(delay)
		s.RequireSuccess("recover", s.WaitForTask("the other recovery", other))
	})
}

// runSeedScript is RunScript without its choice of leaders, which needs nodes 1 and 2 as voters.
func runSeedScript(t *testing.T, config sim.ClusterConfig, body func(s *sim.Script)) {
	t.Helper()
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+min(*sim.SeedCount, sim.ScriptSeedCount); seed++ {
		actual := sim.RunScenario(seed, sim.GetTraceWriter(), func(c *sim.Cluster) {
			c.StartNodes(config)
			body(&sim.Script{Cluster: c, Store: c.Control.ConnectClient(c.GetClientConfig()), Admin: c.Control.ConnectAdmin()})
			c.WaitUntilConverged()
		})
		if actual.Failure != nil {
			t.Fatalf("seed %d failed %v", seed, actual.Failure)
		}
	}
}
