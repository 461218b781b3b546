package backup

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/router"
)

const (
	// splitTimeout outlasts the move of an empty replica.
	splitTimeout       = time.Minute
	splitRetryInterval = 50 * time.Millisecond
)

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
