package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/cluster/placement"
)

const (
	slowSyncLatency = 450 * time.Millisecond
	slowLinkDelay   = 50 * time.Millisecond
	// degradedWriteInterval spaces the writes of runWrites.
	degradedWriteInterval = 20 * time.Millisecond
)

// slowdown makes a node slow, or with a factor of 0 ends that.
type slowdown struct {
	name  string
	apply func(s *script, factor time.Duration, nodeIDs ...uint64)
}

var slowdowns = []slowdown{
	{"disk", func(s *script, factor time.Duration, nodeIDs ...uint64) {
		for _, id := range nodeIDs {
			s.getMachine(id).disk.slowdown = factor * slowSyncLatency
		}
	}},
	{"network", func(s *script, factor time.Duration, nodeIDs ...uint64) {
		s.network.getDelay = func(route link) (delay time.Duration) {
			for _, id := range nodeIDs {
				if route.from == id {
					delay = factor * slowLinkDelay
				}
			}
			return delay
		}
	}},
}

func runSlowdownScripts(t *testing.T, config clusterConfig, body func(s *script, fault slowdown)) {
	for _, fault := range slowdowns {
		t.Run(fault.name, func(t *testing.T) {
			runScript(t, config, func(s *script) {
				s.runWrites(time.Second)
				body(s, fault)
			})
		})
	}
}

// runWrites writes to partitions 1 and 2 in an open loop, and returns the longest latency.
func (s *script) runWrites(duration time.Duration) (maxLatency time.Duration) {
	var writes []*future
	for endTime := s.now + duration; s.now < endTime; s.sleepFor(degradedWriteInterval) {
		key, startTime := fmt.Appendf(nil, "%c%d", "bn"[len(writes)%2], len(writes)), s.now
		writes = append(writes, s.control.startTask(func() error {
			err := s.store.Put(s.newContext(), key, key)
			maxLatency = max(maxLatency, s.now-startTime)
			return err
		}))
	}
	for _, write := range writes {
		s.requireSuccess("put", s.waitForTask("a write", write))
	}
	return maxLatency
}

func (s *script) sumNodeMetric(name string) (total uint64) {
	for _, m := range s.machines {
		if m.process != nil {
			total += m.process.node.GetMetrics().Snapshot()[name]
		}
	}
	return total
}

// requireDegradations checks the start of each node's reason. "" stands for no reason.
func (s *script) requireDegradations(expected ...string) {
	for index, prefix := range expected {
		status, err := s.admin.GetNodeStatus(s.newContext(), uint64(index+1))
		s.requireSuccess("get a node's status", err)
		actual := status.Degradation
		s.require(strings.HasPrefix(actual, prefix) && (actual == "") == (prefix == ""), "node %d has degradation %q, expected %q", index+1, actual, prefix)
	}
}

func (s *script) requireNoLeaders(nodeID uint64) {
	leaderCount := s.getMachine(nodeID).process.node.GetLeaderCount()
	s.require(leaderCount == 0, "node %d leads %d partitions, expected 0", nodeID, leaderCount)
}

func TestSlowNodeHandsOffItsLeaders(t *testing.T) {
	runSlowdownScripts(t, newCopyConfig(), func(s *script, fault slowdown) {
		commitAll := s.openCopiedTransactions()
		failoverCount := s.sumNodeMetric("takeovers_unplanned")
		fault.apply(s, 1, 1)
		maxLatency := s.runWrites(3 * time.Second)
		s.requireNoLeaders(1)
		s.require(maxLatency < time.Second, "the slowest write took %v, expected less than 1s", maxLatency)
		s.requireDegradations(fault.name, "", "")
		addedCount := s.sumNodeMetric("takeovers_unplanned") - failoverCount
		s.require(addedCount == 0, "%d leaders changed without a handoff, expected 0", addedCount)
		commitAll()
	})
}

