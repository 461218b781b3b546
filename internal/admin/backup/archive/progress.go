package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
)

// The checks of this file only list objects, since the nodes have no secret key. They miss damaged content.
// They return ErrUnknownPieces only if they have found no loss.

// ErrLostObject reports that the destination lacks an object that the cluster counts as written.
var ErrLostObject = errors.New("destination has lost objects")

// HasStarted reports whether shards count an object as written. WriteGeneration has then succeeded too.
func HasStarted(description *api.ArchiveGeneration, shards []*api.ShardProgress) bool {
	return slices.ContainsFunc(shards, func(progress *api.ShardProgress) bool {
		return progress.Timestamp > description.StartTimestamp || progress.CopiedPieceCount > 0
	})
}

// CheckProgress returns ErrLostObject unless the destination lists the objects that shards count as written.
func (a *Archive) CheckProgress(ctx context.Context, description *api.ArchiveGeneration, shards []*api.ShardProgress) error {
	if !HasStarted(description, shards) {
		return nil
	}
	return a.checkShards(ctx, description.Id, description.StartTimestamp, shards, 0)
}

// CheckBase returns ErrLostObject unless the destination lists all that a restore from base needs, up to its own
// timestamp and up to until. It takes the fields that base lacks from the listing.
func (a *Archive) CheckBase(ctx context.Context, base *api.CompleteBase, until int64) error {
	shardCount, directory := max(int64(base.ShardCount), 1), formatNumber(base.GenerationId)
	for _, name := range []string{logDirectory, baseDirectory} {
		if err := a.listNumbers(ctx, path.Join(directory, name), 1, func(_ string, numbers []int64) { shardCount = max(shardCount, numbers[0]+1) }); err != nil {
			return err
		}
	}
	_, timestamp, err := a.listManifests(ctx, base.GenerationId, min(int(shardCount), maxShardCount))
	if err != nil {
		return err
	}
	start := base.StartTimestamp
	if start == 0 {
		start = base.GenerationId
	}
	expected := &api.ShardProgress{Timestamp: max(base.Timestamp, timestamp, until), BaseTimestamp: 1, CopiedPieceCount: 1}
	return a.checkShards(ctx, base.GenerationId, start, slices.Repeat([]*api.ShardProgress{expected}, min(int(shardCount), maxShardCount)), base.PieceCount)
}

// checkShards lists no directory that may not exist yet, since an NFS client caches its absence.
func (a *Archive) checkShards(ctx context.Context, generationID, start int64, shards []*api.ShardProgress, minPieceCount uint64) error {
	directory := formatNumber(generationID)
	if names, err := a.store.List(ctx, directory, ""); err != nil {
		return err
	} else if !slices.Contains(names, generationName) {
		return fmt.Errorf("%w: %s is missing", ErrLostObject, path.Join(directory, generationName))
	}
	var manifestNames []string
	if slices.ContainsFunc(shards, func(progress *api.ShardProgress) bool { return progress.BaseTimestamp != 0 }) {
		var err error
		if manifestNames, _, err = a.listManifests(ctx, generationID, len(shards)); err != nil {
			return err
		}
		for shard, progress := range shards {
			if progress.BaseTimestamp != 0 && manifestNames[shard] == "" {
				return fmt.Errorf("%w: %s has no manifest of shard %d", ErrLostObject, directory, shard)
			}
		}
	}
	var totalPieceCount atomic.Uint64
	var hasUnknownPieces atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listingParallelism)
	for shard, progress := range shards {
		if progress.CopiedPieceCount > 0 {
			group.Go(func() error {
				pieceNames, directory := map[string]bool{}, getBaseDirectory(generationID, uint32(shard))
				if err := a.listNumbers(ctx, directory, 1, func(name string, _ []int64) { pieceNames[path.Base(name)] = true }); err != nil {
					return err
				}
				pieceCount := uint64(len(pieceNames))
				if totalPieceCount.Add(pieceCount); pieceCount < progress.CopiedPieceCount {
					return fmt.Errorf("%w: %s has %d pieces, expected %d", ErrLostObject, directory, pieceCount, progress.CopiedPieceCount)
				}
				if progress.BaseTimestamp == 0 {
					return nil
				}
				err := a.checkPieces(ctx, generationID, manifestNames[shard], pieceNames)
				if errors.Is(err, ErrUnknownPieces) {
					hasUnknownPieces.Store(true)
					return nil
				}
				return err
			})
		}
		if progress.Timestamp > start {
			group.Go(func() error {
				log, err := a.listLog(ctx, generationID, uint32(shard), start)
				if err == nil && log.end < progress.Timestamp {
					return fmt.Errorf("%w: %s has a gap after %s", ErrLostObject, getLogDirectory(generationID, uint32(shard)), FormatTimestamp(log.end))
				}
				return err
			})
		}
	}
	switch err := group.Wait(); {
	case err != nil:
		return err
	case totalPieceCount.Load() < minPieceCount:
		return fmt.Errorf("%w: %s has %d pieces, expected %d", ErrLostObject, directory, totalPieceCount.Load(), minPieceCount)
	case hasUnknownPieces.Load():
		return fmt.Errorf("%s: %w", directory, ErrUnknownPieces)
	}
	return nil
}

// GetLogEnd returns the highest timestamp at which a log object of shard ends, or the start of the generation.
func (a *Archive) GetLogEnd(ctx context.Context, description *api.ArchiveGeneration, shard uint32) (int64, error) {
	log, err := a.listLog(ctx, description.Id, shard, description.StartTimestamp)
	return log.lastTimestamp, err
}
