package archiver

import (
	"context"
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
	"github.com/handoffdb/handoffdb/internal/protocol/format"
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
	IsActive     func(format.Feature) bool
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
			err = c.writeManifest(ctx, task, base)
		} else {
			_, err = c.checkPieces(ctx, task, base)
		}
		if err != nil {
			return err
		}
		report(func(state *api.BackupTaskState) { state.Base = proto.CloneOf(base) })
	}
	return nil
}

// writeManifest waits for the log, whose digests let a HistoryChecker find a piece with commits of a lost history.
// It writes nothing if base becomes incomplete.
func (c *BaseCopier) writeManifest(ctx context.Context, task *api.ArchiveBaseTask, base *api.BaseCopy) error {
	for interval := minLogPollInterval; ; interval = min(interval*5/4, maxLogPollInterval) {
		if isChecked, err := c.checkPieces(ctx, task, base); err != nil || !base.IsComplete {
			return err
		} else if isChecked {
			return c.Destination.WriteManifest(ctx, task.Shard, base)
		}
		if err := c.Cluster.GetRouter().Sleep(ctx, interval); err != nil {
			return err
		}
	}
}

// checkPieces clears the ForkHash of the pieces that the log has reached without a fork. It removes the first one
// with a fork from base, and all later ones, since it may have lost commits that the log never read.
func (c *BaseCopier) checkPieces(ctx context.Context, task *api.ArchiveBaseTask, base *api.BaseCopy) (areAllLogged bool, err error) {
	logEnd, err := c.Destination.GetLogEnd(ctx, task.Generation, task.Shard)
	if err != nil {
		return false, err
	}
	for index, piece := range base.Pieces {
		if piece.Timestamp > logEnd {
			return false, nil
		} else if piece.ForkHash == 0 {
			continue
		}
		end := base.NextKey
		if index+1 < len(base.Pieces) {
			end = base.Pieces[index+1].Start
		}
		switch forks, err := feedclient.GetForks(ctx, c.Cluster.GetRouter(), task.Generation.Feed.Id, piece.Start, end); {
		case err != nil:
			return false, err
		case hashForks(forks) != piece.ForkHash:
			base.Pieces, base.NextKey, base.IsComplete = base.Pieces[:index], piece.Start, false
			return false, nil
		case len(forks.UncheckedIDs) > 0:
			// The log may be of a history that was lost before the snapshot.
			return false, nil
		}
		piece.ForkHash = 0
	}
	return true, nil
}

// hashForks never returns 0.
func hashForks(forks feedclient.Forks) (hash uint64) {
	for _, id := range forks.IDs {
		hash ^= id
	}
	return hash | 1
}

func (c *BaseCopier) writePiece(ctx context.Context, pacer *pacer, task *api.ArchiveBaseTask, start, end []byte) (*api.BasePiece, error) {
	piece := &api.BasePiece{Start: start}
	if c.IsActive(format.Forks) {
		forks, err := feedclient.GetForks(ctx, c.Cluster.GetRouter(), task.Generation.Feed.Id, start, end)
		if err != nil {
			return nil, err
		}
		piece.ForkHash = hashForks(forks)
	}
	snapshot, err := c.Database.OpenSnapshot(ctx, start, end, client.WithTimeout(snapshotTimeout), client.WithRenewal())
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	if piece.Timestamp = snapshot.GetTimestamp(); piece.Timestamp < task.Generation.StartTimestamp {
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
