package tasks

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestCancellationEndsOnlyRangeCopiesOfSelectedRuns(t *testing.T) {
	for name, testCase := range map[string]struct{ selectedIDs, expectedIDs []uint64 }{
		"no ended run":     {[]uint64{0}, []uint64{1, 2}},
		"one ended run":    {[]uint64{0, 2}, []uint64{1}},
		"released command": {nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			host := &Host{GetTime: func() int64 { return 1 }, Execute: func(context.Context, *api.BackupTaskSpec, ReportFunc) error {
				<-t.Context().Done()
				return nil
			}}
			for runID := range uint64(3) {
				step := &api.RestoreStep{Action: api.RestoreAction_RESTORE_ACTION_WRITE, RangeCopy: &api.RangeCopy{RunId: runID}}
				host.HandleRequest(&api.BackupTask{Id: fmt.Sprint(runID), Spec: &api.BackupTaskSpec{Kind: &api.BackupTaskSpec_Restore{Restore: &api.ArchiveRestoreTask{Step: step}}}})
			}
			host.HandleRequest(&api.BackupTask{Id: rangeCopiesID, IsCanceled: true, RunIds: testCase.selectedIDs})
			var runningIDs []uint64
			for runID := range uint64(3) {
				if host.HandleRequest(&api.BackupTask{Id: fmt.Sprint(runID)}).Phase == api.BackupTaskPhase_BACKUP_TASK_PHASE_RUNNING {
					runningIDs = append(runningIDs, runID)
				}
			}
			require.Equal(t, testCase.expectedIDs, runningIDs)
		})
	}
}
