package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

// A serial query for each later payment would take paymentCount round trips, which is 100 s.
func TestSecondReadTakesNoRoundTripPerLaterPayment(t *testing.T) {
	const paymentCount, roundTripTime, maxDuration = 1000, 100 * time.Millisecond, 10 * time.Second
	runDisjointScript(t, func(s *script) {
		id, commit, holder := s.loseVote(time.Hour)
		plan := s.planRecovery()
		s.requireSuccess("read the records", s.admin.ListIncompleteTransactions(s.newContext(), plan))
		holder.Rollback()
		s.requireSuccess("commit", s.waitForTask("commit", commit))
		reads := s.network.addFilter(true, isIncompleteQueryOfPartition1)
		operator := s.control.connectAdmin()
		recovery := s.control.startTask(func() error { return operator.RecoverPartitions(s.control.newTimeoutContext(time.Hour), plan) })
		s.sleepFor(2 * time.Second)
		var payments []*future
		for index := range paymentCount {
			payments = append(payments, s.control.startTask(func() error {
				return s.store.Apply(s.newContext(), client.Add(fmt.Appendf(nil, "b%d", index), -1), client.Add(fmt.Appendf(nil, "y%d", index), 1))
			}))
			s.sleepFor(time.Millisecond)
		}
		s.waitForAll("a payment", payments)
		s.network.getDelay = func(route link) time.Duration {
			if route.from == s.control.id || route.to == s.control.id {
				return roundTripTime / 2
			}
			return 0
		}
		s.network.removeFilter(reads)
		startTime := s.now
		s.requireSuccess("recover", s.waitForTask("recover", recovery))
		s.require(s.now-startTime < maxDuration, "the second read took %v, expected less than %v", s.now-startTime, maxDuration)
		s.network.getDelay = nil
		s.requireReportedStates(plan, id, map[uint64]string{1: "committed"})
		s.require(len(plan.ListTransactions()) == 1, "the report has %d transactions, expected 1", len(plan.ListTransactions()))
	})
}
