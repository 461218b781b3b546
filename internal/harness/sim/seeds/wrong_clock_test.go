package seeds

import (
	"io"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

const wallClockPath = "cluster/wallclock/clock.go"

var plantedWallClockBugs = []plantedBug{
	{"a commit with the unclamped time", "txn/commit.go", []replacement{{"m.GetClampedTime()", "m.Runtime.GetWallTime()"}}},
	{"a feed read that logs the unclamped time", "txn/feed/read.go", []replacement{{"s.leader.GetClampedTime()", "s.leader.Runtime.GetWallTime()"}}},
	{"a clamp without a lower bound", wallClockPath, []replacement{{"max(wallTime, referenceTime-int64(MaxOffset))", "wallTime"}}},
	{"two clocks without the last median", wallClockPath, []replacement{{"origins = append(origins, lastMedian)", ""}}},
	{"a new process that ignores its peer's median", wallClockPath, []replacement{{"lastMedian = max(lastMedian, s.median)", ""}}},
	{"a first sample that waits for the tick", wallClockPath, []replacement{{"\t\tc.UpdateMedian()\n", ""}}},
}

// runWrongClockSeed requires all timestamps to be within a second of the true time, while
// one node's clock jumps by an hour and nodes restart, stop and pause.
func runWrongClockSeed(seed uint64, trace io.Writer) sim.Result {
	config := sim.NewScriptConfig()
	config.ClampsClocks = true
	return sim.RunScriptSeed(seed, trace, config, func(s *sim.Script) {
		const stepCount = 12
		s.SleepFor(time.Second)
		_, err := s.Store.CreateFeed(s.NewContext(), client.FeedConfig{Name: "all"})
		s.RequireSuccess("create a feed", err)
		wrongMachine := sim.DrawElement(s.Scheduler, s.Machines...)
		var stoppedMachine *sim.Machine
		for range stepCount {
			// The timestamps of earlier commits would hide a clock that is behind.
			s.SleepFor(s.DrawDuration(0, 3*time.Second))
			target := sim.DrawElement(s.Scheduler, s.Machines...)
			switch step := s.DrawInt(0, 4); {
			case target == stoppedMachine:
				target.StartProcess()
				stoppedMachine = nil
			case step == 0 && stoppedMachine == nil:
				target.CrashProcess(sim.DrawElement(s.Scheduler, sim.CrashKill, sim.CrashPowerLoss))
				stoppedMachine = target
				s.Counters["stopped_nodes"]++
			case step == 1:
				target.Process.IsPaused = true
				s.SleepFor(s.DrawDuration(0, 5*time.Second))
				target.Process.ResumeExecution()
			case step == 2:
				target.CrashProcess(sim.CrashKill)
				target.StartProcess()
				s.Counters["restarted_nodes"]++
				requireCorrectMedian(s, target)
				// The restarted replicas need both peers to recover.
				if stoppedMachine != nil {
					stoppedMachine.StartProcess()
					stoppedMachine = nil
				}
			default:
				wrongMachine.ClockOffset = sim.DrawElement(s.Scheduler, -time.Hour, time.Hour)
				s.Counters["clock_jumps"]++
			}
			requireCorrectTimestamps(s)
		}
	})
}

// requireCorrectMedian requires the new process of m to have a correct median before its second tick.
func requireCorrectMedian(s *sim.Script, m *sim.Machine) {
	s.SleepFor(50 * time.Millisecond)
	medianError := m.ClockOffset - m.Process.Node.GetClockOffset()
	s.Require(medianError.Abs() < time.Second, "the median of node %d is off by %v after its start", m.ID, medianError)
}

func requireCorrectTimestamps(s *sim.Script) {
	for _, key := range [][]byte{sim.FirstKey, sim.SecondKey} {
		startTime, txn := s.GetWallTimeAt(0), s.Store.Begin()
		if txn.Commit(s.NewContext(), client.Put(key, nil)) != nil {
			continue
		}
		timestamp := txn.GetCommitTimestamp()
		lag, lead := time.Duration(startTime-timestamp), time.Duration(timestamp-s.GetWallTimeAt(0))
		s.Require(lag <= time.Second && lead <= time.Second, "the timestamp of a commit of %q is off by %v", key, lead)
		s.Counters["dated_commits"]++
	}
	for event, err := range s.Store.ReadFeed(s.NewContext(), "all", client.FeedOptions{Until: s.GetWallTimeAt(0)}) {
		s.RequireSuccess("read the feed", err)
		s.Require(event.Timestamp <= s.GetWallTimeAt(time.Second), "the feed has reached the future timestamp %d", event.Timestamp)
	}
}

func TestWrongClockSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runWrongClockSeed, *sim.SeedCount/10, []string{"dated_commits", "clock_jumps", "stopped_nodes", "restarted_nodes"})
}

// runClampedClockSeed is RunSeed with the clamp, which the other scenarios omit.
func runClampedClockSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		r := &sim.RandomRun{Injector: &sim.Injector{Cluster: c}, HasShortRetention: c.DrawBool(0.3)}
		r.DrawWorkload()
		config := r.DrawClusterConfig()
		config.ClampsClocks = true
		r.StartNodes(config)
		r.ConnectClients()
		r.JumpNodeClock(sim.DrawElement(r.Scheduler, r.Machines...))
		r.RunWorkloadUnderFaults()
		r.CheckResults()
	})
}

func TestClampedClockSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runClampedClockSeed, *sim.SeedCount/10, []string{"fault_clock_jump"})
}
