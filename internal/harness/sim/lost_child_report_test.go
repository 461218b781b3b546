package sim

import (
	"maps"
	"testing"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// loseAllReplicas moves a child of partition 1 to the nodes of partition 2, and destroys both.
func (s *script) loseAllReplicas(childID uint64) *admin.RecoveryPlan {
	for nodeID := uint64(1); nodeID <= 3; nodeID++ {
		s.completeMove(childID, nodeID, nodeID+3)
	}
	s.sleepFor(settleDuration)
	s.wipeDisks(4, 5, 6)
	s.requireLossReported(secondKey)
	return s.recoverPartitions()
}

func (s *script) requireReportedStates(plan *admin.RecoveryPlan, id client.TransactionID, expected map[uint64]string) {
	actual := getReportedStates(plan, id)
	s.require(maps.Equal(actual, expected), "the report has the states %v for %s, expected %v", actual, id, expected)
}

func TestCommitThatPrecedesSplitOfEmptyChildIsNotReportedCommitted(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		childKey := []byte("d")
		halfLostID := s.commitPair(firstKey, childKey, "paid")
		childID := s.createChild(childKey)
		withChildID := s.commitPair([]byte("b"), []byte("e"), "paid")
		withSecondID := s.commitPair([]byte("c"), secondKey, "paid")
		plan := s.loseAllReplicas(childID)
		s.requireValue(s.store, firstKey, "paid")
		s.requireValue(s.store, childKey, "")
		s.requireReportedStates(plan, halfLostID, map[uint64]string{1: "unknown"})
		s.requireReportedStates(plan, withChildID, map[uint64]string{1: "committed"})
		s.requireReportedStates(plan, withSecondID, map[uint64]string{1: "committed"})
	})
}

func TestReportOfEmptyGrandchildMarksOnlyParticipantThatHadItsRange(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		beforeSplitsID := s.commitPair(firstKey, []byte("f"), "paid")
		childID := s.createChild([]byte("d"))
		betweenSplitsID := s.commitPair([]byte("b"), []byte("g"), "paid")
		grandchildID := s.createChild([]byte("f"))
		s.createChild([]byte("c"))
		plan := s.loseAllReplicas(grandchildID)
		// The state of a partition that has only inherited a record applies to its current range.
		s.requireReportedStates(plan, beforeSplitsID, map[uint64]string{1: "unknown", childID: "committed"})
		s.requireReportedStates(plan, betweenSplitsID, map[uint64]string{1: "committed", childID: "unknown"})
	})
}

// Node 1 has missed both splits. The child survives on other nodes, and its child resumes from node 1.
func TestCommitThatPrecedesSplitOfChildResumedFromAncestorIsNotReportedCommitted(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		childKey, grandchildKey := []byte("d"), []byte("f")
		s.putValue([]byte("g"), "replicated")
		s.sleepFor(settleDuration)
		s.getMachine(1).crashProcess(crashKill)
		childID := s.createChild(childKey)
		id := s.commitPair(childKey, grandchildKey, "paid")
		s.createChild(grandchildKey)
		s.completeMove(childID, 1, 4)
		s.completeMove(childID, 2, 5)
		plan := s.recoverFromNode1()
		s.requireValue(s.store, []byte("g"), "replicated")
		s.requireValue(s.store, childKey, "paid")
		s.requireValue(s.store, grandchildKey, "")
		s.requireReportedStates(plan, id, map[uint64]string{childID: "unknown"})
	})
}
