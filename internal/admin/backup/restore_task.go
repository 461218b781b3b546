package backup

import (
	"bytes"
	"context"
	"errors"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin/backup/activity"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archive"
	"github.com/handoffdb/handoffdb/internal/admin/backup/replay"
	"github.com/handoffdb/handoffdb/internal/admin/backup/tasks"
	"github.com/handoffdb/handoffdb/internal/admin/bulk"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/disk/volume"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
	"github.com/handoffdb/handoffdb/internal/router"
)

const (
	// pieceParallelism keeps several partitions busy, within the memory of a node.
	pieceParallelism = 4
	reportInterval   = 200 * time.Millisecond
)

// shardRestore is one run of an api.ArchiveRestoreTask.
type shardRestore struct {
	archive  *archive.Archive
	task     *api.ArchiveRestoreTask
	executor *stepExecutor
	pieces   []*api.BasePiece
	table    *replay.Table

	processedBytes, startTimeBound atomic.Int64
}

// ExecuteRestoreTask reports its totals periodically, and finally before it returns. scratchDirectory is on a node's
// disk, whose reserve it keeps free, or "" for the temporary directory.
func ExecuteRestoreTask(ctx context.Context, connections Connections, source *archive.Archive, scratchDirectory string, task *api.ArchiveRestoreTask, report func(*api.RestoreTotals)) error {
	if task.Step.GetParallelism() == 0 {
		return tasks.NewRefusal(errors.New("task has a parallelism of 0"))
	}
	r := &shardRestore{archive: source, task: task}
	r.executor = newStepExecutor(connections, task.Step, func(byteCount int64) { r.processedBytes.Add(byteCount) })
	var reporter sync.WaitGroup
	defer reporter.Wait()
	isDone := make(chan struct{})
	defer close(isDone)
	reporter.Go(func() {
		for isLast := false; !isLast; {
			select {
			case <-isDone:
				isLast = true
			case <-time.After(reportInterval):
			}
			report(&api.RestoreTotals{
				ProcessedBytes: r.processedBytes.Load(), StartTimeBound: r.startTimeBound.Load(), RowCount: r.executor.rowCount.Load(), RowBytes: r.executor.rowBytes.Load(),
			})
		}
	})
	err := r.restoreShard(ctx, scratchDirectory)
	_, isConflict := errors.AsType[*bulk.ConflictError](err)
	_, isForeign := errors.AsType[*foreignRowError](err)
	if isConflict || errors.Is(err, ErrDamaged) || isForeign || errors.Is(err, errLongKey) || errors.Is(err, errRunEnded) ||
		router.GetErrorCode(err) == api.ErrorCode_ERROR_CODE_REFUSED {
		return tasks.NewRefusal(err)
	}
	return err
}

func (r *shardRestore) restoreShard(ctx context.Context, scratchDirectory string) (err error) {
	base, err := r.archive.ReadManifest(ctx, r.task.ManifestName)
	if err != nil {
		return err
	}
	r.pieces = base.Pieces
	if r.table, err = replay.NewTable(scratchDirectory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.table.Close()) }()
	if scratchDirectory != "" {
		r.table.GetSpareBytes = func() (int64, error) {
			usage, err := volume.FileSystem.GetDiskUsage(scratchDirectory)
			return int64(usage.AvailBytes) - int64(engine.GetReserveBytes(usage.TotalBytes)), err
		}
	}
	for _, span := range r.task.Spans {
		if err := r.archive.ReadLog(ctx, span, r.addRecord); err != nil {
			return err
		}
	}
	if err := r.table.Flush(); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(pieceParallelism, int(r.task.Step.Parallelism)))
	for index := range r.pieces {
		group.Go(func() error { return r.executor.executeRange(ctx, r.getRange(index)) })
	}
	return group.Wait()
}

// addRecord passes each piece the changes above its timestamp. It already has the others.
func (r *shardRestore) addRecord(record *changes.Record) error {
	r.processedBytes.Add(int64(len(record.Body)))
	r.startTimeBound.Store(max(r.startTimeBound.Load(), record.TransactionID.StartTime()+1))
	if r.task.Step.Action == api.RestoreAction_RESTORE_ACTION_READ_OBJECTS {
		return nil
	}
	selection := &api.Descriptor{Start: r.task.Step.RangeCopy.GetStart(), End: r.task.Step.RangeCopy.GetEnd()}
	return archive.VisitChanges(record.Body, func(change *changes.Change) error {
		index := sort.Search(len(r.pieces), func(index int) bool { return bytes.Compare(r.pieces[index].Start, change.Key) > 0 }) - 1
		if index < 0 || record.Timestamp <= r.pieces[index].Timestamp || !api.IsBeforeEnd(change.Key, r.task.End) || !selection.ContainsKey(change.Key) {
			return nil
		}
		return r.table.AddChange(change)
	})
}

func (r *shardRestore) getRange(index int) rowRange {
	start, end := r.pieces[index].Start, r.task.End
	if index+1 < len(r.pieces) {
		end = r.pieces[index+1].Start
	}
	return rowRange{start: start, end: end, readRows: func(ctx context.Context, visit func(client.Row) error) error {
		readBase := func(visit replay.VisitFunc) error { return r.archive.ReadPiece(ctx, r.pieces[index], visit) }
		return r.table.MergeRows(start, end, readBase, func(key, value []byte) error {
			activity.RecordStep(ctx)
			r.processedBytes.Add(int64(len(key) + len(value)))
			return visit(client.Row{Key: key, Value: value})
		})
	}}
}
