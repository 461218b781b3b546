package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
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

// checkRowsAreInBackup returns errNotEmpty if the cluster has a row that the backup lacks.
func (r *restoreRun) checkRowsAreInBackup(ctx context.Context) error {
	m := r.manifest
	return r.processFiles(ctx, "checking", m, func(ctx context.Context, index int) error {
		getNext, stop := iter.Pull2(r.cluster.ScanUnderFence(ctx, r.record.GetGeneration(), m.Files[index].StartKey, m.getEndKey(index)))
		defer stop()
		getNextRow := func() (client.Row, bool, error) {
			row, err, found := getNext()
			if bytes.Equal(row.Key, markerKey) {
				row, err, found = getNext()
			}
			return row, found, err
		}
		// Both are in key order, so a row that is not in the file stays unmatched.
		unmatched, found, scanErr := getNextRow()
		err := readRows(ctx, getDataPath(r.Directory, index), m.Files[index], r.Progress, func(row client.Row) error {
			if bytes.Equal(row.Key, unmatched.Key) && bytes.Equal(row.Value, unmatched.Value) {
				unmatched, found, scanErr = getNextRow()
			}
			return scanErr
		})
		if err = cmp.Or(scanErr, err); err != nil || !found {
			return err
		}
		return fmt.Errorf("key %.64q was written during an incomplete restore and differs from the backup, %w", unmatched.Key, errNotEmpty)
	})
}
