package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// markerKey exists while a restore of format version 1 is incomplete. Its value is the
// backup's checksum, a slash and further text. Such a restore excludes no application.
var markerKey = []byte("\xff\xffhandoffdb/restore")

// readMarker returns the checksum in markerKey, or nil if that is absent.
func readMarker(ctx context.Context, cluster *admin.Admin, generation uint64) ([]byte, error) {
	for row, err := range cluster.ScanUnderFence(ctx, generation, markerKey, api.GetKeySuccessor(markerKey)) {
		checksum, _, _ := bytes.Cut(row.Value, []byte("/"))
		return checksum, err
	}
	return nil, nil
}

// checkMarkedCluster returns errNotEmpty unless the marker names this backup, and no
// application has added or changed a row.
func (r *restoreRun) checkMarkedCluster(ctx context.Context, checksum []byte) error {
	m := r.manifest
	if string(checksum) != m.Checksum {
		return fmt.Errorf("cluster holds an incomplete restore of backup %.64q, not of %q, %w", checksum, m.Checksum, errNotEmpty)
	}
	return r.checkRowsAreInBackup(ctx)
}

// checkRowsAreInBackup returns errNotEmpty if the cluster has a row that a full backup lacks.
func (r *restoreRun) checkRowsAreInBackup(ctx context.Context) error {
	_, err := r.executeStep(ctx, "checking", api.RestoreAction_RESTORE_ACTION_CHECK)
	if foreign, isForeign := errors.AsType[*foreignRowError](err); isForeign {
		return fmt.Errorf("key %.64q was written during an incomplete restore and differs from the backup, %w", foreign.key, errNotEmpty)
	}
	return err
}
