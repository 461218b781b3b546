package recovery

import (
	"testing"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestReportOfLostChildListsPaymentWhoseRecordItsParentLostEarlier(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		childKey := []byte("d")
		id := s.CommitPair(childKey, sim.SecondKey, "paid")
		childID := s.CreateChild(childKey)
		loseFirstNodes := func(keptID uint64, lostKey []byte) {
			for nodeID := uint64(1); nodeID <= 3; nodeID++ {
				s.CompleteMove(keptID, nodeID, nodeID+3)
			}
			s.SleepFor(sim.SettleDuration)
			s.WipeDisks(1, 2, 3)
			s.RequireLossReported(lostKey)
		}
		loseFirstNodes(childID, sim.FirstKey)
		s.RecoverPartitions()
		s.WaitUntilHealthy()
		s.RequireValue(s.Store, childKey, "paid")
		for nodeID := uint64(1); nodeID <= 3; nodeID++ {
			s.CompleteMove(childID, nodeID+3, nodeID)
		}
		loseFirstNodes(1, childKey)
		plan := s.RecoverPartitions()
		s.RequireValue(s.Store, childKey, "")
		s.RequireReportedStates(plan, id, map[uint64]string{2: "committed"})
	})
}
