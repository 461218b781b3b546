package handoff

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// requireDegradations checks the start of each node's reason. "" stands for no reason.
func requireDegradations(s *sim.Script, expected ...string) {
	for index, prefix := range expected {
		status, err := s.Admin.GetNodeStatus(s.NewContext(), uint64(index+1))
		s.RequireSuccess("get a node's status", err)
		actual := status.Degradation
		s.Require(strings.HasPrefix(actual, prefix) && (actual == "") == (prefix == ""), "node %d has degradation %q, expected %q", index+1, actual, prefix)
	}
}

func requireNoLeaders(s *sim.Script, nodeID uint64) {
	leaderCount := s.GetMachine(nodeID).Process.Node.GetLeaderCount()
	s.Require(leaderCount == 0, "node %d leads %d partitions, expected 0", nodeID, leaderCount)
}

func TestSlowNodeHandsOffItsLeaders(t *testing.T) {
	t.Parallel()
	sim.RunSlowdownScripts(t, sim.NewCopyConfig(), func(s *sim.Script, fault sim.Slowdown) {
		commitAll := s.OpenCopiedTransactions()
		failoverCount := s.SumNodeMetric("takeovers_unplanned")
		fault.Apply(s, 1, 1)
		maxLatency := s.RunWrites(3 * time.Second)
		requireNoLeaders(s, 1)
		s.Require(maxLatency < time.Second, "the slowest write took %v, expected less than 1s", maxLatency)
		requireDegradations(s, fault.Name, "", "")
		addedCount := s.SumNodeMetric("takeovers_unplanned") - failoverCount
		s.Require(addedCount == 0, "%d leaders changed without a handoff, expected 0", addedCount)
		commitAll()
	})
}

func TestDegradedNodeReceivesNoLeaders(t *testing.T) {
	t.Parallel()
	sim.RunSlowdownScripts(t, sim.NewScriptConfig(), func(s *sim.Script, fault sim.Slowdown) {
		fault.Apply(s, 1, 1)
		s.RunWrites(time.Second)
		takeoverCount := countTakeovers(s.GetMachine(1).Process)
		_, err := s.Admin.TransferLeader(s.NewContext(), 1, 1)
		s.Require(err != nil && strings.Contains(err.Error(), "degraded"), "the transfer returned %v, expected a refusal of the degraded node", err)
		// The longest syncs of the slow disk count as stalls, during which a drain must be refused.
		deadline := s.Now + sim.LivenessTimeout
		for err = s.Admin.Drain(s.NewContext(), 2); err != nil; err = s.Admin.Drain(s.NewContext(), 2) {
			status, statusErr := s.Admin.GetNodeStatus(s.NewContext(), 1)
			s.Require(statusErr == nil && status.Stalled, "the drain returned %v, expected success unless node 1 is stalled", err)
			s.Require(strings.Contains(err.Error(), "its majority") && s.Now < deadline, "the drain returned %v, expected a temporary refusal for the majority", err)
			s.SleepFor(sim.SlowSyncLatency)
		}
		s.RequireSuccess("undrain", s.Admin.Undrain(s.NewContext(), 2))
		s.RunWrites(time.Second)
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		s.RunWrites(2 * time.Second)
		addedCount := countTakeovers(s.GetMachine(1).Process) - takeoverCount
		s.Require(addedCount == 0, "the degraded node took over %d partitions, expected 0", addedCount)
	})
}

func countTakeovers(p *sim.Process) uint64 {
	counters := p.Node.GetMetrics().Snapshot()
	return counters["takeovers_planned"] + counters["takeovers_unplanned"]
}

func requireStableLeaders(s *sim.Script, run func()) {
	countChanges := func() uint64 { return s.SumNodeMetric("switches_started") + s.SumNodeMetric("campaigns") }
	initialCount := countChanges()
	run()
	s.Require(countChanges() == initialCount, "the nodes started %d switches or campaigns, expected 0", countChanges()-initialCount)
}

func TestSlowMajorityMovesNoLeaders(t *testing.T) {
	t.Parallel()
	sim.RunSlowdownScripts(t, sim.NewScriptConfig(), func(s *sim.Script, fault sim.Slowdown) {
		requireStableLeaders(s, func() {
			for _, nodeIDs := range [][]uint64{{1, 2, 3}, {1, 2}} {
				fault.Apply(s, 1, nodeIDs...)
				s.RunWrites(5 * time.Second)
				requireDegradations(s, "", "", "")
				fault.Apply(s, 0, nodeIDs...)
				s.RunWrites(time.Second)
			}
		})
	})
}

func TestDistantNodeKeepsItsLeaders(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		for _, m := range s.Machines {
			m.CrashProcess(sim.CrashKill)
		}
		sim.Slowdowns[1].Apply(s, 1, 1)
		for _, m := range s.Machines {
			m.StartProcess()
		}
		s.TransferLeader(1, 1)
		s.WaitUntilHealthy()
		requireStableLeaders(s, func() { s.RunWrites(5 * time.Second) })
		requireDegradations(s, "", "", "")
	})
}

func TestSlowNodeIsDegradedAfterItsRestart(t *testing.T) {
	t.Parallel()
	sim.RunSlowdownScripts(t, sim.NewScriptConfig(), func(s *sim.Script, fault sim.Slowdown) {
		fault.Apply(s, 1, 1)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.GetMachine(1).StartProcess()
		s.RunWrites(3 * time.Second)
		requireDegradations(s, fault.Name, "", "")
	})
}

func TestRecoveredNodeRegainsLeadersWithoutFlapping(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.SplitKeys = []string{"m", "y", "z", "z1", "z2"}
	sim.RunSlowdownScripts(t, config, func(s *sim.Script, fault sim.Slowdown) {
		settings := placement.DefaultSettings()
		settings.BalanceAfter, settings.TransferCooldown = time.Second, time.Second
		s.StartControllers(settings)
		fault.Apply(s, 1, 1)
		s.RunWrites(time.Second)
		takeoverCount := countTakeovers(s.GetMachine(1).Process)
		for _, factor := range []time.Duration{0, 1, 0, 1} {
			fault.Apply(s, factor, 1)
			s.RunWrites(3 * time.Second)
		}
		addedCount := countTakeovers(s.GetMachine(1).Process) - takeoverCount
		s.Require(addedCount == 0, "the intermittently slow node took over %d partitions, expected 0", addedCount)
		requireNoLeaders(s, 1)

		fault.Apply(s, 0, 1)
		s.WaitUntil("the recovered node leads", func() error {
			if s.GetMachine(1).Process.Node.GetLeaderCount() == 0 {
				return fmt.Errorf("node 1 leads no partition")
			}
			return nil
		})
		requireDegradations(s, "", "", "")
	})
}
