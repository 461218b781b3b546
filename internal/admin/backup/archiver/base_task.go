package archiver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup/activity"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archive"
	"github.com/handoffdb/handoffdb/internal/admin/backup/tasks"
	"github.com/handoffdb/handoffdb/internal/feedclient"
)

const (
	// snapshotTimeout is how long a partition retains overwritten rows for a task whose node has died.
	snapshotTimeout    = time.Minute
	minLogPollInterval = 50 * time.Millisecond
	maxLogPollInterval = 5 * time.Second
)

// BaseCopier executes the base tasks of a node.
type BaseCopier struct {
	Cluster     *admin.Admin
	Database    *client.Client
	Destination *archive.Archive
	// CountCommits returns how many transactions the node has committed or prepared as a leader.
	CountCommits func() uint64
}

// ExecuteTask copies the remaining partitions of a shard, and writes its manifest.
func (c *BaseCopier) ExecuteTask(ctx context.Context, task *api.ArchiveBaseTask, report tasks.ReportFunc) error {
	if err := validateShard(task.Generation, task.Shard); err != nil {
		return err
	}
	bounds := archive.GetShardBounds(task.Generation, task.Shard)
	base := &api.BaseCopy{GenerationId: task.Generation.Id, Pieces: task.Copy.GetPieces(), NextKey: task.Copy.GetNextKey()}
	if task.Copy.GetIsComplete() {
		// Its manifest is written, and an empty NextKey is the end of the key space.
		return nil
	}
	if len(base.Pieces) == 0 {
		base.NextKey = bounds.Start
	}
	for pacer := newPacer(c.Cluster.GetPlatform().GetMonotonicTime, c.CountCommits); !base.IsComplete; {
		// The route only bounds the size of a piece, so it may be stale.
		route, err := c.Cluster.LocateKey(ctx, base.NextKey)
		if err != nil {
			return err
		}
		start, end := route.Partition.ClampRange(base.NextKey, bounds.End)
		piece, err := c.writePiece(ctx, pacer, task, start, end)
		if err != nil {
			return err
		}
		base.Pieces, base.NextKey, base.IsComplete = append(base.Pieces, piece), end, string(end) == string(bounds.End)
		if base.IsComplete {
			switch err := c.writeManifest(ctx, task, base); {
			case errors.Is(err, errDiverged):
				base.Pieces, base.NextKey, base.IsComplete = nil, bounds.Start, false
			case err != nil:
				return err
			}
		}
		report(func(state *api.BackupTaskState) { state.Base = proto.CloneOf(base) })
	}
	return nil
}

// writeManifest waits for the log, whose digests let ExecuteHistoryCheck find a piece with commits of a lost history.
func (c *BaseCopier) writeManifest(ctx context.Context, task *api.ArchiveBaseTask, base *api.BaseCopy) error {
	for interval := minLogPollInterval; ; interval = min(interval*5/4, maxLogPollInterval) {
		if hasReached, err := c.Destination.HasLogReached(ctx, task.Generation, task.Shard, archive.GetBaseTimestamp(base)); err != nil {
			return err
		} else if hasReached {
			if err := c.checkPieces(ctx, task, base.Pieces); err != nil {
				return err
			}
			return c.Destination.WriteManifest(ctx, task.Shard, base)
		}
		if err := c.Cluster.GetRouter().Sleep(ctx, interval); err != nil {
			return err
		}
	}
}

// checkPieces returns errDiverged for a piece whose timestamp is in a gap. It may have lost commits that the log never read.
func (c *BaseCopier) checkPieces(ctx context.Context, task *api.ArchiveBaseTask, pieces []*api.BasePiece) error {
	for index, piece := range pieces {
		config := newShardConfig(c.Cluster, task.Generation, task.Shard, piece.Timestamp, 0)
		if config.Start = piece.Start; index+1 < len(pieces) {
			config.End = pieces[index+1].Start
		}
		switch start, err := findGapStart(ctx, config); {
		case start < piece.Timestamp:
			return errDiverged
		case err != nil && !errors.Is(err, feedclient.ErrExpired):
			return err
		}
	}
	return nil
}

func (c *BaseCopier) writePiece(ctx context.Context, pacer *pacer, task *api.ArchiveBaseTask, start, end []byte) (*api.BasePiece, error) {
	snapshot, err := c.Database.OpenSnapshot(ctx, start, end, client.WithTimeout(snapshotTimeout), client.WithRenewal())
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	piece := &api.BasePiece{Start: start, Timestamp: snapshot.GetTimestamp()}
	if piece.Timestamp < task.Generation.StartTimestamp {
		// Only an unsafe recovery turns a clock back. The log task then fails too.
		return nil, fmt.Errorf("snapshot at key %.64q has the timestamp %d, before the start of the log, %d", start, piece.Timestamp, task.Generation.StartTimestamp)
	}
	piece.ObjectName = archive.NewPieceName(task.Generation.Id, task.Shard, piece.Timestamp)
	writer, err := c.Destination.NewWriter(ctx, piece.ObjectName)
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	for row, err := range snapshot.Scan(ctx, start, end) {
		if err == nil {
			err = writer.AddRow(row.Key, row.Value)
		}
		if err != nil {
			return nil, err
		}
		activity.RecordStep(ctx)
		pacer.addBytes(len(row.Key) + len(row.Value))
	}
	snapshot.Close()
	return piece, writer.Commit(ctx, piece.ObjectName)
}
