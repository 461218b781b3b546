package archiver

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup/tasks"
	"github.com/handoffdb/handoffdb/internal/feedclient"
)

const (
	// An archive catches up after an outage within these limits of its feed.
	feedRetention      = 6 * time.Hour
	feedPartitionBytes = 1 << 30
	// maxShardPartitions bounds the work of one task, and the size of its api.BaseCopy.
	maxShardPartitions = 128
	// minShardsPerNode lets one task work while another waits for its next page.
	minShardsPerNode = 2
)

func newFeedName() string { return api.ArchiveFeedPrefix + rand.Text() }

// updateRecord applies change unless the record has another feed or generation than expected.
func updateRecord(ctx context.Context, cluster *admin.Admin, expected *api.ArchiveRecord, change func(*api.ArchiveRecord)) error {
	record := &api.ArchiveRecord{}
	return cluster.UpdateMessage(ctx, admin.ArchiveKey, record, func() error {
		if record.FeedName == expected.FeedName && record.Generation.GetId() == expected.Generation.GetId() {
			change(record)
		}
		return nil
	})
}

// startGeneration continues the log of the current generation, or creates the feed if there is none.
// It applies otherChanges in the same update of the record.
func startGeneration(ctx context.Context, cluster *admin.Admin, status *admin.BackupStatus, otherChanges ...func(*api.ArchiveRecord)) (err error) {
	record, routes := status.Record, cluster.GetRouter()
	generation := &api.ArchiveGeneration{Feed: record.Generation.GetFeed(), StartTimestamp: status.GetArchived().Timestamp}
	if generation.Feed == nil {
		generation.Feed, err = feedclient.CreateFeed(ctx, routes, &api.Feed{
			Id: cluster.GetPlatform().GetRandom(), Name: record.FeedName, Retention: int64(feedRetention), MaxPartitionBytes: feedPartitionBytes,
		})
		if errors.Is(err, feedclient.ErrExists) {
			return errors.Join(err, replaceFeed(ctx, cluster, status))
		} else if err != nil {
			return err
		}
		generation.StartTimestamp = generation.Feed.StartTimestamp
	}
	// The timestamp usually exceeds the IDs that the record has forgotten. Otherwise checkLastGeneration finds them.
	generation.Id = max(generation.StartTimestamp, record.Generation.GetId()+1, record.LastGenerationId+1)
	if generation.StartTimeBound, generation.SourceTags, err = cluster.GetTransactionOrigins(ctx); err != nil {
		return err
	}
	if generation.ShardStarts, err = planShards(ctx, cluster); err != nil {
		return err
	}
	return updateRecord(ctx, cluster, record, func(record *api.ArchiveRecord) {
		record.Predecessor, record.Generation, record.Previous = record.Generation, generation, status.GetRestorable()
		for _, change := range otherChanges {
			change(record)
		}
	})
}

// planShards gives each node equally many shards, and each shard equally many partitions.
func planShards(ctx context.Context, cluster *admin.Admin) (starts [][]byte, err error) {
	nodeIDs, err := tasks.ListNodeIDs(ctx, cluster.GetRouter())
	if err != nil {
		return nil, err
	}
	routes, err := cluster.ListPartitions(ctx)
	if err != nil {
		return nil, err
	}
	shardsPerNode := max(1+(len(routes)-1)/(len(nodeIDs)*maxShardPartitions), minShardsPerNode)
	for index, count := 0, min(shardsPerNode*len(nodeIDs), len(routes)); index < count; index++ {
		starts = append(starts, routes[index*len(routes)/count].Partition.Start)
	}
	return starts, nil
}

// replaceFeed ends the current generation, whose feed has lost changes, or has other ones than the destination.
func replaceFeed(ctx context.Context, cluster *admin.Admin, status *admin.BackupStatus) error {
	return updateRecord(ctx, cluster, status.Record, func(record *api.ArchiveRecord) {
		if record.IsRunning {
			record.FeedName, record.Generation, record.Previous = newFeedName(), nil, status.GetRestorable()
		}
	})
}

// deleteUnusedFeeds reads the catalog first, since the record names a feed before that is created.
func deleteUnusedFeeds(ctx context.Context, cluster *admin.Admin) error {
	catalog, err := feedclient.GetCatalog(ctx, cluster.GetRouter(), "")
	record := &api.ArchiveRecord{}
	if err == nil {
		err = cluster.ReadMessage(ctx, admin.ArchiveKey, record)
	}
	for _, feed := range catalog.GetFeeds() {
		if err == nil && feed.IsOfArchive() && feed.Name != record.FeedName {
			if err = feedclient.DeleteFeed(ctx, cluster.GetRouter(), feed.Name); errors.Is(err, feedclient.ErrNotFound) {
				err = nil
			}
		}
	}
	return err
}
