package handoff

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// quarterCoreCompetitorCount leaves a loop 25% of its core.
const quarterCoreCompetitorCount = 3

// maxStarvedDrainTime is that of the active storm, whose drain takes 0.8 s on a whole core. A commit
// can wait for most of it; see docs/known-issues.md.
const maxStarvedDrainTime = 4 * time.Second

func startActiveStorm(script *sim.Script) *storm {
	s := &storm{Script: script}
	s.openTransactions()
	s.startArrivals(1250*time.Millisecond/stormTransactionCount, func(txn *stormTransaction) { s.startWrite(txn, 100) })
	s.SleepFor(time.Second)
	return s
}

func TestStarvedNodeDrainsWithAllTransactions(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, newStormConfig(), 2, func(script *sim.Script) {
		s := startActiveStorm(script)
		s.GetMachine(1).CompetitorCount = quarterCoreCompetitorCount
		s.startArrivals(stormCommitInterval, s.startCommit)
		startTime := s.Now
		s.RequireMaxDuration("the drain", maxStarvedDrainTime, func() { s.RequireSuccess("drain", s.Admin.Drain(s.NewContext(), 1)) })
		t.Logf("the drain took %v", s.Now-startTime)
		s.commitRemaining()
		t.Logf("the slowest commit took %v", s.maxCommitTime)
		s.Require(s.maxCommitTime <= maxStarvedDrainTime, "the slowest commit took %v, expected at most %v", s.maxCommitTime, maxStarvedDrainTime)
	})
}

func TestStarvedNodeShedsItsLeaders(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, newStormConfig(), 2, func(script *sim.Script) {
		s := startActiveStorm(script)
		s.GetMachine(1).CompetitorCount = quarterCoreCompetitorCount
		s.SleepFor(2 * time.Second)
		requireDegradations(script, api.StarvedPrefix, "", "")
		s.SleepFor(maxStarvedDrainTime)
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
