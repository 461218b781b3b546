package commit

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestAcceptedLossDoesNotAbortCommitOfWhichOnlySpillSurvives(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.TransferLeader(1, 2)
		txn := s.Store.Begin()
		s.RequireSuccess("spill", errors.Join(txn.Put(s.NewContext(), sim.FirstKey, make([]byte, api.MaxValueBytes)), txn.Flush(s.NewContext())))
		s.SleepFor(time.Second)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.RequireSuccess("commit", txn.Commit(s.NewContext()))
		s.WipeDisks(2, 3)
		s.GetMachine(1).StartProcess()
		s.RequireLossReported(sim.FirstKey)
		s.RecoverPartitions()
		s.SleepFor(sim.SettleDuration)
		s.RequireStatus(txn.ID(), client.StatusExpired)
	})
}
