package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup/activity"
	"github.com/handoffdb/handoffdb/internal/admin/bulk"
	"github.com/handoffdb/handoffdb/internal/admin/bulk/rowfile"
)

// copyParallelism is the number of transactions with which one range is copied into a live cluster.
const copyParallelism = 4

var (
	errDifferent = errors.New("the cluster differs from the backup")
	errLongKey   = fmt.Errorf("has over %d bytes with the prefix", api.MaxKeyBytes)
)

type foreignRowError struct{ key []byte }

func (e *foreignRowError) Error() string {
	return fmt.Sprintf("key %.64q exists in the cluster, and differs from the backup", e.key)
}

// rowRange is a part of a backup.
type rowRange struct {
	start, end []byte
	// description has no checksum if only a pass over the rows can compute it.
	description File
	// readRows passes the rows in key order to visit, which may keep them. It may be called repeatedly.
	readRows func(ctx context.Context, visit func(client.Row) error) error
}

// Connections are those to the target of a restore. Both are nil for a verification.
type Connections struct {
	Cluster *admin.Admin
	// Database is needed only to copy a range.
	Database *client.Client
}

// stepExecutor executes an api.RestoreStep on parts of a backup. It is safe for concurrent use.
type stepExecutor struct {
	Connections
	step    *api.RestoreStep
	permits *semaphore.Weighted
	// countReadBack takes the sizes of the rows that a write step reads from the cluster.
	countReadBack func(byteCount int64)
	// These count the rows that the cluster has after a write, or that are verified.
	rowCount, rowBytes atomic.Int64
}

func newStepExecutor(connections Connections, step *api.RestoreStep, countReadBack func(int64)) *stepExecutor {
	return &stepExecutor{Connections: connections, step: step, countReadBack: countReadBack, permits: semaphore.NewWeighted(int64(step.Parallelism))}
}

// isSelected reports whether step needs any row of [start, end).
func isSelected(step *api.RestoreStep, start, end []byte) bool {
	return (&api.Descriptor{Start: step.RangeCopy.GetStart(), End: step.RangeCopy.GetEnd()}).Overlaps(start, end)
}

func (e *stepExecutor) executeRange(ctx context.Context, rows rowRange) error {
	if !isSelected(e.step, rows.start, rows.end) {
		return nil
	}
	if e.step.RangeCopy != nil {
		rows = mapRange(rows, e.step.RangeCopy)
	}
	switch {
	case e.step.Action == api.RestoreAction_RESTORE_ACTION_VERIFY, e.step.Action == api.RestoreAction_RESTORE_ACTION_READ_OBJECTS:
		return rows.readRows(ctx, e.countRow)
	case e.step.Action == api.RestoreAction_RESTORE_ACTION_CHECK && e.step.RangeCopy != nil:
		return e.checkLiveRange(ctx, rows)
	case e.step.Action == api.RestoreAction_RESTORE_ACTION_CHECK:
		return checkSubset(ctx, e.Cluster.ScanUnderFence(ctx, e.step.Generation, rows.start, rows.end), rows)
	case e.step.RangeCopy != nil:
		return e.copyRange(ctx, rows)
	}
	return e.writeRange(ctx, rows)
}

func (e *stepExecutor) countRow(row client.Row) error {
	e.rowCount.Add(1)
	e.rowBytes.Add(int64(len(row.Key) + len(row.Value)))
	return nil
}

// mapRange returns the selected rows under their new keys.
func mapRange(rows rowRange, selection *api.RangeCopy) rowRange {
	bounds := &api.Descriptor{Start: selection.Start, End: selection.End}
	start, end := bounds.ClampRange(rows.start, rows.end)
	mapped := rowRange{start: slices.Concat(selection.Prefix, start), end: slices.Concat(selection.Prefix, end)}
	if len(end) == 0 {
		mapped.end = getPrefixEnd(selection.Prefix)
	}
	mapped.readRows = func(ctx context.Context, visit func(client.Row) error) error {
		return rows.readRows(ctx, func(row client.Row) error {
			if !bounds.ContainsKey(row.Key) {
				return nil
			}
			if row.Key = slices.Concat(selection.Prefix, row.Key); len(row.Key) > api.MaxKeyBytes {
				return fmt.Errorf("key %.64q %w", row.Key, errLongKey)
			}
			return visit(row)
		})
	}
	return mapped
}

