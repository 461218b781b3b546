package backup

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// maxBatchBytes ends a batch after the row that reaches it.
const maxBatchBytes = 512 << 10

// batchWriter sends ascending writes in concurrent batches, each under one of permits.
// All files share those, so one large file uses the whole parallelism.
type batchWriter struct {
	cluster *admin.Admin
	// generation is that of the run that owns the fences.
	generation uint64
	permits    *semaphore.Weighted
	group      *errgroup.Group
	// ctx ends when a batch fails.
	ctx        context.Context
	batch      []*api.RestoreWrite
	batchBytes int
}

func newBatchWriter(ctx context.Context, cluster *admin.Admin, generation uint64, permits *semaphore.Weighted) *batchWriter {
	w := &batchWriter{cluster: cluster, generation: generation, permits: permits}
	w.group, w.ctx = errgroup.WithContext(ctx)
	return w
}

// addWrite adds the put or the delete of row. A delete counts the value too, which an open
// snapshot makes the cluster copy.
func (w *batchWriter) addWrite(row client.Row, write *api.RestoreWrite) error {
	w.batch, w.batchBytes = append(w.batch, write), w.batchBytes+len(row.Key)+len(row.Value)
	if len(w.batch) < api.MaxRestoreWrites && w.batchBytes < maxBatchBytes {
		return nil
	}
	return w.startBatch()
}

func (w *batchWriter) startBatch() error {
	if err := w.permits.Acquire(w.ctx, 1); err != nil {
		return err
	}
	batch := w.batch
	w.batch, w.batchBytes = nil, 0
	w.group.Go(func() error {
		defer w.permits.Release(1)
		return w.cluster.WriteUnderFence(w.ctx, w.generation, batch)
	})
	return nil
}

// finishWrites sends the last batch unless the writes' source has failed with sourceErr,
// waits for all batches, and returns the first error.
func (w *batchWriter) finishWrites(sourceErr error) error {
	if sourceErr == nil {
		sourceErr = w.startBatch()
	}
	return cmp.Or(w.group.Wait(), sourceErr)
}
