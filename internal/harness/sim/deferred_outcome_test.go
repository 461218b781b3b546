package sim

import (
	"testing"
	"time"
)

// runWithActiveLoop leads all partitions on one loop. It calls body once that loop defers outcomes.
func runWithActiveLoop(t *testing.T, body func(s *script)) {
	runScriptSeeds(t, newScriptConfig(), 3, func(s *script) {
		s.transferLeader(1, 1)
		s.transferLeader(2, 1)
		for endTime := s.now + 300*time.Millisecond; s.now < endTime; {
			s.putValue([]byte("b"), "1")
		}
		body(s)
	})
}

func TestOutcomesShareTheLogWriteOfTheNextCommit(t *testing.T) {
	const roundCount, pause = 20, 8 * time.Millisecond
	runWithActiveLoop(t, func(s *script) {
		var writeCount uint64
		for range roundCount {
			s.commitPair(firstKey, secondKey, "1")
			before := s.getMetric(1, "log_writes")
			s.sleepFor(pause)
			s.putValue([]byte("b"), "1")
			writeCount += s.getMetric(1, "log_writes") - before
		}
		s.require(writeCount <= roundCount*3/2, "%d commits and the outcomes before them took %d log writes, expected about one each", roundCount, writeCount)
	})
}

func TestDeferredOutcomeDelaysNoReader(t *testing.T) {
	const maxReadTime = 20 * time.Millisecond
	runWithActiveLoop(t, func(s *script) {
		for range 10 {
			s.commitPair(firstKey, secondKey, "1")
			s.sleepFor(3 * time.Millisecond)
			s.requireMaxDuration("a read", maxReadTime, func() {
				_, _, err := s.store.Get(s.newContext(), secondKey)
				s.requireSuccess("read", err)
			})
			s.commitPair(firstKey, secondKey, "1")
			s.sleepFor(3 * time.Millisecond)
			s.requireMaxDuration("a scan", 2*maxReadTime, func() {
				for _, err := range s.store.Scan(s.newContext(), firstKey, nil) {
					s.requireSuccess("scan", err)
				}
			})
		}
	})
}

func TestDeferredOutcomeIsAppliedWithoutFurtherRequests(t *testing.T) {
	runWithActiveLoop(t, func(s *script) {
		s.commitPair(firstKey, secondKey, "1")
		s.sleepFor(3 * time.Millisecond)
		s.sleepFor(120 * time.Millisecond)
		count := s.countContexts()
		s.require(count == 0, "the leaders have %d contexts, expected 0", count)
	})
}
