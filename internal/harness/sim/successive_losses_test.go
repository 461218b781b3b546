package sim

import "testing"

func TestReportOfLostChildListsPaymentWhoseRecordItsParentLostEarlier(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		childKey := []byte("d")
		id := s.commitPair(childKey, secondKey, "paid")
		childID := s.createChild(childKey)
		loseFirstNodes := func(keptID uint64, lostKey []byte) {
			for nodeID := uint64(1); nodeID <= 3; nodeID++ {
				s.completeMove(keptID, nodeID, nodeID+3)
			}
			s.sleepFor(settleDuration)
			s.wipeDisks(1, 2, 3)
			s.requireLossReported(lostKey)
		}
		loseFirstNodes(childID, firstKey)
		s.recoverPartitions()
		s.waitUntilHealthy()
		s.requireValue(s.store, childKey, "paid")
		for nodeID := uint64(1); nodeID <= 3; nodeID++ {
			s.completeMove(childID, nodeID+3, nodeID)
		}
		loseFirstNodes(1, childKey)
		plan := s.recoverPartitions()
		s.requireValue(s.store, childKey, "")
		s.requireReportedStates(plan, id, map[uint64]string{2: "committed"})
	})
}
