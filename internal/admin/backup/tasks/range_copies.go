package tasks

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// rangeCopiesID addresses all tasks of a Host that write into a live cluster.
	rangeCopiesID     = "range-copies"
	cancelParallelism = 32
)

// handleRangeCopies reports the phase RUNNING while a selected and removed range copy may still write.
func (h *Host) handleRangeCopies(request *api.BackupTask) *api.BackupTaskState {
	state := &api.BackupTaskState{}
	for current, id := range h.rangeCopies {
		if len(request.RunIds) > 0 && !slices.Contains(request.RunIds, current.runID) {
			continue
		}
		if request.IsCanceled {
			h.removeTask(id, current)
		}
		if h.tasksByID[id] != current {
			state.Phase = api.BackupTaskPhase_BACKUP_TASK_PHASE_RUNNING
		}
	}
	return state
}

// CancelRangeCopies returns once the tasks of runs, and those without a run, have ended on the reachable nodes, which
// releases their locks. It is no fence: an unreachable node continues, and a command that is alive starts its tasks again.
func (d *Dispatcher) CancelRangeCopies(ctx context.Context, nodeIDs []uint64, runs []*api.RangeCopyRun) error {
	runIDs := []uint64{0}
	for _, run := range runs {
		runIDs = append(runIDs, run.Id)
	}
	var group errgroup.Group
	group.SetLimit(cancelParallelism)
	for _, nodeID := range nodeIDs {
		group.Go(func() error {
			for isCanceled := true; ; isCanceled = false {
				state, err := d.callNode(ctx, nodeID, &api.BackupTask{Id: rangeCopiesID, IsCanceled: isCanceled, RunIds: runIDs})
				if err != nil || state.GetPhase() != api.BackupTaskPhase_BACKUP_TASK_PHASE_RUNNING {
					// The tasks of an unreachable node end after their idle timeout.
					return ctx.Err()
				}
				if err := d.router.Sleep(ctx, minPollInterval); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}
