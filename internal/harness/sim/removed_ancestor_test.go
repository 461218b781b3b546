package sim

import (
	"testing"
	"time"
)

// Expected to fail: the child must resume with the row of node 1, which instead deletes its replica when it starts.
func TestKnownIssueLostChildIgnoresRemovedReplicaOfParent(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		childKey := []byte("d")
		s.putValue(childKey, "old")
		s.sleepFor(time.Second)
		s.getMachine(1).crashProcess(crashKill)
		s.sleepFor(2 * time.Second)
		s.completeMove(1, 1, 4)
		childID := s.createChild(childKey)
		s.completeMove(childID, 2, 5)
		s.completeMove(childID, 3, 6)
		s.wipeDisks(4, 5, 6)
		s.getMachine(1).startProcess()
		s.sleepFor(settleDuration)
		s.requireLossReported(childKey)
		s.recoverPartitions()
		value, isFound, err := s.store.Get(s.newContext(), childKey)
		s.requireSuccess("read the child's row", err)
		s.expectKnownIssue(!isFound, string(value))
	})
}
