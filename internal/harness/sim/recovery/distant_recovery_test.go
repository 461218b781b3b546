package recovery

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// A serial query for each later payment would take paymentCount round trips, which is 100 s.
func TestSecondReadTakesNoRoundTripPerLaterPayment(t *testing.T) {
	t.Parallel()
	const paymentCount, roundTripTime, maxDuration = 1000, 100 * time.Millisecond, 10 * time.Second
	sim.RunDisjointScript(t, func(s *sim.Script) {
		id, commit, holder := loseVote(s, time.Hour)
		plan := planRecovery(s)
		s.RequireSuccess("read the records", unsaferecovery.NewRunner(s.Admin).ListIncompleteTransactions(s.NewContext(), plan))
		holder.Rollback()
		s.RequireSuccess("commit", s.WaitForTask("commit", commit))
		reads := s.Network.AddFilter(true, isIncompleteQueryOfPartition1)
		operator := s.Control.ConnectAdmin()
		recovery := s.Control.StartTask(func() error {
			return unsaferecovery.NewRunner(operator).RecoverPartitions(s.Control.NewTimeoutContext(time.Hour), plan)
		})
		s.SleepFor(2 * time.Second)
		var payments []*sim.Future
		for index := range paymentCount {
			payments = append(payments, s.Control.StartTask(func() error {
				return s.Store.Apply(s.NewContext(), client.Add(fmt.Appendf(nil, "b%d", index), -1), client.Add(fmt.Appendf(nil, "y%d", index), 1))
			}))
			s.SleepFor(time.Millisecond)
		}
		s.WaitForAll("a payment", payments)
		s.Network.GetDelay = func(route sim.Link) time.Duration {
			if route.From == s.Control.ID || route.To == s.Control.ID {
				return roundTripTime / 2
			}
			return 0
		}
		s.Network.RemoveFilter(reads)
		startTime := s.Now
		s.RequireSuccess("recover", s.WaitForTask("recover", recovery))
		s.Require(s.Now-startTime < maxDuration, "the second read took %v, expected less than %v", s.Now-startTime, maxDuration)
		s.Network.GetDelay = nil
		s.RequireReportedStates(plan, id, map[uint64]string{1: "committed"})
		s.Require(len(plan.ListTransactions()) == 1, "the report has %d transactions, expected 1", len(plan.ListTransactions()))
	})
}
