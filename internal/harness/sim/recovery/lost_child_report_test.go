package recovery

import (
	"testing"

	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// loseAllReplicas moves a child of partition 1 to the nodes of partition 2, and destroys both.
func loseAllReplicas(s *sim.Script, childID uint64) *unsaferecovery.Plan {
	for nodeID := uint64(1); nodeID <= 3; nodeID++ {
		s.CompleteMove(childID, nodeID, nodeID+3)
	}
	s.SleepFor(sim.SettleDuration)
	s.WipeDisks(4, 5, 6)
	s.RequireLossReported(sim.SecondKey)
	return s.RecoverPartitions()
}

func TestCommitThatPrecedesSplitOfEmptyChildIsNotReportedCommitted(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		childKey := []byte("d")
		halfLostID := s.CommitPair(sim.FirstKey, childKey, "paid")
		childID := s.CreateChild(childKey)
		withChildID := s.CommitPair([]byte("b"), []byte("e"), "paid")
		withSecondID := s.CommitPair([]byte("c"), sim.SecondKey, "paid")
		plan := loseAllReplicas(s, childID)
		s.RequireValue(s.Store, sim.FirstKey, "paid")
		s.RequireValue(s.Store, childKey, "")
		s.RequireReportedStates(plan, halfLostID, map[uint64]string{1: "unknown"})
		s.RequireReportedStates(plan, withChildID, map[uint64]string{1: "committed"})
		s.RequireReportedStates(plan, withSecondID, map[uint64]string{1: "committed"})
	})
}

func TestReportOfEmptyGrandchildMarksOnlyParticipantThatHadItsRange(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		beforeSplitsID := s.CommitPair(sim.FirstKey, []byte("f"), "paid")
		childID := s.CreateChild([]byte("d"))
		betweenSplitsID := s.CommitPair([]byte("b"), []byte("g"), "paid")
		grandchildID := s.CreateChild([]byte("f"))
		s.CreateChild([]byte("c"))
		plan := loseAllReplicas(s, grandchildID)
		// The state of a partition that has only inherited a record applies to its current range.
		s.RequireReportedStates(plan, beforeSplitsID, map[uint64]string{1: "unknown", childID: "committed"})
		s.RequireReportedStates(plan, betweenSplitsID, map[uint64]string{1: "committed", childID: "unknown"})
	})
}

// Node 1 has missed both splits. The child survives on other nodes, and its child resumes from node 1.
func TestCommitThatPrecedesSplitOfChildResumedFromAncestorIsNotReportedCommitted(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		childKey, grandchildKey := []byte("d"), []byte("f")
		s.PutValue([]byte("g"), "replicated")
		s.SleepFor(sim.SettleDuration)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		childID := s.CreateChild(childKey)
		id := s.CommitPair(childKey, grandchildKey, "paid")
		s.CreateChild(grandchildKey)
		s.CompleteMove(childID, 1, 4)
		s.CompleteMove(childID, 2, 5)
		plan := s.RecoverFromNode1()
		s.RequireValue(s.Store, []byte("g"), "replicated")
		s.RequireValue(s.Store, childKey, "paid")
		s.RequireValue(s.Store, grandchildKey, "")
		s.RequireReportedStates(plan, id, map[uint64]string{childID: "unknown"})
	})
}
