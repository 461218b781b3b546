package sim

import "testing"

func TestAcceptedLossListsPaymentThatPrecededTwoSplits(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		childKey := []byte("d")
		s.putValue([]byte("e"), "replicated")
		s.sleepFor(settleDuration)
		s.getMachine(1).crashProcess(crashKill)
		id := s.commitPair(firstKey, childKey, "acknowledged")
		s.sleepFor(settleDuration)
		s.createChild([]byte("c"))
		childID := s.createChild(childKey)
		s.completeMove(childID, 1, 4)
		s.completeMove(childID, 2, 5)
		transactions := s.recoverFromNode1().ListTransactions()
		s.require(len(transactions) == 1 && transactions[0].ID == id, "the report has the transactions %v, expected only %s", transactions, id)
	})
}
