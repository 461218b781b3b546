package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// loseHalfPayment returns a payment that both partitions keep, and one that partition 1 has lost.
func loseHalfPayment(s *sim.Script) (keptID, lostID client.TransactionID) {
	keptID = s.CommitPair(sim.FirstKey, sim.SecondKey, "kept")
	s.SleepFor(2 * time.Second)
	s.GetMachine(1).CrashProcess(sim.CrashKill)
	lostID = s.CommitPair(sim.FirstKey, sim.SecondKey, "lost")
	s.SleepFor(time.Second)
	s.WipeDisks(2, 3)
	s.GetMachine(1).StartProcess()
	s.RequireLossReported(sim.FirstKey)
	return keptID, lostID
}

func isOutcomeQuery(p *sim.Packet) bool {
	request, _ := p.Message.(*api.Request)
	query := request.GetListIncomplete()
	return query != nil && !query.OmitsOutcomes && query.PartitionId != api.MetadataPartitionID
}

func TestPartitionsServeBeforeOutcomesAreRead(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		_, lostID := loseHalfPayment(s)
		plan, runner := planRecovery(s), unsaferecovery.NewRunner(s.Control.ConnectAdmin())
		reads := s.Network.AddFilter(true, isOutcomeQuery)
		s.RequireSuccess("prepare the report", runner.PrepareReport(s.NewContext(), plan))
		recovery := s.Control.StartTask(func() error { return runner.RecoverPartitions(s.NewContext(), plan) })
		s.SleepFor(2 * time.Second)
		s.CommitPair([]byte("b"), []byte("y"), "later")
		s.Require(len(plan.ListTransactions()) == 0, "the report has %d transactions before any outcome was read", len(plan.ListTransactions()))
		s.Network.RemoveFilter(reads)
		s.RequireSuccess("recover", s.WaitForTask("recover", recovery))
		s.RequireReportedStates(plan, lostID, map[uint64]string{2: "committed"})
		s.Require(len(plan.ListTransactions()) == 1 && len(plan.ListUnlistedSpans()) == 0, "the report has %v and the spans %v, expected only %s", plan.ListTransactions(), plan.ListUnlistedSpans(), lostID)
	})
}

func TestReportOfInterruptedRecoveryCanBeRepeated(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		_, lostID := loseHalfPayment(s)
		plan, runner := planRecovery(s), unsaferecovery.NewRunner(s.Admin)
		reads := s.Network.AddFilter(false, isOutcomeQuery)
		s.RequireSuccess("prepare the report", runner.PrepareReport(s.NewContext(), plan))
		s.Require(runner.RecoverPartitions(s.Control.NewTimeoutContext(3*time.Second), plan) != nil, "the recovery succeeded, expected an interruption")
		isInterrupted := func(span unsaferecovery.UnlistedSpan) bool { return span.Reason == unsaferecovery.ReasonInterrupted }
		s.Require(slices.ContainsFunc(plan.ListUnlistedSpans(), isInterrupted), "the report has the spans %v, expected an interrupted one", plan.ListUnlistedSpans())
		s.Network.RemoveFilter(reads)
		s.CommitPair([]byte("b"), []byte("y"), "later")
		for _, m := range s.Machines {
			s.WaitUntilHealthy()
			m.CrashProcess(sim.CrashPowerLoss)
			m.StartProcess()
		}
		s.WaitUntilHealthy()
		repeated, err := runner.RepeatReport(s.NewContext())
		s.RequireSuccess("repeat the report", err)
		s.RequireReportedStates(repeated, lostID, map[uint64]string{2: "committed"})
		s.Require(len(repeated.ListTransactions()) == 1, "the repeated report has %d transactions, expected 1", len(repeated.ListTransactions()))
	})
}

func TestConcurrentReportsKeepTheirOwnClocks(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		_, lostID := loseHalfPayment(s)
		plan, runner := planRecovery(s), unsaferecovery.NewRunner(s.Control.ConnectAdmin())
		s.RequireSuccess("prepare the report", runner.PrepareReport(s.NewContext(), plan))
		reads := s.Network.AddFilter(true, isOutcomeQuery)
		recovery := s.Control.StartTask(func() error { return runner.RecoverPartitions(s.NewContext(), plan) })
		s.SleepFor(2 * time.Second)
		other := &api.ListIncomplete{PartitionId: 2, ClocksId: 2, Clocks: map[uint64]int64{9: 0}, OmitsOutcomes: true}
		_, err := s.CallNodes([]uint64{4, 5, 6}, &api.Request{Body: &api.Request_ListIncomplete{ListIncomplete: other}})
		s.RequireSuccess("send other clocks", err)
		s.Network.RemoveFilter(reads)
		s.RequireSuccess("recover", s.WaitForTask("recover", recovery))
		s.RequireReportedStates(plan, lostID, map[uint64]string{2: "committed"})
	})
}
