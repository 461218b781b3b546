package backup

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// deleteParallelism is the number of batches of deletes in progress at once.
const deleteParallelism = 4

// Abandon ends an incomplete restore, deletes the rows that it has written, and admits
// applications. It keeps the rows of a restore that has begun to admit them, or whose state is
// unknown. It returns the final state, and continues if it is called again after an interruption.
func Abandon(ctx context.Context, cluster *admin.Admin) (*State, error) {
	cluster = cluster.WithMetadataTimeout(0)
	previous, err := GetState(ctx, cluster)
	if err != nil {
		return nil, err
	}
	if previous.Record.Phase == api.RestorePhase_RESTORE_PHASE_NONE && !previous.IsUnknown {
		return nil, errors.New("no restore has fenced the cluster, so there is none to abandon")
	}
	r := &run{cluster: cluster}
	err = r.takeOver(ctx, previous, func(record *api.RestoreRecord) {
		if record.Phase == api.RestorePhase_RESTORE_PHASE_WRITING {
			record.Phase = api.RestorePhase_RESTORE_PHASE_DELETING
		}
	})
	if err == nil && r.record.Phase == api.RestorePhase_RESTORE_PHASE_DELETING {
		err = r.deleteRows(ctx)
	}
	if err == nil {
		err = r.liftFences(ctx)
	}
	return &State{Record: r.record, HasLiftedUnknown: previous.IsUnknown}, err
}

// deleteRows leaves the deleting phase before any fence is lifted. A later run would
// otherwise delete the rows of applications.
func (r *run) deleteRows(ctx context.Context) error {
	losses, err := r.repeatAfterLoss(ctx, r.deleteScannedRows)
	if err != nil {
		return err
	}
	return r.updateRecord(ctx, func(record *api.RestoreRecord) {
		record.Phase, record.KnownLosses = api.RestorePhase_RESTORE_PHASE_CHECKING, losses
	})
}

func (r *run) deleteScannedRows(ctx context.Context) error {
	writer := newBatchWriter(ctx, r.cluster, r.record.Generation, semaphore.NewWeighted(deleteParallelism))
	for row, err := range r.cluster.ScanUnderFence(writer.ctx, r.record.Generation, nil, nil) {
		if err == nil {
			err = writer.addWrite(row, &api.RestoreWrite{Key: row.Key, IsDelete: true})
		}
		if err != nil {
			return writer.finishWrites(err)
		}
	}
	return writer.finishWrites(nil)
}
