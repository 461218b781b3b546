package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/backup"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestLosslessRecoveryKeepsRestoreState(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		s.SleepFor(10 * time.Second)
		_, err := s.Admin.UpdateRestoreRecord(s.NewContext(), func(record *api.RestoreRecord) error {
			record.Generation, record.Phase = 1, api.RestorePhase_RESTORE_PHASE_WRITING
			return nil
		})
		s.RequireSuccess("write the record", err)
		s.RequireSuccess("fence", broadcastFence(s, 1))
		s.GetMachine(2).CrashProcess(sim.CrashKill)
		s.SleepFor(10 * time.Second)
		s.Require(!s.RecoverPartitions(2, 3).HasLoss(), "the plan has a loss, expected none")
		state, err := backup.GetState(s.NewContext(), s.Control.ConnectAdmin())
		s.RequireSuccess("get the state", err)
		s.Require(state.Record.Phase == api.RestorePhase_RESTORE_PHASE_WRITING, "the phase is %s, expected writing", state.Record.Phase)
		s.RequireSuccess("lift", broadcastLift(s, 1))
		s.WipeDisks(2, 3)
	})
}