func TestDegradedNodeReceivesNoLeaders(t *testing.T) {
	runSlowdownScripts(t, newScriptConfig(), func(s *script, fault slowdown) {
		fault.apply(s, 1, 1)
		s.runWrites(time.Second)
		takeoverCount := s.getMachine(1).process.countTakeovers()
		_, err := s.admin.TransferLeader(s.newContext(), 1, 1)
		s.require(err != nil && strings.Contains(err.Error(), "degraded"), "the transfer returned %v, expected a refusal of the degraded node", err)
		// The longest syncs of the slow disk count as stalls, during which a drain must be refused.
		deadline := s.now + livenessTimeout
		for err = s.admin.Drain(s.newContext(), 2); err != nil; err = s.admin.Drain(s.newContext(), 2) {
			status, statusErr := s.admin.GetNodeStatus(s.newContext(), 1)
			s.require(statusErr == nil && status.Stalled, "the drain returned %v, expected success unless node 1 is stalled", err)
			s.require(strings.Contains(err.Error(), "its majority") && s.now < deadline, "the drain returned %v, expected a temporary refusal for the majority", err)
			s.sleepFor(slowSyncLatency)
		}
		s.requireSuccess("undrain", s.admin.Undrain(s.newContext(), 2))
		s.runWrites(time.Second)
		s.getMachine(3).crashProcess(crashKill)
		s.runWrites(2 * time.Second)
		addedCount := s.getMachine(1).process.countTakeovers() - takeoverCount
		s.require(addedCount == 0, "the degraded node took over %d partitions, expected 0", addedCount)
	})
}

func (p *process) countTakeovers() uint64 {
	counters := p.node.GetMetrics().Snapshot()
	return counters["takeovers_planned"] + counters["takeovers_unplanned"]
}

func (s *script) requireStableLeaders(run func()) {
	countChanges := func() uint64 { return s.sumNodeMetric("switches_started") + s.sumNodeMetric("campaigns") }
	initialCount := countChanges()
	run()
	s.require(countChanges() == initialCount, "the nodes started %d switches or campaigns, expected 0", countChanges()-initialCount)
}

func TestSlowMajorityMovesNoLeaders(t *testing.T) {
	runSlowdownScripts(t, newScriptConfig(), func(s *script, fault slowdown) {
		s.requireStableLeaders(func() {
			for _, nodeIDs := range [][]uint64{{1, 2, 3}, {1, 2}} {
				fault.apply(s, 1, nodeIDs...)
				s.runWrites(5 * time.Second)
				s.requireDegradations("", "", "")
				fault.apply(s, 0, nodeIDs...)
				s.runWrites(time.Second)
			}
		})
	})
}

func TestDistantNodeKeepsItsLeaders(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		for _, m := range s.machines {
			m.crashProcess(crashKill)
		}
		slowdowns[1].apply(s, 1, 1)
		for _, m := range s.machines {
			m.startProcess()
		}
		s.transferLeader(1, 1)
		s.waitUntilHealthy()
		s.requireStableLeaders(func() { s.runWrites(5 * time.Second) })
		s.requireDegradations("", "", "")
	})
}

func TestSlowNodeIsDegradedAfterItsRestart(t *testing.T) {
	runSlowdownScripts(t, newScriptConfig(), func(s *script, fault slowdown) {
		fault.apply(s, 1, 1)
		s.getMachine(1).crashProcess(crashKill)
		s.getMachine(1).startProcess()
		s.runWrites(3 * time.Second)
		s.requireDegradations(fault.name, "", "")
	})
}

func TestRecoveredNodeRegainsLeadersWithoutFlapping(t *testing.T) {
	config := newScriptConfig()
	config.splitKeys = []string{"m", "y", "z", "z1", "z2"}
	runSlowdownScripts(t, config, func(s *script, fault slowdown) {
		settings := placement.DefaultSettings()
		settings.BalanceAfter, settings.TransferCooldown = time.Second, time.Second
		s.startControllers(settings)
		fault.apply(s, 1, 1)
		s.runWrites(time.Second)
		takeoverCount := s.getMachine(1).process.countTakeovers()
		for _, factor := range []time.Duration{0, 1, 0, 1} {
			fault.apply(s, factor, 1)
			s.runWrites(3 * time.Second)
		}
		addedCount := s.getMachine(1).process.countTakeovers() - takeoverCount
		s.require(addedCount == 0, "the intermittently slow node took over %d partitions, expected 0", addedCount)
		s.requireNoLeaders(1)

		fault.apply(s, 0, 1)
		s.waitUntil("the recovered node leads", func() error {
			if s.getMachine(1).process.node.GetLeaderCount() == 0 {
				return fmt.Errorf("node 1 leads no partition")
			}
			return nil
		})
		s.requireDegradations("", "", "")
	})
}
