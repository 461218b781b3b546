package handoff

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// runOpenLoopWrites writes 1 KB to each of keys every 10 ms. It returns the latency of the slowest write
// that has started after settleDuration.
func runOpenLoopWrites(s *sim.Script, keys [][]byte, settleDuration, duration time.Duration) (maxLatency time.Duration) {
	var tasks []*sim.Future
	for startTime := s.Now; s.Now < startTime+duration; s.SleepFor(10 * time.Millisecond) {
		for _, prefix := range keys {
			key, arrivalTime := fmt.Appendf(nil, "%s/%d", prefix, len(tasks)), s.Now
			tasks = append(tasks, s.Control.StartTask(func() error {
				err := s.Store.Put(s.NewContext(), key, make([]byte, 1000))
				if arrivalTime >= startTime+settleDuration {
					maxLatency = max(maxLatency, s.Now-arrivalTime)
				}
				return err
			}))
		}
	}
	s.WaitForAll("the writes", tasks)
	return maxLatency
}

// dataFaults delay the data connections to nodeIDs. Their pings stay fast.
var dataFaults = map[string]func(s *sim.Script, nodeIDs ...uint64){
	"saturated": func(s *sim.Script, nodeIDs ...uint64) {
		const bytesPerSecond = 100_000
		idleTimes := map[uint64]time.Duration{}
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			if s.Network.GetDelay != nil && p.Class == env.ClassData && slices.Contains(nodeIDs, p.To) {
				idleTimes[p.To] = max(idleTimes[p.To], s.Now) + time.Duration(sim.GetEntryBytes(p))*time.Second/bytesPerSecond
			}
			return false
		})
		s.Network.GetDelay = func(route sim.Link) time.Duration {
			if route.Class != env.ClassData || route.From >= sim.FirstHostID {
				return 0
			}
			return max(idleTimes[route.To]-s.Now, 0)
		}
	},
	"lossy": func(s *sim.Script, nodeIDs ...uint64) {
		const retransmissionTimeout = 200 * time.Millisecond
		s.Network.GetDelay = func(route sim.Link) time.Duration {
			if route.Class == env.ClassData && route.From < sim.FirstHostID && slices.Contains(nodeIDs, route.To) && s.DrawBool(0.03) {
				return retransmissionTimeout
			}
			return 0
		}
	},
}

// runDataFaultScripts runs body with one busy partition on each of three nodes.
func runDataFaultScripts(t *testing.T, body func(s *sim.Script, keys [][]byte, applyFault func(*sim.Script, ...uint64))) {
	for name, applyFault := range dataFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config, keys := sim.NewConfigWithPartitions(3)
			sim.RunScriptSeeds(t, config, 3, func(s *sim.Script) {
				s.TransferLeader(3, 3)
				runOpenLoopWrites(s, keys, 0, time.Second)
				body(s, keys, applyFault)
				s.Network.GetDelay = nil
			})
		})
	}
}

func TestNodeWithSlowCommitsHandsOffItsLeaders(t *testing.T) {
	t.Parallel()
	runDataFaultScripts(t, func(s *sim.Script, keys [][]byte, applyFault func(*sim.Script, ...uint64)) {
		failoverCount := s.SumNodeMetric("takeovers_unplanned")
		applyFault(s, 1)
		maxLatency := runOpenLoopWrites(s, keys, 4*time.Second, 5*time.Second)
		requireNoLeaders(s, 1)
		requireDegradations(s, "commits are slow", "", "")
		s.Require(maxLatency < 100*time.Millisecond, "the slowest write from 4 s after the fault took %v, expected less than 100ms", maxLatency)
		addedCount := s.SumNodeMetric("takeovers_unplanned") - failoverCount
		s.Require(addedCount == 0, "%d leaders changed without a handoff, expected 0", addedCount)
	})
}

func TestSlowCommitsOfAllNodesMoveNoLeaders(t *testing.T) {
	t.Parallel()
	runDataFaultScripts(t, func(s *sim.Script, keys [][]byte, applyFault func(*sim.Script, ...uint64)) {
		applyFault(s, 1, 2, 3)
		requireStableLeaders(s, func() { runOpenLoopWrites(s, keys, 0, 4*time.Second) })
	})
}

func TestCommitsOfDistantNodeAreNotSlow(t *testing.T) {
	t.Parallel()
	config, keys := sim.NewConfigWithPartitions(3)
	sim.RunScriptSeeds(t, config, 2, func(s *sim.Script) {
		for _, m := range s.Machines {
			m.CrashProcess(sim.CrashKill)
		}
		setRoundTrip(s, 1, 150*time.Millisecond)
		for _, m := range s.Machines {
			m.StartProcess()
		}
		for id := uint64(1); id <= 3; id++ {
			s.TransferLeader(id, id)
		}
		s.WaitUntilHealthy()
		requireStableLeaders(s, func() { runOpenLoopWrites(s, keys, 0, 4*time.Second) })
	})
}
