package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// errNotEmpty reports rows that a restore would overwrite or mix with its own.
var errNotEmpty = errors.New("expected an empty cluster")

// Restore verifies a backup, writes its rows and reads them back, while the cluster
// refuses applications. The cluster must be empty, or hold an interrupted restore of the
// same backup. If shouldSplit, the backup's split keys are added to it.
func Restore(ctx context.Context, cluster *admin.Admin, shouldSplit bool, options Options) (_ Summary, err error) {
	r := &restoreRun{run: run{cluster: cluster.WithMetadataTimeout(0)}, Options: options, shouldSplit: shouldSplit}
	if r.source, err = openSource(ctx, Connections{Cluster: r.cluster}, options); err != nil {
		return Summary{}, err
	}
	if r.summary, err = r.executeStep(ctx, "verifying", api.RestoreAction_RESTORE_ACTION_READ_OBJECTS); err != nil {
		return Summary{}, err
	}
	r.manifest = r.summary.Manifest
	if err := r.claimCluster(ctx); err != nil {
		return Summary{}, err
	}
	switch err := r.executePhases(ctx); {
	case err == nil:
		return r.summary, nil
	case errors.Is(err, errSuperseded), r.record.Phase == api.RestorePhase_RESTORE_PHASE_NONE:
		return Summary{}, err
	default:
		return Summary{}, fmt.Errorf(`restore is incomplete; run it again, or run "handoffdb backup abandon": %w`, err)
	}
}

// restoreRun is one call of Restore.
type restoreRun struct {
	run
	Options
	source      source
	manifest    *Manifest
	summary     Summary
	shouldSplit bool
}

func (r *restoreRun) executeStep(ctx context.Context, phaseName string, action api.RestoreAction) (Summary, error) {
	return r.source.executeStep(ctx, phaseName, &api.RestoreStep{Action: action, Generation: r.record.GetGeneration(), Parallelism: uint32(r.Parallelism)})
}

// claimCluster makes this run the owner of the restore record. It changes nothing in a
// cluster that has rows of its own.
func (r *restoreRun) claimCluster(ctx context.Context) error {
	state, err := GetState(ctx, r.cluster)
	if err != nil {
		return err
	}
	switch previous := state.Record; {
	case state.IsUnknown:
		// Applications may have used these partitions.
		for _, partition := range state.unfenced {
			if err := r.checkRangeEmpty(ctx, partition.Start, partition.End); err != nil {
				return err
			}
		}
	case previous.Phase == api.RestorePhase_RESTORE_PHASE_NONE:
		if err := r.checkEmpty(ctx); errors.Is(err, errNotEmpty) && previous.IsComplete && previous.BackupChecksum == r.manifest.Checksum {
			return fmt.Errorf("%w: a restore of this backup is already complete", err)
		} else if err != nil {
			return err
		}
		// The transactions of the original would have this cluster's tag.
		if identity := r.cluster.GetClusterIdentity(); slices.Contains(r.manifest.listSourceTags(), uint64(api.NewTransactionTag(identity))) {
			return fmt.Errorf(`cluster has the identity %s of a source of the backup's rows, so it would misreport the outcomes of earlier transactions; `+
				`restore into a new cluster, founded by "handoffdb cluster init" on empty data directories`, identity)
		}
	case previous.Phase == api.RestorePhase_RESTORE_PHASE_DELETING:
		return errors.New(`cluster holds an abandoned restore whose rows are not all deleted; run "handoffdb backup abandon" again`)
	case previous.BackupChecksum != r.manifest.Checksum:
		return fmt.Errorf(`cluster holds an incomplete restore of backup %s, not of %s; complete it, or run "handoffdb backup abandon"`,
			previous.BackupChecksum, r.manifest.Checksum)
	}
	if r.cluster.GetClusterIdentity() == "" {
		return errors.New("the cluster had format version 1 when the restore connected to it; run the restore again")
	}
	if state.IsUnknown {
		return r.adoptFences(ctx, state)
	}
	return r.takeOver(ctx, state, func(record *api.RestoreRecord) {
		if record.Phase == api.RestorePhase_RESTORE_PHASE_NONE {
			r.initializeRecord(record, api.RestorePhase_RESTORE_PHASE_CHECKING)
		}
	})
}

