package backup

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archive"
	"github.com/handoffdb/handoffdb/internal/admin/backup/objectstore"
	"github.com/handoffdb/handoffdb/internal/admin/backup/tasks"
	"github.com/handoffdb/handoffdb/internal/feedclient"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

const (
	// maxTaskFailures ends a restore whose task fails on several nodes, and gets no further. An unreachable node or
	// a stall does not count.
	maxTaskFailures = 4
	// restoreStallTimeout lets a node repeat a stalled download once, before its task moves.
	restoreStallTimeout = 15 * time.Second
	// tasksPerNode lets one task write while another replays its log.
	tasksPerNode = 2
	// maxLocalTasks bounds the memory of a command that reads the shards itself.
	maxLocalTasks = 4
)

// archiveSource is an archive at one timestamp. Each of its shards is one task.
type archiveSource struct {
	Connections
	Options
	location *api.ArchiveLocation
	archive  *archive.Archive
	plan     *archive.Plan
	// dispatcher lets a step avoid the nodes that have failed the previous one.
	dispatcher *tasks.Dispatcher

	// mutex guards manifest and the totals of a step.
	mutex    sync.Mutex
	manifest *Manifest
}

func openArchiveSource(ctx context.Context, connections Connections, options Options) (source, error) {
	s := &archiveSource{Connections: connections, Options: options}
	ctx = objectstore.WithRetries(ctx, s.Progress.recordFailure)
	var err error
	if s.location, err = archive.NewLocation(options.Directory, options.KeyPath); err != nil {
		return nil, err
	}
	if s.archive, err = archive.Open(ctx, s.location, ""); err != nil {
		return nil, err
	}
	if err := s.resumeTimestamp(ctx); err != nil {
		return nil, err
	}
	if s.plan, err = s.archive.PlanRestore(ctx, s.Timestamp); err != nil {
		return nil, err
	}
	generation := s.plan.Generation
	s.manifest = &Manifest{
		Checksum: s.computeChecksum(s.plan.Timestamp), CreationTime: time.Unix(0, s.plan.Timestamp).UTC(),
		ClusterIdentity: s.archive.ClusterIdentity, StartTimeBound: generation.StartTimeBound, SourceTags: generation.SourceTags,
	}
	return s, s.explainFailure(ctx, s.listPieces(ctx))
}

// explainFailure compares the text, which is all that a node reports of its task's error.
func (s *archiveSource) explainFailure(ctx context.Context, err error) error {
	if err == nil || !strings.HasPrefix(err.Error(), ErrDamaged.Error()) {
		return err
	}
	return s.archive.ExplainDamage(ctx, s.plan, err)
}

func (s *archiveSource) checkEarlierGenerations(ctx context.Context) error {
	err := s.archive.CheckGenerationsBefore(objectstore.WithRetries(ctx, s.Progress.recordFailure), s.plan.Generation)
	if errors.Is(err, archive.ErrLostObject) || errors.Is(err, archive.ErrDamaged) {
		return fmt.Errorf("%w; the instants from %s to %s are intact; to accept the loss of earlier ones, move that generation's manifests directory away",
			err, archive.FormatTimestamp(s.plan.FirstTimestamp), archive.FormatTimestamp(s.plan.LastTimestamp))
	}
	return err
}

func (s *archiveSource) getManifest() *Manifest { return s.manifest }

// computeChecksum identifies the rows of timestamp, whichever base copy they are read from.
func (s *archiveSource) computeChecksum(timestamp int64) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "archive/%s/%d", s.archive.ClusterIdentity, timestamp)))
}

// resumeTimestamp defaults to that of an interrupted restore, since the archive may have grown.
func (s *archiveSource) resumeTimestamp(ctx context.Context) error {
	if s.Cluster == nil || s.Timestamp != 0 {
		return nil
	}
	record, err := s.Cluster.GetRestoreRecord(ctx)
	if err == nil && record.Phase != api.RestorePhase_RESTORE_PHASE_NONE && record.BackupChecksum == s.computeChecksum(record.BackupTime) {
		s.Timestamp = record.BackupTime
	}
	return err
}

func (s *archiveSource) listPieces(ctx context.Context) error {
	files := make([][]File, len(s.plan.ManifestNames))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(s.Parallelism)
	for shard, name := range s.plan.ManifestNames {
		group.Go(func() error {
			base, err := s.archive.ReadManifest(ctx, name)
			for _, piece := range base.Pieces {
				files[shard] = append(files[shard], File{StartKey: piece.Start})
			}
			return err
		})
	}
	err := group.Wait()
	s.manifest.Files = slices.Concat(files...)
	return err
}

// taskRunner executes one task, and passes its totals so far to handleTotals.
type taskRunner func(ctx context.Context, shard int, task *api.ArchiveRestoreTask, handleTotals func(*api.RestoreTotals)) error

