package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/backup"
)

func TestLosslessRecoveryKeepsRestoreState(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.getMachine(3).crashProcess(crashKill)
		s.sleepFor(10 * time.Second)
		_, err := s.admin.UpdateRestoreRecord(s.newContext(), func(record *api.RestoreRecord) error {
			record.Generation, record.Phase = 1, api.RestorePhase_RESTORE_PHASE_WRITING
			return nil
		})
		s.requireSuccess("write the record", err)
		s.requireSuccess("fence", s.broadcastFence(1))
		s.getMachine(2).crashProcess(crashKill)
		s.sleepFor(10 * time.Second)
		s.require(!s.recoverPartitions(2, 3).HasLoss(), "the plan has a loss, expected none")
		state, err := backup.GetState(s.newContext(), s.control.connectAdmin())
		s.requireSuccess("get the state", err)
		s.require(state.Record.Phase == api.RestorePhase_RESTORE_PHASE_WRITING, "the phase is %s, expected writing", state.Record.Phase)
		s.requireSuccess("lift", s.broadcastLift(1))
		s.wipeDisks(2, 3)
	})
}