// getPrefixEnd returns the end of the range of the keys that begin with prefix.
func getPrefixEnd(prefix []byte) []byte {
	for index, last := range slices.Backward(prefix) {
		if last != 0xff {
			return append(slices.Clone(prefix[:index]), last+1)
		}
	}
	return nil
}

// checkLiveRange renews its snapshot, since a large range takes longer than any timeout at batch priority.
func (e *stepExecutor) checkLiveRange(ctx context.Context, rows rowRange) error {
	snapshot, err := e.Database.OpenSnapshot(ctx, rows.start, rows.end, client.WithRenewal())
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return checkSubset(ctx, snapshot.Scan(ctx, rows.start, rows.end), rows)
}

// checkSubset returns a *foreignRowError if existing has a row that the backup lacks.
func checkSubset(ctx context.Context, existing iter.Seq2[client.Row, error], rows rowRange) error {
	getNext, stop := iter.Pull2(existing)
	defer stop()
	getNextRow := func() (client.Row, bool, error) {
		row, err, found := getNext()
		if bytes.Equal(row.Key, markerKey) {
			row, err, found = getNext()
		}
		return row, found, err
	}
	// Both are in key order, so a row that is not in the backup stays unmatched.
	unmatched, found, scanErr := getNextRow()
	err := rows.readRows(ctx, func(row client.Row) error {
		if bytes.Equal(row.Key, unmatched.Key) && bytes.Equal(row.Value, unmatched.Value) {
			unmatched, found, scanErr = getNextRow()
		}
		return scanErr
	})
	if err = cmp.Or(scanErr, err); err != nil || !found {
		return err
	}
	return &foreignRowError{unmatched.Key}
}

// copyRange writes with transactions, and skips the rows that an earlier run has written.
func (e *stepExecutor) copyRange(ctx context.Context, rows rowRange) error {
	loader := &bulk.Loader{
		Database: e.Database, Router: e.Cluster.GetRouter(), Parallelism: min(copyParallelism, int(e.step.Parallelism)),
		Fence: newRangeFence(e.Cluster, e.step.RangeCopy),
	}
	return loader.LoadRows(ctx, func(addRow func(rowfile.Row) error) error {
		return rows.readRows(ctx, func(row client.Row) error {
			return cmp.Or(e.countRow(row), addRow(rowfile.Row{Key: row.Key, Value: row.Value}))
		})
	})
}

// writeRange returns nil once the fenced cluster has exactly the rows of the backup in their range.
func (e *stepExecutor) writeRange(ctx context.Context, rows rowRange) error {
	expected := rows.description
	actual, err := e.describeClusterRows(ctx, rows)
	// An earlier run may have written the whole range.
	if err == nil && actual.RowCount > 0 && expected.Checksum == "" {
		expected, err = encodeRows(io.Discard, func(visit func(client.Row) error) error { return rows.readRows(ctx, visit) })
	}
	if err == nil && actual.Checksum != expected.Checksum {
		writer := newBatchWriter(ctx, e.Cluster, e.step.Generation, e.permits)
		expected, err = encodeRows(io.Discard, func(visit func(client.Row) error) error {
			return rows.readRows(writer.ctx, func(row client.Row) error {
				return cmp.Or(visit(row), writer.addWrite(row, &api.RestoreWrite{Key: row.Key, Value: row.Value}))
			})
		})
		if err = writer.finishWrites(err); err == nil {
			actual, err = e.describeClusterRows(ctx, rows)
		}
	}
	if err == nil && actual.Checksum != expected.Checksum {
		return fmt.Errorf("%w: it has %d rows with checksum %s in the range from %.64q, expected %d with %s",
			errDifferent, actual.RowCount, actual.Checksum, rows.start, expected.RowCount, expected.Checksum)
	}
	e.rowCount.Add(expected.RowCount)
	e.rowBytes.Add(expected.Bytes)
	return err
}

func (e *stepExecutor) describeClusterRows(ctx context.Context, rows rowRange) (File, error) {
	readRows := newRowReader(e.Cluster.ScanUnderFence(ctx, e.step.Generation, rows.start, rows.end))
	return encodeRows(io.Discard, func(visit func(client.Row) error) error {
		return readRows(func(row client.Row) error {
			activity.RecordStep(ctx)
			e.countReadBack(int64(len(row.Key) + len(row.Value)))
			return visit(row)
		})
	})
}
