package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// Expected to fail: the child must resume with the row of node 1, which instead deletes its replica when it starts.
func TestKnownIssueLostChildIgnoresRemovedReplicaOfParent(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		childKey := []byte("d")
		s.PutValue(childKey, "old")
		s.SleepFor(time.Second)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.SleepFor(2 * time.Second)
		s.CompleteMove(1, 1, 4)
		childID := s.CreateChild(childKey)
		s.CompleteMove(childID, 2, 5)
		s.CompleteMove(childID, 3, 6)
		s.WipeDisks(4, 5, 6)
		s.GetMachine(1).StartProcess()
		s.SleepFor(sim.SettleDuration)
		s.RequireLossReported(childKey)
		s.RecoverPartitions()
		value, isFound, err := s.Store.Get(s.NewContext(), childKey)
		s.RequireSuccess("read the child's row", err)
		s.ExpectKnownIssue(!isFound, string(value))
	})
}
