package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// CheckGenerationsBefore returns ErrLostObject or ErrDamaged unless each complete base copy before successor lists
// its pieces, and its log up to the next generation of its feed. It reads no rows.
func (a *Archive) CheckGenerationsBefore(ctx context.Context, successor *api.ArchiveGeneration) error {
	ids, err := a.ListGenerationIDs(ctx)
	if err != nil {
		return err
	}
	for _, id := range slices.Backward(ids) {
		if id >= successor.Id {
			continue
		}
		current, err := a.loadGeneration(ctx, id)
		if err == nil {
			err, successor = a.checkGeneration(ctx, current, successor), current.ArchiveGeneration
		}
		if err == nil {
			continue
		}
		// A deletion begins with the manifests, and may have begun since the listing.
		if names, listErr := a.store.List(ctx, path.Join(formatNumber(id), manifestDirectory), ""); listErr != nil || len(names) > 0 {
			return errors.Join(fmt.Errorf("generation %s: %w", formatNumber(id), err), listErr)
		}
	}
	return nil
}

func (a *Archive) checkGeneration(ctx context.Context, current *generation, successor *api.ArchiveGeneration) error {
	if current.baseTimestamp == 0 {
		return nil
	}
	expected := &api.ShardProgress{Timestamp: current.expectedEnd, BaseTimestamp: current.baseTimestamp, CopiedPieceCount: 1}
	if successor.Feed.GetId() == current.Feed.GetId() {
		expected.Timestamp = max(expected.Timestamp, successor.StartTimestamp)
	}
	return a.checkShards(ctx, current.Id, current.StartTimestamp, slices.Repeat([]*api.ShardProgress{expected}, len(current.ShardStarts)), 0)
}
