package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// The boundary is in the future if a client of the original cluster had a fast clock.
func TestRestoredClusterCommitsAfterManyUnsafeRecoveries(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		boundary := &api.RestoreBoundary{TransactionTag: uint64(api.NewTransactionTag(s.Admin.GetClusterIdentity())), StartTime: s.Control.GetWallTime() + int64(time.Hour)}
		s.RequireSuccess("lift", s.Admin.BroadcastRestore(s.NewContext(), &api.Restore{Generation: 1, Step: &api.Restore_Lift{Lift: &api.RestoreFence{Boundary: boundary}}}))
		for range 5 {
			s.WaitUntilHealthy()
			s.GetMachine(1).CrashProcess(sim.CrashKill)
			s.RecoverFromNode1()
		}
		s.Store = s.Control.ConnectClient(s.GetClientConfig())
		s.CommitPair(sim.FirstKey, sim.SecondKey, "paid")
	})
}
