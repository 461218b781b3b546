package admission

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestFailedCommitBypassesQueuedStatusQueries(t *testing.T) {
	t.Parallel()
	// The queries take 2 s on a shared loop, and a normal call keeps it shared for 1 s.
	const queryCount, maxDuration = 8000, 300 * time.Millisecond
	runOverloadScript(t, paymentKind{}, 1, func(s *overloadScript) {
		s.setSlowdown(1)
		transaction := s.LockKeys(sim.FirstKey, sim.SecondKey)
		s.Machines[0].CrashProcess(sim.CrashKill)
		// The first write is resent without a permit, so only the second makes the loop shared.
		s.PutValue(sim.FirstKey, "changed")
		s.PutValue(sim.FirstKey, "changed")
		answerCount := 0
		for range queryCount {
			s.Control.Go(func() {

				_, err := s.Store.GetStatus(s.NewContext(), api.NewTransactionID(s.Control.GetWallTime(), s.Random.Uint64(), 1))
				s.RequireSuccess("query a status", err)
				answerCount++
			})
		}
		s.SleepFor(200 * time.Millisecond)
		s.Require(answerCount < queryCount/2, "answerCount is %d, expected most of %d queries to be queued", answerCount, queryCount)
		s.RequireMaxDuration("abort the commit and release its lock", maxDuration, func() {
			err := transaction.Commit(s.NewContext(), client.Put(sim.FirstKey, nil), client.Put(sim.SecondKey, nil))
			s.Require(client.IsRetryable(err), "Commit returned %v, expected a retryable abort", err)
			s.PutValue(sim.SecondKey, "other")
		})
	})
}
