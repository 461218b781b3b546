package archive

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
)

// HasStarted reports whether shards count an object as written. WriteGeneration has then succeeded too.
func HasStarted(description *api.ArchiveGeneration, shards []*api.ShardProgress) bool {
	return slices.ContainsFunc(shards, func(progress *api.ShardProgress) bool {
		return progress.Timestamp > description.StartTimestamp || progress.CopiedPieceCount > 0
	})
}

// HasProgress reports whether the destination lists the objects that shards count as written. It needs no
// secret key, so it only counts the pieces, and one that a failed task has left can hide a lost one.
func (a *Archive) HasProgress(ctx context.Context, description *api.ArchiveGeneration, shards []*api.ShardProgress) (bool, error) {
	names, err := a.store.List(ctx, formatNumber(description.Id))
	if err != nil || HasStarted(description, shards) && !slices.Contains(names, generationName) {
		return false, err
	}
	listed, err := a.listGeneration(ctx, description)
	if err != nil {
		return false, err
	}
	var lacksObjects atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listingParallelism)
	for shard, progress := range shards {
		group.Go(func() error {
			var pieceCount uint64
			err := a.listNumbers(ctx, getBaseDirectory(description.Id, uint32(shard)), 1, func(string, []int64) { pieceCount++ })
			if pieceCount < progress.CopiedPieceCount || listed.shardLogEnds[shard] < progress.Timestamp || progress.BaseTimestamp != 0 && listed.manifestNames[shard] == "" {
				lacksObjects.Store(true)
			}
			return err
		})
	}
	err = group.Wait()
	return err == nil && !lacksObjects.Load(), err
}
