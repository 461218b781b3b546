package archiver

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup/activity"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archive"
	"github.com/handoffdb/handoffdb/internal/admin/backup/tasks"
	"github.com/handoffdb/handoffdb/internal/feedclient"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
)

const (
	// Each poll makes the idle partitions log an entry.
	feedPollInterval = time.Second
	// A log object ends at the first resolved timestamp after minObjectPeriod, or after maxObjectBytes.
	minObjectPeriod = 1500 * time.Millisecond
	maxObjectBytes  = 64 << 20
	feedBufferBytes = 16 << 20
)

var errFork = errors.New("feed has a fork that may follow changes which the task has read")

// ExecuteLogTask returns a tasks.RefusalError once the feed has lost changes. It returns nil at a fork.
func ExecuteLogTask(ctx context.Context, cluster *admin.Admin, destination *archive.Archive, task *api.ArchiveLogTask, report tasks.ReportFunc) error {
	if err := validateShard(task.Generation, task.Shard); err != nil {
		return err
	}
	config := newShardConfig(cluster, task.Generation, task.Shard, task.Timestamp, math.MaxInt64)
	config.HandleFork = forkIDsByPartition{}.checkFork
	reader, err := feedclient.NewReader(ctx, config)
	for span := (&api.LogSpan{GenerationId: task.Generation.Id, Shard: task.Shard, After: task.Timestamp}); err == nil; span.After = span.Until {
		var progress *api.ShardProgress
		if progress, err = writeLogObject(ctx, reader, destination, span); err == nil {
			report(func(state *api.BackupTaskState) {
				state.Log = progress
				reader.AdvanceClocks(state.MaxTimestamp)
			})
		}
	}
	if errors.Is(err, errFork) {
		return nil
	}
	return refuseIfFeedIsLost(err)
}

// forkIDsByPartition has the fork of each partition's first page, or 0.
type forkIDsByPartition map[uint64]uint64

// checkFork also fails for a fork that was checked between two pages, since that check has not covered unwritten changes.
func (ids forkIDsByPartition) checkFork(partitionID uint64, fork *api.Fork) error {
	if id, isKnown := ids[partitionID]; fork.IsUnchecked() || isKnown && id != fork.GetId() {
		return errFork
	}
	ids[partitionID] = fork.GetId()
	return nil
}

func newShardConfig(cluster *admin.Admin, generation *api.ArchiveGeneration, shard uint32, after, until int64) feedclient.Config {
	bounds := archive.GetShardBounds(generation, shard)
	return feedclient.Config{
		Platform: cluster.GetPlatform(), Router: cluster.GetRouter(), Feed: generation.Feed, Start: bounds.Start, End: bounds.End,
		After: after, Until: until, BufferBytes: feedBufferBytes, PollInterval: feedPollInterval,
	}
}

func refuseIfFeedIsLost(err error) error {
	if errors.Is(err, feedclient.ErrExpired) || errors.Is(err, feedclient.ErrInterrupted) || errors.Is(err, feedclient.ErrNotFound) {
		return tasks.NewRefusal(err)
	}
	return err
}

func validateShard(generation *api.ArchiveGeneration, shard uint32) error {
	if generation.GetFeed() == nil || int(shard) >= len(generation.ShardStarts) {
		return errors.New("task has no feed, or no shard of its generation")
	}
	return nil
}

// hasCaughtUp lets a task that starts behind upload as soon as it has reached the present.
func hasCaughtUp(after, resolved, now int64) bool {
	return time.Duration(resolved-after) >= minObjectPeriod && time.Duration(now-resolved) < feedPollInterval
}

// writeLogObject archives the changes above span.After, and sets span.Until.
func writeLogObject(ctx context.Context, reader *feedclient.Reader, destination *archive.Archive, span *api.LogSpan) (*api.ShardProgress, error) {
	writer, err := destination.NewWriter(ctx, "")
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	var body []byte
	clock, digester := reader.Platform, archive.NewDigester()
	for startTime := clock.GetMonotonicTime(); ; {
		event, err := reader.ReadEvent(ctx)
		if err != nil {
			return nil, err
		}
		if activity.RecordStep(ctx); len(event.Changes) > 0 {
			digester.AddCommit(event.Timestamp, event.TransactionID, event.Changes)
			body = body[:0]
			for index := range event.Changes {
				body = changes.AppendChange(body, &event.Changes[index])
			}
			position := changes.Position{Timestamp: event.Timestamp, TransactionID: event.TransactionID}
			if err := writer.AddRecord(&changes.Record{Position: position, Body: body}); err != nil {
				return nil, err
			}
		} else if now := clock.GetWallTime(); clock.GetMonotonicTime()-startTime >= minObjectPeriod || writer.ByteCount >= maxObjectBytes || hasCaughtUp(span.After, event.Timestamp, now) {
			progress := &api.ShardProgress{Timestamp: event.Timestamp, CompleteTime: min(event.Timestamp, now)}
			// Clocks that are ahead of the wall time stand still without commits.
			if span.Until = event.Timestamp; span.Until == span.After {
				return progress, nil
			}
			if err := destination.WriteDigest(ctx, span, digester.GetDigest()); err != nil {
				return nil, err
			}
			return progress, writer.Commit(ctx, archive.GetLogName(span))
		}
	}
}
