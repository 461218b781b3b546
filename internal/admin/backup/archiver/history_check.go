package archiver

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup/activity"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archive"
	"github.com/handoffdb/handoffdb/internal/admin/backup/tasks"
	"github.com/handoffdb/handoffdb/internal/feedclient"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// comparisonParallelism hides the latency of remote storage, since all shards wait for the check.
const comparisonParallelism = 32

// errDiverged follows a rollback of the metadata partition, or of volumes.
var errDiverged = errors.New("destination has a history that the cluster lacks")

// HistoryChecker compares the destination with the feed.
type HistoryChecker struct {
	Cluster     *admin.Admin
	Destination *archive.Archive
	IsActive    func(format.Feature) bool
}

// ExecuteTask returns a tasks.RefusalError unless all that the destination has above the stored progress of a
// generation is also in the cluster's history. A log that continued otherwise would mix two histories.
// With checksForks, a shard's comparison also covers its unchecked forks, which are then marked as checked.
func (c *HistoryChecker) ExecuteTask(ctx context.Context, generationID int64, checksForks bool) error {
	status, err := getStatusOfGeneration(ctx, c.Cluster, generationID)
	if err != nil {
		return err
	}
	if err := checkLastGeneration(ctx, c.Cluster, c.Destination, status.Record); err != nil {
		return err
	}
	current := status.Record.Generation
	starts, forkIDs := make([]int64, len(status.Shards)), make([][]uint64, len(status.Shards))
	err = checkShards(ctx, len(starts), func(ctx context.Context, shard uint32) error {
		if starts[shard] = status.Shards[shard].Timestamp; checksForks {
			forks, err := c.getForks(ctx, current, shard)
			if err != nil {
				return err
			}
			starts[shard], forkIDs[shard] = min(starts[shard], forks.UncheckedAfter), forks.UncheckedIDs
		}
		return c.compareShard(ctx, current, shard, starts[shard])
	})
	if err == nil {
		err = c.checkPredecessor(ctx, status, slices.Min(append(starts, current.StartTimestamp)))
	}
	if err != nil {
		return err
	}
	// No shard may continue before all have passed, or it could complete half of a lost payment.
	return checkShards(ctx, len(starts), func(ctx context.Context, shard uint32) error {
		defer activity.RecordStep(ctx)
		bounds := archive.GetShardBounds(current, shard)
		return feedclient.MarkForksChecked(ctx, c.Cluster.GetRouter(), current.Feed.Id, bounds.Start, bounds.End, forkIDs[shard])
	})
}

func (c *HistoryChecker) getForks(ctx context.Context, generation *api.ArchiveGeneration, shard uint32) (feedclient.Forks, error) {
	defer activity.RecordStep(ctx)
	bounds := archive.GetShardBounds(generation, shard)
	return feedclient.GetForks(ctx, c.Cluster.GetRouter(), generation.Feed.Id, bounds.Start, bounds.End)
}

// checkPredecessor compares the previous generation's log above start, since a restore reads that log to its end,
// and the current base copy has its commits.
func (c *HistoryChecker) checkPredecessor(ctx context.Context, status *admin.BackupStatus, start int64) error {
	current, predecessor := status.Record.Generation, status.Record.Predecessor
	isContinued := predecessor.GetFeed().GetId() == current.Feed.Id
	switch {
	case start == current.StartTimestamp && (!isContinued || archive.HasStarted(current, status.Shards)):
		// A generation that has started has passed this check.
		return nil
	case start < current.StartTimestamp && (!isContinued || start < predecessor.StartTimestamp || status.HasCurrentBase()):
		// The digests may be deleted. Without a rollback, a checkpoint would have passed the generation's start by now.
		return tasks.NewRefusal(fmt.Errorf("%w: a partition has returned to %s, before the start of generation %d", errDiverged, archive.FormatTimestamp(start), current.Id))
	}
	return checkShards(ctx, len(predecessor.ShardStarts), func(ctx context.Context, shard uint32) error {
		return c.compareShard(ctx, predecessor, shard, start)
	})
}

