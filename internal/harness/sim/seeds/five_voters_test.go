package seeds

import (
	"io"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// runFiveVoterSeed runs the random faults on a cluster that is founded with five replicas.
func runFiveVoterSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		r := &sim.RandomRun{Injector: &sim.Injector{Cluster: c}, StressesMembership: c.DrawBool(0.5)}
		r.DrawWorkload()
		config := r.DrawClusterConfig()
		config.NodeCount, config.Policy = c.DrawInt(5, 6), &api.ClusterPolicy{ReplicaCount: api.MaxVoterCount}
		r.StartNodes(config)
		r.ConnectClients()
		r.RunWorkloadUnderFaults()
		r.CheckResults()
	})
}

func TestFiveVoterSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runFiveVoterSeed, max(*sim.SeedCount/15, 1), []string{"fault_wiped_disk", "fault_rolled_back_disk"})
}

func TestVoterCountSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, sim.RunVoterCountSeed, max(*sim.SeedCount/30, 1), []string{"voter_count_changes"})
}

// runForgottenAcknowledgementSeed wipes node 2 after it alone has acknowledged an entry of node 1. It
// recovers without node 1, node 3 acknowledges the entry too, and nodes 2, 4 and 5 elect a leader.
func runForgottenAcknowledgementSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScriptSeed(seed, trace, sim.NewFiveVoterConfig(), func(s *sim.Script) {
		connectedID := uint64(2)
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return message.PartitionId == 1 && p.InvolvesEndpoint(1) && !p.InvolvesEndpoint(connectedID)
		})
		put := s.Control.StartTask(func() error { return s.Store.Put(s.NewContext(), sim.FirstKey, []byte("paid")) })
		s.SleepFor(s.DrawDuration(50*time.Millisecond, 200*time.Millisecond))
		connectedID = sim.FirstHostID
		s.WipeDisks(2)
		s.SleepFor(sim.FailoverTimeout)
		connectedID = 3
		s.SleepFor(2 * time.Second)
		s.Require(!put.IsDone, "the put has ended although only nodes 1 and 3 have its entry")
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.Network.RemoveFilter(cut)
		s.RequireSuccess("put", s.WaitForTask("the put", put))
		s.RequireValue(s.Store, sim.FirstKey, "paid")
	})
}

func TestForgottenAcknowledgementSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runForgottenAcknowledgementSeed, max(*sim.SeedCount/100, 1), nil)
}

var plantedRecoveryCountBugs = []plantedBug{
	{"a leader that keeps a forgotten acknowledgement", "partition/recovery_counts.go", []replacement{{
		"r.discardAcknowledgements(entry.NodeId)",
		"",
	}}},
	{"a message without the recovery counts of other voters", "partition/recovery_counts.go", []replacement{{
		"entry.NodeId != r.worker.nodeID &&",
		"entry.NodeId == fromNodeID &&",
	}}},
}

// runDemotedVotersSeed runs the random faults while two of five replicas stay away for long enough to be demoted.
func runDemotedVotersSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		r := &sim.RandomRun{Injector: &sim.Injector{Cluster: c}}
		r.DrawWorkload()
		config := r.DrawClusterConfig()
		config.NodeCount, config.Policy = api.MaxVoterCount, &api.ClusterPolicy{ReplicaCount: api.MaxVoterCount}
		r.StartNodes(config)
		r.ConnectClients()
		cut := c.Network.AddFilter(false, func(p *sim.Packet) bool { return p.InvolvesEndpoint(4) || p.InvolvesEndpoint(5) })
		c.SleepFor(sim.SettleDuration)
		c.Schedule(c.DrawDuration(time.Second, sim.SettleDuration), func() { c.Network.RemoveFilter(cut) })
		r.RunWorkloadUnderFaults()
		r.CheckResults()
	})
}

func TestDemotedVotersSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runDemotedVotersSeed, max(*sim.SeedCount/15, 1), []string{"voters_demoted", "copy_counts_checked", "fault_wiped_disk"})
}

var plantedCopyCountBugs = []plantedBug{
	{"an acknowledgement by a quorum of the remaining voters", "partition/copy_gate.go", []replacement{{
		"copyCount < partition.GetMinCopyCount()",
		"copyCount < len(partition.Voters)/2+1",
	}}},
	{"a held response that is sent without its copies", "partition/copy_gate.go", []replacement{{
		"len(g.responses) > 0 && l.hasEnoughCopies(g.responses[0].index)",
		"len(g.responses) > 0",
	}}},
}