func (r *restoreRun) initializeRecord(record *api.RestoreRecord, phase api.RestorePhase) {
	record.Phase, record.IsComplete, record.BoundaryTime, record.SourceTags, record.KnownLosses = phase, false, 0, nil, nil
	record.BackupChecksum, record.BackupTime = r.manifest.Checksum, r.manifest.CreationTime.UnixNano()
}

// adoptFences leaves the state unknown until all partitions are fenced and hold only rows of
// this backup, since an abandon may then delete them.
func (r *restoreRun) adoptFences(ctx context.Context, state *State) error {
	if err := r.takeOver(ctx, state, func(*api.RestoreRecord) {}); err != nil {
		return err
	}
	if _, err := r.fencePartitions(ctx); err != nil {
		return err
	}
	if err := r.checkRowsAreInBackup(ctx); err != nil {
		return err
	}
	return r.updateRecord(ctx, func(record *api.RestoreRecord) {
		r.initializeRecord(record, api.RestorePhase_RESTORE_PHASE_WRITING)
		r.advanceBoundary(record)
	})
}

// executePhases continues from the phase of the record.
func (r *restoreRun) executePhases(ctx context.Context) error {
	if r.record.Phase == api.RestorePhase_RESTORE_PHASE_CHECKING {
		if _, err := r.fencePartitions(ctx); err != nil {
			return err
		}
		if err := r.checkEmpty(ctx); errors.Is(err, errNotEmpty) {
			return errors.Join(err, r.liftFences(ctx))
		} else if err != nil {
			return err
		}
		if err := r.enterPhase(ctx, api.RestorePhase_RESTORE_PHASE_WRITING, nil); err != nil {
			return err
		}
	}
	if r.record.Phase == api.RestorePhase_RESTORE_PHASE_WRITING {
		losses, err := r.repeatAfterLoss(ctx, r.fillCluster)
		if err != nil {
			return err
		}
		if err := r.enterPhase(ctx, api.RestorePhase_RESTORE_PHASE_LIFTING, losses); err != nil {
			return err
		}
	}
	return r.liftFences(ctx)
}

func (r *restoreRun) enterPhase(ctx context.Context, phase api.RestorePhase, losses *api.KnownLosses) error {
	return r.updateRecord(ctx, func(record *api.RestoreRecord) {
		record.Phase, record.IsComplete, record.KnownLosses = phase, phase == api.RestorePhase_RESTORE_PHASE_LIFTING, losses
		r.advanceBoundary(record)
	})
}

// advanceBoundary moves the boundary past every transaction in the backup, and past those
// that the original cluster has started so far if its clients' clocks are right.
func (r *restoreRun) advanceBoundary(record *api.RestoreRecord) {
	record.BoundaryTime = max(record.BoundaryTime, r.manifest.StartTimeBound, record.BackupTime, time.Now().UnixNano())
	record.SourceTags = r.manifest.listSourceTags()
}

// checkEmpty returns errNotEmpty if the cluster has rows, other than those that an
// interrupted restore of format version 1 has copied from this backup.
func (r *restoreRun) checkEmpty(ctx context.Context) error {
	marker, err := readMarker(ctx, r.cluster, r.record.GetGeneration())
	if err != nil {
		return err
	} else if marker != nil {
		return r.checkMarkedCluster(ctx, marker)
	}
	return r.checkRangeEmpty(ctx, nil, nil)
}

func (r *restoreRun) checkRangeEmpty(ctx context.Context, start, end []byte) error {
	for row, err := range r.cluster.ScanUnderFence(ctx, r.record.GetGeneration(), start, end) {
		if err != nil {
			return err
		}
		return fmt.Errorf("cluster has key %.64q, %w", row.Key, errNotEmpty)
	}
	return nil
}

// fillCluster returns nil once the fenced cluster has exactly the rows of the backup.
func (r *restoreRun) fillCluster(ctx context.Context) (err error) {
	m := r.manifest
	if err := r.cluster.WriteUnderFence(ctx, r.record.Generation, []*api.RestoreWrite{{Key: markerKey, IsDelete: true}}); err != nil {
		return err
	}
	if r.shouldSplit {
		if err := r.splitPartitions(ctx, m.Files[1:], r.Progress.startPhase("splitting", len(m.Files)-1), r.Parallelism); err != nil {
			return err
		}
	}
	r.summary, err = r.executeStep(ctx, "restoring", api.RestoreAction_RESTORE_ACTION_WRITE)
	return err
}