func (s *archiveSource) executeStep(ctx context.Context, phaseName string, step *api.RestoreStep) (Summary, error) {
	ctx = objectstore.WithRetries(ctx, s.Progress.recordFailure)
	summary := Summary{Manifest: s.manifest, FirstTimestamp: s.plan.FirstTimestamp, LastTimestamp: s.plan.LastTimestamp}
	runTask, taskCount, err := s.selectRunner(ctx, step)
	if err != nil {
		return summary, err
	}
	phaseName = fmt.Sprintf("%s --as-of %s", phaseName, archive.FormatTimestamp(s.plan.Timestamp))
	err = s.processFiles(ctx, phaseName, len(s.plan.ManifestNames), taskCount, func(ctx context.Context, shard int) error {
		bounds := archive.GetShardBounds(s.plan.Generation, uint32(shard))
		if !isSelected(step, bounds.Start, bounds.End) {
			return nil
		}
		task := &api.ArchiveRestoreTask{ManifestName: s.plan.ManifestNames[shard], End: bounds.End, Spans: s.plan.ListSpans(bounds), Step: step}
		var previous *api.RestoreTotals
		return runTask(ctx, shard, task, func(totals *api.RestoreTotals) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.Progress.addBytes(totals.GetProcessedBytes() - previous.GetProcessedBytes())
			summary.RowCount += totals.GetRowCount() - previous.GetRowCount()
			summary.ByteCount += totals.GetRowBytes() - previous.GetRowBytes()
			s.manifest.StartTimeBound, previous = max(s.manifest.StartTimeBound, totals.GetStartTimeBound()), totals
		})
	})
	return summary, s.explainFailure(ctx, err)
}

// selectRunner also returns how many tasks may run at once.
func (s *archiveSource) selectRunner(ctx context.Context, step *api.RestoreStep) (runTask taskRunner, taskCount int, err error) {
	isLocal := s.Cluster == nil || s.ReadsLocally
	if !isLocal && step.RangeCopy != nil {
		membership, err := s.Cluster.WithMetadataTimeout(0).GetMembership(ctx)
		if err != nil {
			return nil, 0, err
		}
		isLocal = !format.IsActive(format.RangeCopyFences, membership.FormatVersion)
	}
	if isLocal {
		return func(ctx context.Context, _ int, task *api.ArchiveRestoreTask, handleTotals func(*api.RestoreTotals)) error {
			return ExecuteRestoreTask(ctx, s.Connections, s.archive, "", task, handleTotals)
		}, min(s.Parallelism, maxLocalTasks), nil
	}
	routes := s.Cluster.GetRouter()
	if _, err := feedclient.GetCatalog(ctx, routes, ""); err != nil {
		return nil, 0, fmt.Errorf("the nodes cannot restore an archive; see --local: %w", err)
	}
	nodeIDs, err := tasks.ListNodeIDs(ctx, routes)
	if s.dispatcher == nil {
		s.dispatcher = tasks.NewDispatcher(s.Cluster, admin.NodeTimeout)
	}
	return func(ctx context.Context, shard int, task *api.ArchiveRestoreTask, handleTotals func(*api.RestoreTotals)) error {
		var readErr error
		failureCount, maxProcessedBytes := 0, int64(0)
		err := s.dispatcher.RunTask(ctx, nodeIDs, tasks.Task{
			ID: rand.Text(), Index: shard, StallTimeout: restoreStallTimeout,
			NewSpec: func() *api.BackupTaskSpec {
				return &api.BackupTaskSpec{Location: s.location, Kind: &api.BackupTaskSpec_Restore{Restore: task}}
			},
			HandleState: func(state *api.BackupTaskState) {
				if handleTotals(state.Restore); state.Restore.GetProcessedBytes() > maxProcessedBytes {
					failureCount, maxProcessedBytes = 0, state.Restore.GetProcessedBytes()
				}
				if state.Error != "" {
					s.Progress.recordFailure(errors.New(state.Error))
				}
			},
			HandleFailure: func(err error) bool {
				if s.Progress.recordFailure(err); errors.Is(err, tasks.ErrUnreachable) {
					return true
				} else if !errors.Is(err, tasks.ErrStalled) {
					failureCount++
				}
				// An outage of the destination for all then counts as one failure, and ends the restore if it lasts.
				readErr = s.archive.CheckReadable(ctx)
				return failureCount < maxTaskFailures && readErr == nil
			},
		})
		if readErr != nil {
			return readErr
		} else if failureCount == maxTaskFailures {
			return fmt.Errorf("%w; pass --local if only this process can read the archive, or has the room to sort it", err)
		}
		return err
	}, tasksPerNode * len(nodeIDs), err
}
