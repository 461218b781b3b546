package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

// loseVote destroys partition 2's record of a payment, whose client keeps that vote. The payment
// waits on partition 1 until holder ends.
func (s *script) loseVote(clockOffset time.Duration) (id client.TransactionID, commit *future, holder *client.Txn) {
	s.getMachine(4).crashProcess(crashKill)
	s.transferLeader(2, 5)
	s.putValue([]byte("y"), "routed")
	holder = s.store.Begin()
	_, _, err := holder.GetForUpdate(s.newContext(), firstKey)
	s.requireSuccess("lock", err)
	s.control.clockOffset = clockOffset
	payment := s.store.Begin()
	s.control.clockOffset = 0
	commit = s.control.startTask(func() error {
		return payment.Commit(s.control.newTimeoutContext(4*time.Minute), client.Put(firstKey, []byte("debit")), client.Put(secondKey, []byte("credit")))
	})
	s.sleepFor(100 * time.Millisecond)
	s.wipeDisks(5, 6)
	s.getMachine(4).startProcess()
	s.requireLossReported(secondKey)
	return payment.ID(), commit, holder
}

func TestVoteFromBeforeLossCommitsNothingAfterRecovery(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprintf("client ahead by %v", clockOffset), func(t *testing.T) {
			runDisjointScript(t, func(s *script) {
				_, commit, holder := s.loseVote(clockOffset)
				s.recoverPartitions()
				holder.Rollback()
				err := s.waitForTask("commit", commit)
				s.require(errors.As(err, new(*client.AbortedError)), "the commit returned %v, expected an abort", err)
				s.requireValue(s.store, firstKey, "")
				s.requireValue(s.store, secondKey, "")
				s.commitPair(firstKey, secondKey, "later")
			})
		})
	}
}

func TestReportListsPaymentThatPreparedAfterItsFirstRead(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		id, commit, holder := s.loseVote(0)
		plan := s.planRecovery()
		s.requireSuccess("read the records", s.admin.ListIncompleteTransactions(s.newContext(), plan))
		holder.Rollback()
		s.requireSuccess("commit", s.waitForTask("commit", commit))
		s.requireSuccess("recover", s.admin.RecoverPartitions(s.newContext(), plan))
		s.requireValue(s.store, firstKey, "debit")
		s.requireValue(s.store, secondKey, "")
		s.requireReportedStates(plan, id, map[uint64]string{1: "committed"})
	})
}
