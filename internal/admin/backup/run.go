package backup

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/router"
)

var errSuperseded = errors.New("another restore, or an abandon, has taken over the cluster")

// run is one attempt to advance or abandon a restore. It takes the next generation of the
// restore record, after which no earlier run can change the record, or a partition that
// this one has fenced. So nothing depends on whether an earlier run is dead.
type run struct {
	cluster *admin.Admin
	// record is the latest that this run has written, or nil before takeOver.
	record *api.RestoreRecord
}

// takeOver replaces the record of previous by the next generation, with change applied.
func (r *run) takeOver(ctx context.Context, previous *State, change func(*api.RestoreRecord)) error {
	return r.replaceRecord(ctx, previous.stored, func(record *api.RestoreRecord) {
		proto.Reset(record)
		proto.Merge(record, previous.Record)
		record.Generation = previous.lastGeneration + 1
		change(record)
	})
}

func (r *run) updateRecord(ctx context.Context, change func(*api.RestoreRecord)) error {
	return r.replaceRecord(ctx, r.record, change)
}

func (r *run) replaceRecord(ctx context.Context, expected *api.RestoreRecord, change func(*api.RestoreRecord)) error {
	record, err := r.cluster.UpdateRestoreRecord(ctx, func(record *api.RestoreRecord) error {
		if record.Generation != expected.Generation || record.Phase != expected.Phase {
			return errSuperseded
		}
		change(record)
		return nil
	})
	if err == nil {
		r.record = record
	}
	return err
}

func (r *run) newFence() *api.RestoreFence {
	tag := api.NewTransactionTag(r.cluster.GetClusterIdentity())
	return &api.RestoreFence{Boundary: &api.RestoreBoundary{TransactionTag: uint64(tag), StartTime: r.record.BoundaryTime, SourceTags: r.record.SourceTags}}
}

// fencePartitions sends a start time only if the run relies on existing fences. A partition
// without one then refuses.
func (r *run) fencePartitions(ctx context.Context) (*api.KnownLosses, error) {
	fence := r.newFence()
	if r.record.Phase == api.RestorePhase_RESTORE_PHASE_CHECKING {
		fence.Boundary.StartTime = 0
	}
	return r.cluster.FencePartitions(ctx, r.record.Generation, fence)
}

// repeatAfterLoss fences the partitions and calls pass, which changes their rows, until no loss
// is accepted during a call. It returns the earlier losses.
func (r *run) repeatAfterLoss(ctx context.Context, pass func(context.Context) error) (*api.KnownLosses, error) {
	for previous := (*api.KnownLosses)(nil); ; {
		losses, err := r.fencePartitions(ctx)
		if err != nil || proto.Equal(losses, previous) {
			return losses, err
		}
		if err := pass(ctx); err != nil {
			return nil, err
		}
		previous = losses
	}
}

// liftFences admits applications, and ends the restore. If a partition refuses because of a
// loss, the record no longer explains the remaining fences, so State.IsUnknown is set.
func (r *run) liftFences(ctx context.Context) error {
	fence := r.newFence()
	fence.KnownLosses = r.record.KnownLosses
	liftErr := r.cluster.BroadcastRestore(ctx, &api.Restore{Generation: r.record.Generation, Step: &api.Restore_Lift{Lift: fence}})
	// A refusal for another run's takeover fails the update too.
	if liftErr != nil && router.GetErrorCode(liftErr) != api.ErrorCode_ERROR_CODE_REFUSED {
		return liftErr
	}
	err := r.updateRecord(ctx, func(record *api.RestoreRecord) {
		record.Phase, record.IsComplete = api.RestorePhase_RESTORE_PHASE_NONE, record.IsComplete && liftErr == nil
	})
	if err == nil && liftErr != nil {
		return fmt.Errorf(`%w; see "handoffdb backup status"`, liftErr)
	}
	return err
}
