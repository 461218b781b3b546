package recovery

import (
	"testing"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestAcceptedLossListsPaymentThatPrecededTwoSplits(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		childKey := []byte("d")
		s.PutValue([]byte("e"), "replicated")
		s.SleepFor(sim.SettleDuration)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		id := s.CommitPair(sim.FirstKey, childKey, "acknowledged")
		s.SleepFor(sim.SettleDuration)
		s.CreateChild([]byte("c"))
		childID := s.CreateChild(childKey)
		s.CompleteMove(childID, 1, 4)
		s.CompleteMove(childID, 2, 5)
		transactions := s.RecoverFromNode1().ListTransactions()
		s.Require(len(transactions) == 1 && transactions[0].ID == id, "the report has the transactions %v, expected only %s", transactions, id)
	})
}