func checkShards(ctx context.Context, shardCount int, check func(ctx context.Context, shard uint32) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(comparisonParallelism)
	for shard := range uint32(shardCount) {
		group.Go(func() error { return check(ctx, shard) })
	}
	return refuseIfFeedIsLost(group.Wait())
}

func getStatusOfGeneration(ctx context.Context, cluster *admin.Admin, generationID int64) (*admin.BackupStatus, error) {
	status, err := cluster.GetBackupStatus(ctx)
	if err == nil && (!status.Record.IsRunning || status.Record.Generation.GetFeed() == nil || status.Record.Generation.Id != generationID) {
		return nil, fmt.Errorf("generation %d has ended", generationID)
	}
	return status, err
}

// checkLastGeneration refuses a generation that a later one hides from restores. The next one then exceeds that.
func checkLastGeneration(ctx context.Context, cluster *admin.Admin, destination *archive.Archive, record *api.ArchiveRecord) error {
	ids, err := destination.ListGenerationIDs(ctx)
	if err != nil || len(ids) == 0 || ids[len(ids)-1] <= record.Generation.Id {
		return err
	}
	lastID := ids[len(ids)-1]
	if err := updateRecord(ctx, cluster, record, func(record *api.ArchiveRecord) { record.LastGenerationId = lastID }); err != nil {
		return err
	}
	return tasks.NewRefusal(fmt.Errorf("%w: it has generation %d, expected at most %d", errDiverged, lastID, record.Generation.Id))
}

// compareShard reads the feed for each log object that ends above timestamp.
func (c *HistoryChecker) compareShard(ctx context.Context, generation *api.ArchiveGeneration, shard uint32, timestamp int64) error {
	digests, err := c.Destination.ListDigests(ctx, generation.Id, shard, timestamp)
	if err == nil && len(digests) > 0 {
		err = c.checkClocks(ctx, generation, shard, digests[len(digests)-1].Until)
	}
	if err != nil {
		return err
	}
	for _, stored := range digests {
		reader, err := feedclient.NewReader(ctx, newShardConfig(c.Cluster, generation, shard, stored.After, stored.Until))
		if err != nil {
			return err
		}
		digester := archive.NewDigester()
		for !reader.IsDone() {
			event, err := reader.ReadEvent(ctx)
			if err != nil {
				return err
			}
			if activity.RecordStep(ctx); len(event.Changes) > 0 {
				digester.AddCommit(event.Timestamp, event.TransactionID, event.Changes)
			}
		}
		if digester.GetDigest() != stored.Digest {
			return tasks.NewRefusal(fmt.Errorf("%w: shard %d of generation %d has other commits between %s and %s",
				errDiverged, shard, generation.Id, archive.FormatTimestamp(stored.After), archive.FormatTimestamp(stored.Until)))
		}
	}
	return nil
}

// checkClocks refuses a shard whose clocks are below the archived timestamp, if the comparison would otherwise wait
// for the wall time to reach that. Only a rollback turns a clock back.
func (c *HistoryChecker) checkClocks(ctx context.Context, generation *api.ArchiveGeneration, shard uint32, timestamp int64) error {
	if timestamp <= c.Cluster.GetPlatform().GetWallTime()+int64(feedPollInterval) || !c.IsActive(format.Forks) {
		return nil
	}
	forks, err := c.getForks(ctx, generation, shard)
	if err == nil && forks.MinClock < timestamp {
		return tasks.NewRefusal(fmt.Errorf("%w: shard %d of generation %d has reached %s, but one of its partitions is at %s",
			errDiverged, shard, generation.Id, archive.FormatTimestamp(timestamp), archive.FormatTimestamp(forks.MinClock)))
	}
	return err
}
