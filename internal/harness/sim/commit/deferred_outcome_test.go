package commit

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// runWithActiveLoop leads all partitions on one loop. It calls body once that loop defers outcomes.
func runWithActiveLoop(t *testing.T, body func(s *sim.Script)) {
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 3, func(s *sim.Script) {
		s.TransferLeader(1, 1)
		s.TransferLeader(2, 1)
		for endTime := s.Now + 300*time.Millisecond; s.Now < endTime; {
			s.PutValue([]byte("b"), "1")
		}
		body(s)
	})
}

func TestOutcomesShareTheLogWriteOfTheNextCommit(t *testing.T) {
	t.Parallel()
	const roundCount, pause = 20, 8 * time.Millisecond
	runWithActiveLoop(t, func(s *sim.Script) {
		var writeCount uint64
		for range roundCount {
			s.CommitPair(sim.FirstKey, sim.SecondKey, "1")
			before := s.GetMetric(1, "log_writes")
			s.SleepFor(pause)
			s.PutValue([]byte("b"), "1")
			writeCount += s.GetMetric(1, "log_writes") - before
		}
		s.Require(writeCount <= roundCount*3/2, "%d commits and the outcomes before them took %d log writes, expected about one each", roundCount, writeCount)
	})
}

func TestDeferredOutcomeDelaysNoReader(t *testing.T) {
	t.Parallel()
	const maxReadTime = 20 * time.Millisecond
	runWithActiveLoop(t, func(s *sim.Script) {
		for range 10 {
			s.CommitPair(sim.FirstKey, sim.SecondKey, "1")
			s.SleepFor(3 * time.Millisecond)
			s.RequireMaxDuration("a read", maxReadTime, func() {
				_, _, err := s.Store.Get(s.NewContext(), sim.SecondKey)
				s.RequireSuccess("read", err)
			})
			s.CommitPair(sim.FirstKey, sim.SecondKey, "1")
			s.SleepFor(3 * time.Millisecond)
			s.RequireMaxDuration("a scan", 2*maxReadTime, func() {
				for _, err := range s.Store.Scan(s.NewContext(), sim.FirstKey, nil) {
					s.RequireSuccess("scan", err)
				}
			})
		}
	})
}

func TestDeferredOutcomeIsAppliedWithoutFurtherRequests(t *testing.T) {
	t.Parallel()
	runWithActiveLoop(t, func(s *sim.Script) {
		s.CommitPair(sim.FirstKey, sim.SecondKey, "1")
		s.SleepFor(3 * time.Millisecond)
		s.SleepFor(120 * time.Millisecond)
		count := s.CountContexts()
		s.Require(count == 0, "the leaders have %d contexts, expected 0", count)
	})
}
