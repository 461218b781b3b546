package backup

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

const (
	// maxSplitRefusals take a minute, which outlasts the move of an empty replica.
	maxSplitRefusals   = 1200
	splitRetryInterval = 50 * time.Millisecond
)

// splitPartitions makes a partition start at each of files. It bisects them, so
// concurrent splits are on different partitions.
func (r *run) splitPartitions(ctx context.Context, files []File, progress *phase, parallelism int) error {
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
				return r.splitAtKey(ctx, section[middle].StartKey)
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		sections = halves
	}
	return nil
}

func (r *run) splitAtKey(ctx context.Context, key []byte) error {
	for refusalCount := 0; ; refusalCount++ {
		// A partition refuses a split while its leader or a replica moves, and after another run's takeover.
		if _, err := r.cluster.SplitUnderFence(ctx, r.record.Generation, key); err == nil {
			return nil
		} else if router.GetErrorCode(err) != api.ErrorCode_ERROR_CODE_REFUSED || refusalCount == maxSplitRefusals {
			return fmt.Errorf("split at key %.64q: %w", key, err)
		}
		if record, err := r.cluster.GetRestoreRecord(ctx); err != nil {
			return err
		} else if record.Generation != r.record.Generation {
			return errSuperseded
		}
		time.Sleep(splitRetryInterval)
	}
}
