package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// Diverged logs give the ID 3 to the ranges from "f" and from "x". The command replaces the first, and is
// interrupted before the second, which keeps the ID in the directory.
func TestRepeatedReportListsPaymentOfReplacedPartition(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		restoreCopies := commitAfterCopies(s)
		splitAtKeys(s, "x")
		s.SleepFor(time.Second)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		restoreCopies()
		s.SleepFor(2 * time.Second)
		splitAtKeys(s, "f")
		s.Store = s.Control.ConnectClient(s.GetClientConfig())
		id := s.CommitPair([]byte("b"), []byte("g"), "paid")
		s.SleepFor(time.Second)
		s.GetMachine(1).StartProcess()
		s.SleepFor(sim.SettleDuration)
		blocked := s.BlockUnsafeRecoveries(false, func(partition *api.Descriptor) bool { return string(partition.Start) == "x" })
		s.Require(s.WaitForTask("the recovery", s.StartRecovery(5*time.Second)) != nil, "the recovery succeeded, expected an interruption")
		requireListed := func() {
			repeated, err := unsaferecovery.NewRunner(s.Control.ConnectAdmin()).RepeatReport(s.NewContext())
			s.RequireSuccess("repeat the report", err)
			s.Require(sim.GetReportedStates(repeated, id) != nil, "the repeated report has %v, expected %s", repeated.ListTransactions(), id)
		}
		requireListed()
		s.Network.RemoveFilter(blocked)
		s.RecoverPartitions()
		requireListed()
	})
}
