package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// The boundary is in the future if a client of the original cluster had a fast clock.
func TestRestoredClusterCommitsAfterManyResumptions(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		boundary := &api.RestoreBoundary{TransactionTag: uint64(api.NewTransactionTag(s.admin.GetClusterIdentity())), StartTime: s.control.GetWallTime() + int64(time.Hour)}
		s.requireSuccess("lift", s.admin.BroadcastRestore(s.newContext(), &api.Restore{Generation: 1, Step: &api.Restore_Lift{Lift: &api.RestoreFence{Boundary: boundary}}}))
		for range 5 {
			s.waitUntilHealthy()
			s.getMachine(1).crashProcess(crashKill)
			s.recoverFromNode1()
		}
		s.store = s.control.connectClient(s.getClientConfig())
		s.commitPair(firstKey, secondKey, "paid")
	})
}
