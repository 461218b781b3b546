package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestSecondReadFollowsMoveAndListsOnlyHalfPaymentOfFastClient(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		id, commit, holder := loseVote(s, time.Hour)
		plan := planRecovery(s)
		s.RequireSuccess("read the records", unsaferecovery.NewRunner(s.Admin).ListIncompleteTransactions(s.NewContext(), plan))
		holder.Rollback()
		s.RequireSuccess("commit", s.WaitForTask("commit", commit))
		leaderID := s.LocatePartition(1).LeaderId
		reads := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetListIncomplete().GetPartitionId() == 1
		})
		operator := s.Control.ConnectAdmin()
		recovery := s.Control.StartTask(func() error { return unsaferecovery.NewRunner(operator).RecoverPartitions(s.NewContext(), plan) })
		s.SleepFor(2 * time.Second)
		laterID := s.CommitPair([]byte("b"), []byte("y"), "whole")
		s.CompleteMove(1, leaderID, 4)
		s.SleepFor(time.Second)
		s.Network.RemoveFilter(reads)
		s.RequireSuccess("recover", s.WaitForTask("recover", recovery))
		s.RequireReportedStates(plan, id, map[uint64]string{1: "committed"})
		s.RequireReportedStates(plan, laterID, nil)
	})
}

func TestSecondReadListsPreparedPaymentOfFastClient(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		id, commit, holder := loseVote(s, time.Hour)
		plan := planRecovery(s)
		s.RequireSuccess("read the records", unsaferecovery.NewRunner(s.Admin).ListIncompleteTransactions(s.NewContext(), plan))
		outcomes := s.WithholdOutcomes(1)
		holder.Rollback()
		s.RequireSuccess("commit", s.WaitForTask("commit", commit))
		s.RequireSuccess("recover", unsaferecovery.NewRunner(s.Admin).RecoverPartitions(s.NewContext(), plan))
		s.Network.RemoveFilter(outcomes)
		s.RequireReportedStates(plan, id, map[uint64]string{1: "prepared"})
	})
}

func TestRepeatedReportListsPreparedPaymentOfFastClient(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		id, commit, holder := loseVote(s, time.Hour)
		plan := planRecovery(s)
		outcomes := s.WithholdOutcomes(1)
		holder.Rollback()
		s.RequireSuccess("commit", s.WaitForTask("commit", commit))
		s.RequireSuccess("recover", unsaferecovery.NewRunner(s.Admin).RecoverPartitions(s.NewContext(), plan))
		repeated, err := unsaferecovery.NewRunner(s.Admin).RepeatReport(s.NewContext())
		s.RequireSuccess("repeat the report", err)
		s.Network.RemoveFilter(outcomes)
		s.RequireReportedStates(repeated, id, map[uint64]string{1: "prepared"})
	})
}
