package recovery

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// loseVote destroys partition 2's record of a payment, whose client keeps that vote. The payment
// waits on partition 1 until holder ends.
func loseVote(s *sim.Script, clockOffset time.Duration) (id client.TransactionID, commit *sim.Future, holder *client.Txn) {
	s.GetMachine(4).CrashProcess(sim.CrashKill)
	s.TransferLeader(2, 5)
	s.PutValue([]byte("y"), "routed")
	holder = s.Store.Begin()
	_, _, err := holder.GetForUpdate(s.NewContext(), sim.FirstKey)
	s.RequireSuccess("lock", err)
	s.Control.ClockOffset = clockOffset
	payment := s.Store.Begin()
	s.Control.ClockOffset = 0
	commit = s.Control.StartTask(func() error {
		return payment.Commit(s.Control.NewTimeoutContext(4*time.Minute), client.Put(sim.FirstKey, []byte("debit")), client.Put(sim.SecondKey, []byte("credit")))
	})
	s.SleepFor(100 * time.Millisecond)
	s.WipeDisks(5, 6)
	s.GetMachine(4).StartProcess()
	s.RequireLossReported(sim.SecondKey)
	return payment.ID(), commit, holder
}

func TestVoteFromBeforeLossCommitsNothingAfterRecovery(t *testing.T) {
	t.Parallel()
	for _, clockOffset := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprintf("client ahead by %v", clockOffset), func(t *testing.T) {
			sim.RunDisjointScript(t, func(s *sim.Script) {
				_, commit, holder := loseVote(s, clockOffset)
				s.RecoverPartitions()
				holder.Rollback()
				err := s.WaitForTask("commit", commit)
				s.Require(errors.As(err, new(*client.AbortedError)), "the commit returned %v, expected an abort", err)
				s.RequireValue(s.Store, sim.FirstKey, "")
				s.RequireValue(s.Store, sim.SecondKey, "")
				s.CommitPair(sim.FirstKey, sim.SecondKey, "later")
			})
		})
	}
}

func TestReportListsPaymentThatPreparedAfterItsFirstRead(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		id, commit, holder := loseVote(s, 0)
		plan := planRecovery(s)
		s.RequireSuccess("read the records", unsaferecovery.NewRunner(s.Admin).ListIncompleteTransactions(s.NewContext(), plan))
		holder.Rollback()
		s.RequireSuccess("commit", s.WaitForTask("commit", commit))
		s.RequireSuccess("recover", unsaferecovery.NewRunner(s.Admin).RecoverPartitions(s.NewContext(), plan))
		s.RequireValue(s.Store, sim.FirstKey, "debit")
		s.RequireValue(s.Store, sim.SecondKey, "")
		s.RequireReportedStates(plan, id, map[uint64]string{1: "committed"})
	})
}
