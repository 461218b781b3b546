package seeds

import (
	"io"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// In runSupersededLearnerSeed, node 3 runs with its log from before an unsafe recovery, and gets its
// snapshot late. As a voter, it would take its disk for an old copy, and stop the partition. The leader
// is node 1, which has the recovered state from the operator, or node 2, which has it from a snapshot.
func runSupersededLearnerSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		c.StartNodes(sim.NewScriptConfig())
		s := &sim.Script{Cluster: c, Store: c.Control.ConnectClient(c.GetClientConfig()), Admin: c.Control.ConnectAdmin()}
		s.PutValue(sim.FirstKey, "acknowledged")
		s.GetMachine(3).Process.IsPaused = true
		s.SleepFor(sim.SettleDuration)
		s.GetMachine(2).CrashProcess(sim.CrashKill)
		s.GetMachine(3).Process.ResumeExecution()
		s.SleepFor(sim.SettleDuration)
		isIsolated := true
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return p.To == 3 && message.PartitionId == 1 && (message.GetSnapshotOffer() != nil || isIsolated && message.GetRaft() != nil)
		})
		s.RecoverPartitions(2)
		s.WipeDisks(2)
		s.SleepFor(sim.SettleDuration)
		leaderID := 1 + seed%2
		s.TransferLeader(1, leaderID)
		isIsolated = false
		s.SleepFor(s.DrawDuration(time.Second, 3*time.Second))
		partition := s.GetReplicaStatus(1, leaderID).Route.Partition
		s.Require(!partition.HasVoter(3), "the voters are %v, expected node 3 to be a learner", partition.Voters)
		s.Network.RemoveFilter(cut)
		s.WaitUntilConverged()
		s.RequireValue(s.Store, sim.FirstKey, "acknowledged")
	})
}

func TestSupersededLearnerSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runSupersededLearnerSeed, max(*sim.SeedCount/20, 2), nil)
}
