package handoff

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// quarterCoreCompetitorCount leaves a loop 25% of its core.
const quarterCoreCompetitorCount = 3

// maxStarvedDrainTime is that of the active storm, whose drain takes 0.8 s on a whole core. A commit
// can wait for most of it, which TestKnownIssueStarvedDrainDelaysCommits shows.
const maxStarvedDrainTime = 4 * time.Second

func startActiveStorm(script *sim.Script) *storm {
	s := &storm{Script: script}
	s.openTransactions()
	s.startArrivals(1250*time.Millisecond/stormTransactionCount, func(txn *stormTransaction) { s.startWrite(txn, 100) })
	s.SleepFor(time.Second)
	return s
}

// drainStarvedNode requires that every transaction of an active storm commits, and returns the longest commit's duration.
func drainStarvedNode(t *testing.T, script *sim.Script) time.Duration {
	s := startActiveStorm(script)
	s.GetMachine(1).CompetitorCount = quarterCoreCompetitorCount
	s.startArrivals(stormCommitInterval, s.startCommit)
	startTime := s.Now
	s.RequireMaxDuration("the drain", maxStarvedDrainTime, func() { s.RequireSuccess("drain", s.Admin.Drain(s.NewContext(), 1)) })
	t.Logf("the drain took %v", s.Now-startTime)
	s.commitRemaining()
	t.Logf("the slowest commit took %v", s.maxCommitTime)
	return s.maxCommitTime
}

func TestStarvedNodeDrainsWithAllTransactions(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, newStormConfig(), 2, func(s *sim.Script) {
		maxCommitTime := drainStarvedNode(t, s)
		s.Require(maxCommitTime <= maxStarvedDrainTime, "the slowest commit took %v, expected at most %v", maxCommitTime, maxStarvedDrainTime)
	})
}

// Expected to fail: no commit may take over a second during the drain.
func TestKnownIssueStarvedDrainDelaysCommits(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, newStormConfig(), 2, func(s *sim.Script) {
		maxCommitTime := drainStarvedNode(t, s)
		s.ExpectKnownIssue(maxCommitTime > time.Second, maxCommitTime)
	})
}

// A preempting handoff is sealed before its target has acknowledged its chunks.
func TestStarvedDrainKeepsTransactionsIfTargetIsCutOff(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, newStormConfig(), 1, func(script *sim.Script) {
		s := startActiveStorm(script)
		s.GetMachine(1).CompetitorCount = quarterCoreCompetitorCount
		drain := s.Control.StartTask(func() error { return s.Admin.Drain(s.NewContext(), 1) })
		for !s.GetMachine(1).Process.Node.IsPreempting() {
			s.Require(!drain.IsDone, "the drain has ended, expected that node 1 preempts its requests first")
			s.SleepFor(time.Millisecond)
		}
		s.CutLink(1, 2)
		s.RequireSuccess("drain", s.WaitForTask("the drain", drain))
		s.commitRemaining()
	})
}

// degradeStarvedNode returns an active storm in which node 1 counts as starved.
func degradeStarvedNode(script *sim.Script) *storm {
	s := startActiveStorm(script)
	s.GetMachine(1).CompetitorCount = quarterCoreCompetitorCount
	s.SleepFor(2 * time.Second)
	requireDegradations(script, api.StarvedPrefix, "", "")
	return s
}

func TestStarvedNodeShedsItsLeaders(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, newStormConfig(), 2, func(script *sim.Script) {
		s := degradeStarvedNode(script)
		s.SleepFor(maxStarvedDrainTime)
		requireNoLeaders(script, 1)
		s.commitRemaining()
	})
}

func TestStarvedNodeShedsItsLeadersWithinTimeOfHealthyDrain(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, newStormConfig(), 1, func(script *sim.Script) {
		s := degradeStarvedNode(script)
		s.SleepFor(maxStormDrainTime)
		requireNoLeaders(script, 1)
		s.commitRemaining()
	})
}

func TestEquallyStarvedNodesKeepTheirLeaders(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, newStormConfig(), 2, func(script *sim.Script) {
		s := startActiveStorm(script)
		requireStableLeaders(script, func() {
			for _, m := range s.Machines {
				m.CompetitorCount = quarterCoreCompetitorCount
			}
			s.SleepFor(4 * time.Second)
			requireDegradations(script, "", "", "")
		})
		s.commitRemaining()
	})
}

// The contexts stand for 450 MB, and the new transactions for 300 per second.
func TestLongHandoffOfStarvedNodeDelaysNoNewTransactionForLong(t *testing.T) {
	t.Parallel()
	const addedBytes, arrivalInterval, maxLatency = 6500, stormScale * time.Second / 300, 1500 * time.Millisecond
	const burstIndex, burstCount = 25, 50
	sim.RunScriptSeeds(t, newStormConfig(), 2, func(script *sim.Script) {
		s := &storm{Script: script}
		s.openTransactions()
		for _, txn := range s.transactions {
			if s.startWrite(txn, addedBytes); len(s.tasks) == stormPartitionCount {
				s.waitForTasks()
			}
		}
		s.GetMachine(1).CompetitorCount = quarterCoreCompetitorCount
		drain := s.Control.StartTask(func() error { return s.Admin.Drain(s.NewContext(), 1) })
		var latency time.Duration
		hasPreempted := false
		for index := 0; !drain.IsDone; index++ {
			key, startTime := fmt.Appendf(nil, "y%02d/new-%d", index%stormPartitionCount, index), s.Now
			s.tasks = append(s.tasks, s.Control.StartTask(func() error {
				defer func() { latency = max(latency, s.Now-startTime) }()
				return s.Store.Run(s.NewContext(), func(txn *client.Txn) error {
					if _, _, err := txn.GetForUpdate(s.NewContext(), key); err != nil {
						return err
					}
					return txn.Put(s.NewContext(), key, nil)
				})
			}))
			hasPreempted = hasPreempted || s.GetMachine(1).Process.Node.IsPreempting()
			if index == burstIndex {
				// This delays the loop's queue once, as does each pause of a CPU quota.
				for _, txn := range s.transactions[:burstCount] {
					s.startWrite(txn, 1)
				}
			}
			s.SleepFor(arrivalInterval)
		}
		s.RequireSuccess("drain", s.WaitForTask("the drain", drain))
		s.Require(hasPreempted, "node 1 has not preempted its requests, expected that after the burst")
		s.commitRemaining()
		t.Logf("the slowest new transaction took %v", latency)
		s.Require(latency <= maxLatency, "a new transaction took %v, expected at most %v", latency, maxLatency)
	})
}
