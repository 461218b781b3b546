package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// The recovery voids the registration of node 1, whose keeper reads nothing while all its peers run.
func TestFirstStopAfterRecoveryOfMetadataStoresReceipt(t *testing.T) {
	t.Parallel()
	config := newDefaultFiveNodeConfig()
	config.KeepsReceipts = true
	sim.RunScript(t, config, func(s *sim.Script) {
		s.SleepFor(time.Second)
		s.WipeDisks(3, 4, 5)
		s.SleepFor(sim.SettleDuration)
		s.RecoverPartitions()
		s.WaitUntilHealthy()
		s.GetMachine(1).TerminateProcess(func() {})
		s.SleepFor(sim.FailoverTimeout)
		s.Require(s.Counters["stop_receipts"] == 1, "node 1 has stopped without a receipt")
	})
}
