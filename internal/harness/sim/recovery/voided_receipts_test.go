package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// The resumed log may lack the consumption of a receipt.
func TestUnsafeRecoveryOfMetadataVoidsStopReceipts(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount, config.KeepsReceipts = api.MaxVoterCount, true
	sim.RunScriptSeeds(t, config, 2, func(s *sim.Script) {
		hasReceipt := func() bool {
			records, err := s.Admin.ListProcessRecords(s.NewContext(), []uint64{3})
			s.RequireSuccess("read the record of node 3", err)
			return records[0].GetIsStopped()
		}
		s.SleepFor(time.Second)
		s.GetMachine(3).TerminateProcess(func() {})
		s.SleepFor(2 * time.Second)
		s.Require(hasReceipt(), "node 3 has stopped without a receipt")
		s.GetMachine(4).CrashProcess(sim.CrashKill)
		s.GetMachine(5).CrashProcess(sim.CrashKill)
		s.SleepFor(sim.SettleDuration)
		s.RecoverPartitions(3, 4, 5)
		s.Require(!hasReceipt(), "the receipt of node 3 is valid after an unsafe recovery, expected it to be void")
		s.WipeDisks(3, 4, 5)
	})
}
