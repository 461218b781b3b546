package tasks

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// rangeCopiesID addresses all tasks of a Host that write into a live cluster.
	rangeCopiesID     = "range-copies"
	cancelParallelism = 32
)

// handleRangeCopies reports the phase RUNNING while a removed range copy may still write.
func (h *Host) handleRangeCopies(isCanceled bool) *api.BackupTaskState {
	state := &api.BackupTaskState{}
	for current, id := range h.rangeCopies {
		if isCanceled {
			h.removeTask(id, current)
		}
		if h.tasksByID[id] != current {
			state.Phase = api.BackupTaskPhase_BACKUP_TASK_PHASE_RUNNING
		}
	}
	return state
}

// CancelRangeCopies returns once the range copies on the reachable nodes have ended, which releases their locks.
// It is no fence: an unreachable node continues, and a command that is alive starts its tasks again.
func (d *Dispatcher) CancelRangeCopies(ctx context.Context, nodeIDs []uint64) error {
	var group errgroup.Group
	group.SetLimit(cancelParallelism)
	for _, nodeID := range nodeIDs {
		group.Go(func() error {
			for isCanceled := true; ; isCanceled = false {
				state, err := d.callNode(ctx, nodeID, &api.BackupTask{Id: rangeCopiesID, IsCanceled: isCanceled})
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
