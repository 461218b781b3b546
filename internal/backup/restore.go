package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/router"
)

const (
	// maxBatchRows keeps a batch within the partitions of one transaction, however
	// the cluster is divided.
	maxBatchRows = api.MaxParticipants
	// maxBatchBytes ends a batch after the row that reaches it.
	maxBatchBytes = 512 << 10
	// splitTimeout outlasts the move of an empty replica.
	splitTimeout       = time.Minute
	splitRetryInterval = 50 * time.Millisecond
)

// markerKey exists while a restore is incomplete, and identifies its batches.
var markerKey = []byte("\xff\xffhandoffdb/restore")

// Verify reads a whole backup, and returns its manifest if it is intact.
func Verify(ctx context.Context, options Options) (*Manifest, error) {
	m, err := readManifest(options.Directory)
	if err != nil {
		return nil, err
	}
	return m, options.processFiles(ctx, "verifying", m, func(ctx context.Context, index int) error {
		return readRows(ctx, getDataPath(options.Directory, index), m.Files[index], options.Progress, func(client.Row) error { return nil })
	})
}

// Restore verifies a backup, and then writes its rows. The cluster must be empty, or
// hold an interrupted restore of the same backup. Nothing else may write meanwhile.
// If cluster is not nil, the backup's split keys are added to it first.
func Restore(ctx context.Context, database *client.Client, cluster *admin.Admin, options Options) (*Manifest, error) {
	m, err := Verify(ctx, options)
	if err != nil {
		return nil, err
	}
	if err := claimCluster(ctx, database, m); err != nil {
		return nil, err
	}
	if cluster != nil {
		err = splitPartitions(ctx, cluster, m.Files[1:], options.Progress.startPhase("splitting", len(m.Files)-1), options.Parallelism)
	}
	if err == nil {
		permits := semaphore.NewWeighted(int64(options.Parallelism))
		err = options.processFiles(ctx, "restoring", m, func(ctx context.Context, index int) error {
			return restoreFile(ctx, database, permits, getDataPath(options.Directory, index), m.Files[index], options.Progress)
		})
	}
	if err == nil {
		err = database.Delete(ctx, markerKey)
	}
	if err != nil {
		return nil, fmt.Errorf("restore is incomplete, and continues if it is run again: %w", err)
	}
	return m, nil
}

// claimCluster makes markerKey name the backup.
func claimCluster(ctx context.Context, database *client.Client, m *Manifest) error {
	// A rerun recognizes only batches with the same boundaries.
	marker := fmt.Appendf(nil, "%s/%d/%d", m.Checksum, maxBatchRows, maxBatchBytes)
	existing, isRestoring, err := database.Get(ctx, markerKey)
	switch {
	case err != nil:
		return err
	case isRestoring && !bytes.Equal(existing, marker):
		return fmt.Errorf("cluster holds an incomplete restore of backup %.100q, not of %q", existing, marker)
	case isRestoring:
		return nil
	}
	for row, err := range database.Scan(ctx, nil, nil) {
		if err != nil {
			return err
		}
		return fmt.Errorf("cluster has key %.64q, expected an empty cluster", row.Key)
	}
	return database.Apply(ctx, client.Insert(markerKey, marker))
}

// splitPartitions makes a partition start at each of files. It bisects them, so
// concurrent splits are on different partitions.
func splitPartitions(ctx context.Context, cluster *admin.Admin, files []File, progress *phase, parallelism int) error {
	for sections := [][]File{files}; len(sections) > 0; {
		var halves [][]File
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(parallelism)
		for _, section := range sections {
			if len(section) == 0 {
				continue
			}
			middle := len(section) / 2
			halves = append(halves, section[:middle], section[middle+1:])
			group.Go(func() error {
				defer progress.doneFileCount.Add(1)
				return splitAtKey(ctx, cluster, section[middle].StartKey)
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		sections = halves
	}
	return nil
}

func splitAtKey(ctx context.Context, cluster *admin.Admin, key []byte) error {
	ctx, cancel := context.WithTimeout(ctx, splitTimeout)
	defer cancel()
	for ; ; time.Sleep(splitRetryInterval) {
		// A partition refuses a split while its leader or a replica moves.
		if _, err := cluster.SplitPartition(ctx, key); err == nil {
			return nil
		} else if router.GetErrorCode(err) != api.ErrorCode_ERROR_CODE_REFUSED {
			return fmt.Errorf("split at key %.64q: %w", key, err)
		}
	}
}

// restoreFile commits a file's batches concurrently, each under a permit of
// permits, which all files share. One large file thus uses the whole parallelism.
func restoreFile(ctx context.Context, database *client.Client, permits *semaphore.Weighted, path string, description File, progress *Progress) error {
	var (
		batch      []client.Row
		batchBytes int
	)
	group, ctx := errgroup.WithContext(ctx)
	startBatch := func() error {
		if err := permits.Acquire(ctx, 1); err != nil {
			return err
		}
		rows := batch
		batch, batchBytes = nil, 0
		group.Go(func() error {
			defer permits.Release(1)
			return writeBatch(ctx, database, rows)
		})
		return nil
	}
	err := readRows(ctx, path, description, progress, func(row client.Row) error {
		batch, batchBytes = append(batch, row), batchBytes+len(row.Key)+len(row.Value)
		if len(batch) < maxBatchRows && batchBytes < maxBatchBytes {
			return nil
		}
		return startBatch()
	})
	if err == nil && len(batch) > 0 {
		err = startBatch()
	}
	return cmp.Or(group.Wait(), err)
}

// writeBatch commits rows unless the last one exists, in which case an earlier run
// has committed the same batch. This also keeps a delayed commit of that run from
// overwriting anything later.
func writeBatch(ctx context.Context, database *client.Client, rows []client.Row) error {
	last := rows[len(rows)-1]
	operations := append(make([]client.Operation, 0, len(rows)+1), client.RequireAbsent(last.Key))
	for _, row := range rows {
		operations = append(operations, client.Put(row.Key, row.Value))
	}
	for {
		err := database.Apply(ctx, operations...)
		if failed, isFailed := errors.AsType[*client.ConditionError](err); isFailed && bytes.Equal(failed.Key, last.Key) {
			return nil
		}
		// A restore outlasts an overload, even after the client's retry budget is used up.
		overloaded, isOverloaded := errors.AsType[*client.OverloadedError](err)
		if !isOverloaded || ctx.Err() != nil {
			return err
		}
		time.Sleep(overloaded.RetryAfter)
	}
}
